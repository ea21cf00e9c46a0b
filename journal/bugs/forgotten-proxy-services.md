# A restarted node forgot the services behind a proxy

**Found by** an independent tester, as a regression of the [fix for healthy Collectors](delivering-collector.md).

**How it showed.** A limit blocked one of two agents behind a gateway without a queue. 55 s after a restart of the gateway's node, torn traces became a new flow.

**Cause.** Only that process knew the gateway's services, and a blocked service sends nothing from which a node could learn it again.

**Fix.** The node reports the list to the metadata, which keeps it as long as the limit's periods.

**Test.** `TestServicesOfAProxyOutlastARestartOfItsNode` failed without the fix.

**Cost.** Up to 65 more names in the metadata for each limit. A refusal to one healthy Collector renews the marks for the services of others that the same limit has refused.

**Still open.** A node that restarts before the first refusal has no list to report. That is the known issue "Shared queue".
