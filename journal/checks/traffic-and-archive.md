# Traffic metrics and the archive

Each run had three nodes as processes on four busy cores, with their data in memory, a window of 2 to 8 s, a lookback of 10 or 15 s and buckets of 5 to 60 s.
A client outside the repository sent about 100 traces a second over OTLP/HTTP, with retries and late spans, and derived every series and every
answer from its own log. It detected a planted count and a planted missing span. The commits are 31a04792 to 6fb31eab.

| Promise | Run | Result |
|---|---|---|
| Each span and edge counts once, in its bin | Five runs of 20,000 to 24,000 spans. One node is killed, paused for up to 45 s, or emptied. 30% of the requests are sent twice. Durations are at and 1 ns around the bounds. | Holds. Sums are within 0.01%. |
| Late spans count apart | The same | Holds |
| No counter decreases | About 200 scrapes a run, of all nodes in turn, and a restart of all nodes | Holds |
| Values are at most `window` plus 20 s old | The same scrapes, with a window of 3 s | At most 11.2 s |
| Names | Quotes, newlines, NUL, invalid UTF-8, empty, over 256 bytes; unknown kinds and codes; a rule that is added and removed under load | No duplicate series. An invalid byte becomes U+FFFD. |
| Totals are exact beyond the limits | 38,000 names of one service while a node is emptied, then 47,500 services | Holds |
| Exemplars open | 13,000 | Holds |
| Prometheus scrapes it | The five runs, and `promtool check metrics` | Equal totals, no reset, exemplars stored |
| Archived traces and late spans equal what was sent | 1,000 traces in each of three of those runs, 90% of them repeats; 250 with a node down; 300 after all nodes were down for 25 s. No hint, a right one and a wrong one. | A wrong hint [hid late spans](../bugs/archive-late-hint.md). Fixed in 6fb31eab. |
| The same across periods | 300 traces of eight requests over 22 s, some with values of 600 kB, while a node is emptied | Holds |
| An unwritable archive delays nothing | A file replaces the directory for 60 s | Acknowledgements and decisions are as fast as before |
| A missed period is named | The same | `status`, `trace`, `explain` and the 404 name it. Every trace outside it is readable. |
| A bad URL names its cause | 11 URLs | Holds |

- While the archive cannot be read, a trace that waits for its upload beyond the lookback gets 503. The manual said that it stays readable, and was corrected.
- One of about 5,000 reads of late spans got a 503 in a healthy cluster: "lookup range is below the release watermark". `locateLateSpans` leaves a margin of one window, here 3 s, for a release during the read. The read is now repeated (`TestReadOfLateSpansSurvivesAReleaseBetweenItsLookups`).
- A late span that a pause delayed beyond `window` plus `lookback` opened a new window and counted in it, as specified.

Not checked: S3, a slow or full archive, expiry, agents, gRPC, partitions of the network, more than three nodes, high rates, the expiry of idle series, alerts and `surges`.

## Agents, TLS, an upgrade and a restore

Three nodes with a directory, a window of 2 s and `gen --verify --archive`, on 8d25dc2b. Each run read 130 to 250 archived traces.

| Run | Result |
|---|---|
| 20 agents over TLS, with a node killed | No violation |
| A rolling upgrade from 43a59d3 under load, which adds the flag | No violation. The archive starts with format version 6. |
| A restore of all nodes to a backup from before further uploads | Traces that were archived or waiting at the backup are whole, and so is one that only the abandoned incarnation received. |
| Three late spans of another client just before the run | `spans_late` grows by 3 more than expected, as in an earlier report of a P5 violation. The counter is cluster-wide and lags, so the cluster is right. The message now names that cause. The restore run had the same with its 2. |
