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

Still open: a flood that pauses for a window and a half is forgiven 0.5% of the store each time, and a stored trace's size is
estimated as half of its OTLP size, which is far too high for large shared resources.

## Partial records
The starting design records refusals in each stream's epochs, and a flag in each record. Here nodes send the times of
their refusals in heartbeats, and a read compares a record's opening with that list in the metadata. It needs no change to
the log or the store, and a crash marks nothing by itself.

With heartbeats alone, a crash lost its last second of refusals. Counting a node that was close to refusing would only
narrow that gap, because a burst fills the queue between two heartbeats. The first refusal therefore waits for a commit of
a period that reaches four heartbeats ahead, and heartbeats extend it. The price is those 4 s of further marks.

Rejecting one service marks every record of that time, because a rejected leaf span leaves no trace in its caller. A
permanent fixed limit therefore keeps all new flows under "possibly partial". Marking only the flows whose services are known
to call the limited one would avoid that, and was not built.
