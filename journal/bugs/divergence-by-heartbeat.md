# A node with diverged records was told to empty its directory

`TestLostNodesKeepTheRecordsOfSpansOlderThanTheirLogs` failed about 1 run in 15. A node that had stored records in a history that the cluster lacks exited with the advice for any removed node,
and following it would have destroyed those records.

A node learns of another history in two ways: from a record in a discovery round, and from the state in a heartbeat's response. Only the first was checked for divergence, and it usually
comes first. Now every state that does not list the process is checked in the same way before the node adopts it.
