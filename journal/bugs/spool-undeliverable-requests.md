# One spooled request delayed or refused others

Model testers and a model reviewer found these.

**A request that was too large for a link or a proxy** was retried for ever, and each failure counted as an outage of its service. So its new requests went to the spool, and 0 of 30 traces were whole.
The agent also took a proxy's 413 for an unknown outcome, and made 32 attempts.

- 413 is a rejection. With a spool, the request is spooled and divided instead.
- After a failure whose cause is unknown, the agent sends an empty request. If a node acknowledges that, the cause is in the request, which is halved down to single spans. A rule by size or by message would miss the next kind of proxy.
- A span that still fails stays in the service's queue of failed files, which pauses for ten times the duration of its attempts. It is logged, and counted in `spool_failed_files`.
- Large files have their own queue and memory, so no small one waits for them.

**A limited service with a full share** made the agent refuse requests in which it came first, without an attempt. A request now skips the cluster only if all of its services are blocked.
In an outage, a request with a part that does not fit is still refused whole. A partial success would make the client drop spans that it can otherwise retry.

**A failing disk could deliver a part of a refused request.** After the last rename, a failed sync made the agent remove the files, and each failed removal left a committed part. It now renames one file back first.

**Cost.** A spooled request of over 512 KiB is no longer saved in one step. A failure of unknown cause adds one empty request.

**Tests.** `TestSpooledRequestsThatAreTooLargeForTheLinkDelayNoOther`, `TestRequestThatIsTooLargeForAProxyIsRejectedWithoutARetry`, `TestServiceThatFillsTheSpoolBlocksNoOtherServiceOfARequest`, and the seeded
`TestReplayDeliversEachSpanThatFitsOnceAndNeverBeforeItsPass` and `TestFailingDiskLeavesAllOrNoneOfARefusedRequest`.
