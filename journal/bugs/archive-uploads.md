# The archive gave up periods that it had the time to upload

**Found by** model testers, on three real nodes. The case of one filling disk was a documented limit.

| Symptom | Cause | Fix |
|---|---|---|
| With one node's packets to S3 dropped, 174 of 390 traces were lost. | Each period waited twice for that node's timeout, and periods ran one at a time. | A node without access, or whose upload has failed, is asked last. A period that outlasts its length no longer delays the next. |
| An object that needed 26 s was restarted every 20 s. | A fixed deadline | An upload fails only without progress. It outlives the call, and the next call joins it. After two calls the other holder starts too. |
| After a stop of 64 hours, the first 260 s of new spans were lost. | The pass uploaded empty indexes for the whole stop first. | Periods without a stream get no objects, and a pass takes new periods as they end. |
| One disk over half full gave up every node's spans at the lookback. | The release had one watermark. | That node releases its own logs, and their other holders upload them. |

**Not changed.** The nodes still wait for only five periods beyond the lookback, because an erasure completes only after the release of the logs. Two filling disks still give up
at once, since they may hold both copies. Between the two watermarks a log has one copy and is not repaired: a repair that found none would mark sealed buckets as lossy.

**Cost.** Empty periods and the release by one node need format version 7. A slow upload can be sent twice.

**Tests.** `TestNodeWithoutARouteToTheArchiveCostsNoPeriod`, `TestUploadThatMakesProgressHasNoDeadline`, `TestStopOfTheClusterAddsNoObjectsAndMissesNothing`,
`TestOneFillingDiskCostsTheArchiveNoPeriod`.
