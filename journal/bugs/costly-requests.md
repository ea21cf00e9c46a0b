# One request stalled the cluster or exceeded the memory budget

Found by independent tests with large requests within the limits. The first four were acknowledged, so they recurred after each restart.
Peaks are resident sizes in the scripts, under a budget of 768 MiB.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A span with 1,000,000 array attributes stopped storing, and then every node refused (`many_attributes_stall_cluster`). | For each attribute that is no plain scalar, normalization scanned all later ones. | `appendScalarAttributes` finds its own end, and looks ahead no further than it has come. Sealed after 5 s. | `TestManyAttributesThatAreNotScalarsAreMergedInLinearTime` |
| 100,000 traces under one resource and scope of 32 kB took a holder to 1,904 MiB (`shared_resource_crash_loop`). | The extractor built all fragments of a request before the call's limit applied. So did resending from a log. | It builds one at a time, and skips those of a full call. 340 MiB. | `TestFetchStopsCopyingASharedResourceAtItsLimit` |
| A value of 30 MiB in 64 arrays, each sent as two occurrences, killed every shard leader (`nested_merge_crash_loop`). | Each level held its own merged copy, also for tag values and JSON. | The first copy is merged in place, at every depth. 175 MiB. | `TestNestedOccurrencesAreCopiedOnce` |
| Late spans in an epoch with 200,000 services killed both holders (`late_service_names_exceed_memory`). | Every reporter fetched all names at once. | A call names the hashes that it needs. A holder decodes one epoch at a time, for all concurrent calls. 502 MiB. | `TestOnlyTheRequestedServicesAreListed` |
| 300 kB of compressed JSON took 1,276 MiB (`json_warnings_exceed_memory`). | Each container with an unknown key got a note of 90 bytes. | Only the one that is reported does. 136 MiB. | `TestOnlyTheReportedWarningIsTranscoded` |
| A Jaeger read of a span with 2,000,000 events took 1,235 MiB (`jaeger_read_exceeds_memory`). | The reservation followed the size in bytes, but the conversion's memory follows the number of messages. | The read first reserved for each message, and now [streams](unreadable-spans.md). | `TestMemoryOfAConversionIsIndependentOfTheFieldCount` |
| From reading: a map in a tag's value took 60 times its size during the scan. | The sort kept two slices for each entry, in a growing list. | It keeps three offsets, in a list of the exact size. | `TestSortingATagsMapTakesLittleMemory` |
| The export skipped a trace with a resource of 2.25 MiB (`large_resource_exceeds_part_limit`), and `dump` wrote lines of over 1 MiB (`dump_line_exceeds_limit`). | A part could grow to three times its resource, to keep the total linear. | Such a part is divided again, for `dump` by its size in JSON. | `TestTraceWithALargeResourceFitsInRequests`, `TestDumpLinesWithALargeResourceStayBelowTheLimit` |

## Cost

No stored byte or fingerprint changes. `stream.ListServices` has an optional field, which earlier releases ignore, so that fix
needs both nodes upgraded.

A resource within 1/64 of an export request's limit can still exceed it: without that floor, the output would be the resource times its spans.

## Open

The two loads that [exceeded a budget of 128 MiB](../extraction.md#a-memory-budget-of-128-mib) by up to 34% now peak at 123 to 127 MiB, in one
run each with the same disk faults. No change here was aimed at them. One request of 60 MiB still takes such a node to 278 MiB
(`large_request_exceeds_small_budget`). Receiving, logging and storing would all have to stream it.

A later attempt returned the pages of each large buffer to the kernel at `bufferpool.Put`, allocated the merger's span buffer once and dropped it after
the merge. The peak was 236 MiB in one run, so the change was not kept. A holder has the logged request, the fragment and the response at once, and the merger has the fragment, the normalized span and its
result. Even a follower, with one copy, peaked at 104 MiB. So no stage may have two copies, which decompression and JSON need too.
Without the attempt, a budget of 384 MiB held, at 328 MiB. Refusing such a request on a small node would break the promise that 64 MiB succeed there.

The limit on large shared resources is in [shared-resources.md](shared-resources.md).
