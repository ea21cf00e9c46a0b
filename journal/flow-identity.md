# Durations, loops and slow requests

## The problem

A run had one byte for the histogram bin of its longest root, with bins up to 50% wide. Three needs did not fit in it:

- A trace under a partner's `traceparent` has no root, so it had a median of 0.
- `duration_thresholds` must compare exactly, or a trace's flow would depend on rounding.
- `external_parent` needs the kind of one span.

Bytes a span decide the number of machines, so the summary could not simply carry each span's times.

## Durations in the summary

Only a root, or a span whose parent is not in its run, can give a trace its duration. The options, of which only the last
was built:

| Option | Added bytes | Why not |
|---|---|---|
| Replace the 64-bit digest of the times with a duration and fewer bits of hash | 0 | Spans of equal duration would count as copies more often. |
| Compute the band during the scan | 0 to 1 a run | The summary would depend on the thresholds, twice during a change, and histograms would stay coarse. |
| Three decimal digits in 15 bits | 1 a run | A threshold of 1234ms would be inexact. |
| Five decimal digits in 21 bits, for each root and outer parent | 2 a run, and 3 for each further parent | Chosen |

A decimal mantissa makes rounding down exact for every threshold that has as many digits, which a binary one does not.
Children of one outer parent share one slot and one copy of its ID, because two of them would be two orphans and leave the
trace without a duration. The flag for server and consumer spans is a spare bit of the template.

| `BenchmarkBuildIndex`, bytes a span | Version 3 | Version 4 |
|---|---|---|
| `finchline` | 35.12 | 35.83 |
| The two captures, replayed | 37.56 | 38.98 |

Both columns share outer parent IDs. Before that, `finchline` had 35.11, so sharing gains nothing there.

One case is approximate by definition. If the only orphan has several spans with different parents, a span whose parent is
another node has no slot, and does not count.

Histograms have 35 bins a decade, with round bounds that are 4% to 10% apart. Two significant digits, or 90 bins a decade,
would put 2.6 times as many bins in the claims of a frequent flow. The bins of version 3 keep their indexes, and a histogram
may have both kinds: a percentile's bounds then come from ranking the lower and the upper bounds separately.

## The cost of the two settings

The sibling limit uses a hash table only for the children of nodes that have more children than the limit.

Two local clusters ran at the same time on a busy 32-core machine, one with `--max-sibling-count 1 --duration-thresholds
1s,10s`. Each got 200,000 `finchline` spans a second, with 1-minute buckets and a 5 s window. The figures are the CPU time of
all nodes over 60 s, in ns a span. The machine's load makes them about three times those of an idle one.

| Seed | Off | On | Change |
|---|---|---|---|
| 11 | 4,294 | 4,300 | +0.1% |
| 12 | 4,772 | 4,712 | -1.3% |
| 13 | 4,712 | 4,755 | +0.9% |

Few of these traces reach 1 s. Thresholds within the usual durations multiply the stored flows, and cost what storing those
costs. `BenchmarkCompute` has about 30 ns a span for 7 spans either way, and 89 to 145 instead of 45 to 77 for a tree of 200,000.

## A real application

`test/interop/shop` has three Node.js services under stock auto-instrumentation, with loops of 1 to 16 calls, retries and
a queue. The counts are for one 5 s bucket of about 550 traces.

| Step | Flows | New flows in a minute without a deploy |
|---|---|---|
| Defaults | 78 to 92 | not measured |
| `max_sibling_count` 1, which `cardinality` suggests | 8 | 2, 3 and 3 in three runs |
| And a rule that ignores connection setup | 8 | 0 in three runs |

The wrong guess was that loops were the whole problem. Every new flow that was examined in the second row had one `tcp.connect`
span, in whichever request happened to open a connection. Neither a tag key nor a rewritten name can remove a span, so name
rules got `ignore`. It costs the summary nothing, because an ignored span has a reserved label. The first version gave that label
to roots too, which made a worker's parentless `tcp.connect` a new flow once the rule applied.

After the advice, `changes` also listed the 98 flows of the earlier settings as vanished, and would have until retention
ended. It now leaves out flows that ended before the baseline's last change of identity.

## Shifts and causes

A shift is tested on the sum of a flow's duration bands. Compared band by band, a route that moves from 60 to 120 ms across a
threshold of 100 ms shows no shift in either. The test uses order statistics, which assume no distribution. It found no shift
in 20,000 pairs of log-normal samples of one distribution, with up to 200 traces each. The 99th percentile is not tested: it
needs about a thousand traces, and real traces are not independent, since one pause delays many.

It reports real changes whatever their cause: in one of the three quiet minutes, two flows became faster as the
machine's load fell.

The first version held the histograms of all compared flows, about 2 kB each, which 40,000 busy flows would take past a small
read budget. A request now holds 16 MiB of them, or more if the node can spare it, and scans the buckets again for the flows
that did not fit. With 37,500 flows a bucket on a busy machine, causes and shifts took a request from 0.06 s to 2.0 to 2.3 s
while three buckets of each range were compared, and to 1.3 to 1.7 s with the present limit of 20,000 records. So the
overview asks for neither.

New flows are grouped by the deepest span that the baseline lacks. Grouping by the feature that most flows share would merge
two unrelated failures under one route's status 500, so that count only chooses among a flow's deepest candidates.
