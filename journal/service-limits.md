# Service limits

## Problem
One service could make the whole cluster refuse. With 1 GiB of memory and 2 GiB of disk a node, unique span names at 50,000
spans/s filled the store in 3 minutes, for the rest of the retention. 1 MB attributes at 20 spans/s filled the logs for 4.5
minutes. One constant trace ID filled assembly memory.

## Where to measure
| Option | Judgement |
|---|---|
| What is stored for each service | It is the truth, but a window late: 40 s of the flood above are a quarter of that store. A limited service stores nothing, so finding out whether it is repaired costs another 40 s each time. |
| What is offered, in the scan | It leads by a window, and works while the spans are rejected. It cannot see new flows whose labels are all known. |

Both are used. The scan's labels go through a 4 MiB table in which labels that occur once cannot evict those that recur. A
sample of the stored traces goes through another, so that a new flow is charged to the service with the new label and not
to its root.

The starting design refuses a connection that carries only a limited service from its headers. That was not built: it
hides the evidence that ends the limit, and a Collector's next request can hold another service.

## When to end
Rates are a poor signal, because rejected clients back off, and retries multiply them. A limit therefore records the
amount of its cause for each span, such as the share of novel labels, and lasts while that stays above half. A retry of
the only span with a label counts as novel only while the service is limited. Otherwise a tool that repeats one request
looked like a flood, which a unit test showed.

A limit rejects everything. Admitting a fair share would tear the service's traces into yet more shapes.

## Results
Three nodes with the budgets above and the default window, on a busy shared machine. A verified load of 10,000 spans/s ran
beside each flood, which had requests of its own for 90 s. That load had no refusal and no violation. Each row is one run.

| Flood | Limited after | Flood spans accepted | Limit ended after the flood |
|---|---|---|---|
| Unique names, 50,000 spans/s | 9 s | 372,000, a fifth of the store | not recorded |
| 1 MB attributes, 20 spans/s | 32 s | 615 | 48 s |
| One trace ID, 200,000 spans/s | 8 s | 1,464,000 | 47 s |
| A hub of links, 50,000 spans/s | 25 s | 1,218,000 | 47 s |

The first run estimated 335 bytes for a record that took 550, which is corrected.

The same floods then shared every request of the verified load for 15 minutes, on three 2-core virtual machines that ran
the four clusters side by side. No request was refused, and there was no violation. The limits began after 4, 28, 6 and 23 s,
and ended 45 s after the flood. Those for large spans and one trace ID were retested after 10 minutes, and began again
after 16 and 7 s.

## What failed
The simulation limited two healthy services when another program filled one node's disk: a new leader has no baseline, so
every service had "doubled". That loses spans, because clients do not retry a partial success. Now the second fullest
node decides, and a baseline is the mean since the leader started, unless the spans themselves are abnormal.

A review found four more faults, each with a unit test of the meter or the policy:

| Traffic | Fault | Change |
|---|---|---|
| 50,000 spans/s in successive traces of 10,000 spans, or in batches of 1,000 consumers of one producer | Limited for a constant trace ID or a hub, because every repeat of the previous ID counted | An ID counts only after 200,000 spans or 5 s, or 1,000 links. A majority vote keeps other IDs from restarting that count. |
| New flows with known labels at ten times the pace | Each end of the limit forgave 0.5% of the store, so 12 hours stored 2.4 times the allowance | That cause's limit forgives nothing. |
| A bounded but large set of span names, which recurs in each bucket | Never limited, so the store filled and refused everyone | Recurring flows count once the store is 80% full. |
| Any, on one or two nodes | The store's size was divided by three replicas | It is divided by those that exist. |

## Second review
Each row has a test.

| Traffic | Fault | Change |
|---|---|---|
| Any flood while leaders change | The levels and baselines were in the leader's memory. A new leader also took usually large spans for growth. | The 16 largest services' history is in the metadata. With a node killed every 12 s, 2,000 unique names a second were limited after 90 s (one run). |
| All of a few services grow alike, or start after an idle time | The largest was limited. | It must grow twice as much as the others, whose baseline omits limited services. |
| Steady links to one trace during any lag | A limit for storing time never ended, because its "cause" was the usual traffic. | Only a lag of storing counts, and every limit is retested after 10 minutes. |
| A flood that ends while storing lags | Its backlog started a second limit, of an hour. | A limit lasts until its flood is stored. |
| A hub at 50,000 spans/s, after the storing rate was doubled to 10,000 a core | Its checkpoints filled 2 GiB in 5 minutes, and everyone was refused. It had not doubled, because a new cluster's baseline was mostly the flood. | A hub is a defect, like large spans, and checkpoints count as logs. |
| Unique service names | No name stood out. | Names that have not recurred are charged to their pattern. One pseudo-service for all of them would reject each healthy service's first request after a restart. |
| A flood that pauses | Each pause forgave 0.5% of the store. | Each doubles the quiet time. Forgiving only once would exclude a service for 50 minutes after its second bad deploy. |
| Large shared resources | Half of the OTLP size is many times the stored size. | Estimates are scaled to the bytes that the writers propose. The scan's prediction decays in two windows, and has no bucket of its own. |

