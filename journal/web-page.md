# Keeping the web page's statements true

## Problem

The page had been tested only with 5 s buckets. At the default of 10 minutes, most of its figures were false for minutes at a
time: 144 spans/s while 500 arrived, a reduction of 13.9 where 4.6 was true, and every running flow listed as vanished. It
also stayed green while its node hung. The common cause was that it derived statements about now from sealed buckets, or from
a response of unknown age.

## Decisions

None of these options was timed. They were judged by whether they can state something false.

| Question | Rejected | Chosen |
|---|---|---|
| Span rate | The open bucket's count over its elapsed time is up to a window behind, and still a 10-minute average. A rate in the API needs a history of counters on the metadata leader. | The difference of `spans_accepted` between polls. The first figure appears after 3 s. |
| Reduction | An exact count of distinct stored traces needs a cluster-wide set, because one trace can be in several groups. | Representatives plus memberships, marked as a lower bound. In the browser test, two groups share 21 traces and count as 42. |
| Paging an open bucket | A warning leaves the rows skipped. A cursor on (count, fingerprint) skips a flow whose count rises past it. A snapshot on the server holds memory for each reader. | Reading the list again from its start with twice the limit. The server sorts all matches for any page, so only the response grows. |
| Vanished flows | A different default range on the page leaves the API and the CLI wrong. | The API reports none until the range has a sealed bucket, and says so. |
| Baseline of a failing flow | Never choosing a failing flow would compare with any healthy flow that shares one database call, so that nearly every span differs. | A healthy flow of the same root operation comes first. Otherwise the page and the CLI say that the baseline fails too. The scan now reads counts as well as shapes. |
| A hung node | A timeout on every request would cancel large scans that make progress. | A timeout on the status only. Leaving a view cancels its requests, and linked traces are read one at a time, so that the status finds one of the browser's six connections free. |

## Testing the default bucket

A cluster with 10-minute buckets and a 2 s window decides traces at once, and its first bucket stays open. That state showed
most of the faults, so the test waits for no seal. It waits for the next bucket only if less than 2 minutes of the current one remain.
