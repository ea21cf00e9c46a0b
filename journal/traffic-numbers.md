# Numbering traffic series on their shard

## Problem

Traffic metrics may take 8% of the main job. With the counting switched off in a scratch build, and both clusters side by side on busy cores, the
[first design](traffic-counts.md) took 19% of the default load and 20% of the target profile, and 630 MB on three nodes. On 48 machines, reports waited for
names from the slowest holder of a log, until assembly was so far behind that nodes refused spans.

| ns a span, seconds 50 to 80 | Paid for each | Default load | Target profile |
|---|---|---|---|
| Collecting | Span | 110 | 180 |
| Combining | Span; series of a report | 59 | 123 |
| Names, with their reads of logs | Label and node | 124 | 712 |
| Applying | Series of a report, three times | 72 | 204 |
| Pebble and Raft | Byte, six times | 152 | 184 |
| Garbage collection | | 54 | 241 |
| The whole node, with and without | | 3,666 and 2,971 | 7,761 and 6,188 |

The floor is one cache miss for each span, one name read for each label of the cluster, and a few bytes for each series of a report.

## Design

| Question | Before | Now |
|---|---|---|
| Who reads names? | Each node, before its report | The shard's leader, once for the cluster, after the report. A report declares a new series with the location of one span. The counter is hidden until it has names, and holds the release of the logs, as a claim does. |
| How? | A peer method of its own, with a cache on the holders | The fetch of representatives, at the same moment, so a request is read once for both: 10,729 reads against 9,897 without traffic. |
| How does a report name a series? | An 8-byte key, and names every 10 minutes: 17 bytes and more | The distance from the previous number: about 7 bytes. Applying walks an array in order. |
| How does a node know that its numbers hold? | | A report has the count and a digest of the shard's counters. One comparison covers expiry, a loss and a restore. |
| What does a new node cost? | It read and sent every name | It asks the shard for the numbers by hash, outside of Raft. |
| A counter | 128 bytes, a slot and a binding | 40 bytes, with the bits above 16 in a sparse table |
| Compressing a scrape | gzip at its fastest level | The writer emits DEFLATE's matches, since a line is two known phrases and a number. 243,000 operations take 1.0 CPU-seconds instead of 1.9, and 75 MB instead of 43 (busy machine, five scrapes each). |

## Result

`experiments/traffic-cost.sh` ran eight clusters side by side on an idle machine: c820769a and 7bac8b5a, each with and without the counting, at 500,000 spans/s of the
default load and 160,000 of the target profile with 40,000 flows. There was no scrape. Of three runs, the first timed out, and **the verification of the others did not end within
the script's timeout.** The figures are ns a span with the counting, minus those without it.

| Two runs | Seconds 15 to 55 | 55 to 135 | Share of the latter | Added peak RSS, MB |
|---|---|---|---|---|
| Default, before | 627, 623 | 300, 283 | 22% | 783, 784 |
| Default, now | 419, 329 | 216, 170 | 15% | 414, 386 |
| Target, before | 817, 665 | 378, 374 | 10% | 560, 535 |
| Target, now | 670, 633 | 197, 243 | 6% | 288, 289 |

**The limit of 8% is still missed on the default load.** Its acknowledgement p99 fell from 143 and 159 ms to 63 and 65, as without the counting.

[`feature_costs.sh`](experiments/reads/feature_costs.sh) measures this cost beside that of the archive and of ten keep rules. With two clusters at 250,000 spans/s on three
overloaded cores, their profiles differed by 11%: collecting 2.9, combining 2.5, applying 2.2, and the rest mostly in the network and Pebble. None was reduced further.

## Rejected

| Option | Why |
|---|---|
| Reporting traffic every 10 s | By estimate, a third fewer series of reports: 20 ns a span with numbers. A takeover would start up to 8 s earlier, so writers would keep that much more of the summaries in memory. |
| Reporting repeated claims less often | By the same estimate 20 to 35% fewer claims. A record would be visible without a count, or owners would have to agree on which flows are repeats. |
| Capturing names in the scan | About 4 ns for every span forever, against one read for each label. At the target rate that breaks even within two minutes. |
| Asking the shard for names, and reading the rest before the report | A report would still wait for a log. |
| Counters only on the leader | Checkpoints would pass through Raft, and a new leader would replay before it answers. |
| A journal for late counts | By estimate 6 to 5 µs for a service of a report, because decoding remains. |
| Each shard reading its own examples | Built. A fragment with several services was parsed for each of their shards: 700 against 444 ns a span while labels were new. |