The scan's measurement took 68 ns a span in a node's profile at 100,000 spans/s. Sampling labels by hash needs extrapolation,
which one large span makes too high. A service's labels are instead looked up in one request of N, and N more for each novel one.
N = 128 gained nothing in a node's first 100 s, because Finchline's tail of labels kept it exact. N = 16 takes 37 ns (one pair of runs).

The review did not reduce the tuning constants: it removed two and added five. The scan's detectors cannot go, because
everything else is a window late.

Still open: a flood whose service names each last for several requests is not limited. In a cluster's first hour, neither is
a plain rise in traffic that has lasted for half of the cluster's age when the logs run short. While records may be partial, new flows with known labels are
charged to nobody.

## Floods after the review
Each flood ran for 15 minutes beside a verified 10,000 spans/s, alone and in shared requests, three times each. Eight or ten clusters, with
1 GiB of memory and 2 GiB of disk a node, shared three machines. Round 1 had 3 cores a machine. Rounds 2 and 3 had 2 cores and 2-minute buckets.
Round 3 retried like the Collector, and the others like an SDK. No verified request was refused, and every limit ended within 51 s after its flood.

| Flood | Limited after | Runs without a violation |
|---|---|---|
| Unique names, 50,000 spans/s | 7 s | 6 of 6 |
| 1 MB attributes, 20 spans/s | 31 to 43 s | 6 of 6 |
| One trace ID, 100,000 spans/s | 19 to 23 s | 6 of 6 |
| A hub, 50,000 spans/s | 95 to 103 s | 4 of 6 |
| Unique service names, 10,000 spans/s, in round 1 only | 23 and 31 s | 2 of 2 |

Both failures were in round 3, where one machine lost 39% of its CPU time to its host. Neither was repeated.

- P2: the flood's first bucket was sealed 129 s after it closed, although its complete records were stored in 37 s. The hub's link
  groups probably delayed it. The higher storing rate has moved that limit from 23 s to about 100 s. This is open.
- P5: 8 late spans, where the verifier assumes that no other client has any. `/api/v1/late` attributed all to the flood, whose retries repeat the hub.

## An incident
Three one-core machines with 24 GB of free disk and default settings got 40,000 flows, and for 30 minutes 400,000 at 150,000 gzip spans/s
(`gen --verify --rate 100000 --duration 32m --incident-flows 360000 --incident-start 2m`). In three runs nothing was limited or refused,
1.5 million records each were verified, and every bucket was sealed within 35 s. The p99 latency was 0.14 s before admission held
requests, and 1.1 and 2.8 s in the two later runs, on other machines and with one core for the client instead of two. The cause was not isolated.

## Spreading clients
Four 2-core machines ran 15 clusters, each with 100 exporters: `telemetrygen` processes, or the exporters of one Collector. Each sent a trace
every 10 s. A fourth node joined, and 5 minutes later each node restarted in turn. Every cluster accepted exactly the 15,800 spans sent, and no
client logged a failed export. The figures are the largest deviation from an even share in the fifth minute, in percent.

| Route | Client | After the scale-out | After the restarts |
|---|---|---|---|
| HAProxy 2.6 | Go SDK | 9, 5, 11 | 8, 7, 3 |
| HAProxy 2.6 | Collector | 7, 3, 3 | 9, 7, 7 |
| dnsmasq | Collector | 9, 10, 7 | 11, 7, 4 |
| dnsmasq | Go SDK | 20, 20, 46 | 19, 13, 6 |
| dnsmasq with a `round_robin` TXT record | Go SDK | 10, 7, 9 | 8, 6, 5 |

The SDK's `pick_first` takes the first address, so the DNS server decides. In a trial with three addresses, 98 of 100 clients
chose one node. A node could send such a client to the next address only by failing its connection, which fails a client with one address.

## Partial records
The starting design records refusals in each stream's epochs, and a flag in each record. Here nodes send the times of
their refusals in heartbeats, and a read compares a record's opening with that list in the metadata. It needs no change to
the log or the store, and a crash marks nothing by itself.

With heartbeats alone, a crash lost its last second of refusals. Counting a node that was close to refusing would only
narrow that gap, because a burst fills the queue between two heartbeats. The first refusal therefore waits for a commit of
a period that reaches four heartbeats ahead, and heartbeats extend it. The price is those 4 s of further marks.

A node without a leader syncs its refusals to a file, which its next process reports. For a node that never returns, the
leader counts the first 3 s of its silence as refusal. That rule alone would also have to mark every restart of a whole
cluster. A node that is cut off for longer, refuses, and then loses its disk still leaves no mark. Refusals by a full
append queue were not recorded at all, until the second review.

Rejecting one service marks every record of that time, because a rejected leaf span leaves no trace in its caller. A
permanent fixed limit therefore keeps all new flows under "possibly partial". No narrower rule is both sound and simple:

| Mark only | Fault |
|---|---|
| Flows of the service's known callers | A new flow may be a new caller. |
| If a rejected span has a parent in another service | That is true of nearly every service. A rejected root also leaves a tree with `external_parent`, which is announced. |
| Traces with a rejected span | Exact, but each rejected trace ID must be logged and assembled, which are the resources that the limit protects. |
