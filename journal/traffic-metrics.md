# Storing and serving traffic metrics

This is the first design of the counters and of the scrape's compression. [traffic-numbers.md](traffic-numbers.md) has the present one.

## Problem

The [reports](traffic-counts.md) have about 17 bytes for each series that a node has seen in an interval. Three replicas must sum them exactly once, in bounded memory,
for about 1% of the main job. Any node must then serve 100,000 operations, which are 1.8 million lines, in 2 s. The floor of an addition is two cache misses: a slot and 128 bytes of totals.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where are the counters? | In memory, with each report as one row and an occasional checkpoint. A replica reloads the checkpoint that it writes, so a restart cannot differ. | A row for each series: a storage operation for each addition. |
| What about counts without names? | A key has the kind and the class, so they go to `(other services)` at once. | Holding them back until the names come: unbounded under a flood, and the totals lag. |
| When does a series expire? | By the time of its names, which a node repeats every 10 minutes. | A time of last use: one more write for each addition. |
| An edge's failed calls? | One series with the other calls. | Two series: if one expired, their sum would decrease. |
| How is a read paged? | By ranges of the names' hash. | By index: a checkpoint or another leader renumbers the series. |
| Exemplars? | The spans of the newest 1,024 stored traces, described during the scrape. | One for each series in the state: stored traces are in other shards, so it needs a second replicated path. The price is coverage: 10,000 of 2.8 million bins have one. |
| New flows and surges? | `/metrics/changes` evaluates `changes`, so the alert and the page agree. | A part of `/metrics/traffic`: either read would fail the other. |
| Which new flows alert? | Causes of the kind `error` | Every new failing flow: a known failure in a loop gives new flows for ever. |

A surge in `changes` is diluted by up to 20 minutes of buckets. So the rules for errors and latency compare one minute of the counters with half an hour.

## Cost

Three nodes on six cores of an idle 32-core EPYC, at 500,000 spans/s of the default load with TLS, zstd and a report interval of 5 s. The figures are shares of the CPU profiles of
35 s, after 40 s of warm-up, without a scrape. They omit garbage collection, replication and Pebble's background work. Clusters without the counting ran at the same time, but I lost their figures.

| Part | Two runs |
|---|---|
| The shards | 1.57%; 1.56% |
| Assembly | 6.33%; 6.55% |

So the limit of 8% is reached, without room. `BenchmarkAddReport` has 55 ns an addition, of which about half waits for memory. Batches of 128 instead of 32 gained nothing.

These are from a busy machine, on four cores:

| Read | Time | CPU time of the cluster |
|---|---|---|
| `/metrics/traffic`, 184,000 operations, 620 MB of text | 0.9 s | |
| The same for 213,000, with gzip and exemplars, 34 MB | 1.2 to 1.5 s | 1.4 to 1.6 s |
| `/metrics/changes`, 19,000 flows in the range | 0.5 s | 1.1 s |
| `/api/v1/traffic` | 0.16 s | 0.3 s |

Scrapes at the documented intervals therefore add 0.14 cores at that size, whatever the rate. That is another 10% at 500,000 spans/s.

## Checks

With 5% repeated requests and 1% late spans, one node was killed, one paused and one restarted with an empty disk. The verifier found 56,930 series exact, and no counter decreased
in 28 scrapes of the nodes in turn. A second load then exceeded a budget of 2 GiB: 225,105 spans and calls overflowed, with exact totals.

Two Express services with the JavaScript SDK's auto-instrumentation served three routes, each 12 times a second, to a cluster with the default window and bucket. Prometheus 2.42 had the shipped rules.
Sixteen steady minutes fired no alert. After 25 minutes, the server spans' counters equalled the services' own logs, and all 21 exemplars opened.

| Change | Alerts, in seconds after it | In `changes` |
|---|---|---|
| 5% of a route fail for the first time | `NewFailure` and `ErrorsRising`, 60 | The first cause and the first new flow |
| A failure of 2% rises to 38% | `ErrorsRising`, 54; `FailureSurge`, 99 | The only surge |
| 3% of a route take 900 ms instead of 15 | `SlowRequests`, 97 | Not listed as slower. Two minutes of it are 0.3% of the default range, and builds on the same cores had slowed the baseline. |
