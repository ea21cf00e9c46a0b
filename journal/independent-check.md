# Independent check of the promises under faults

Made by a model that wrote none of the server or the verifier. It made the fixes below itself, so those have had no
second check.

## Method

Five servers of 2 cores and 8 GiB (AMD EPYC VMs, tunnelled network) labelled as three zones, and 8-core clients. The
`finchline` profile with 1% linked pairs. The 8 GiB data disks required gzip and a 5 s lookback. The window was 30 s.
Buckets were 1 minute, so 40,000 flows were stored ten times as often as by default. A takeover at the default lookback
replays about nine times as many indexes, which these runs do not measure.

Peak rate, from one 100 s run each on different machines: 500,000 spans/s had a p99 of 0.36 s; 750,000 had 1.4 s and no
refusal; 1,000,000 was refused at the disk budget. I took **750,000** as capacity and ran faults at 525,000. Later builds
were not measured again. A4's load overlapped A3's final reads, on the same cluster.

Three recorders ran together:

- The verifier of `gen --verify`. It checks P1 to P5 and counts, but not latency, status codes, clocks or `/traces/{id}`.
  It reads only a sample of records repeatedly. Each attempt with an unknown outcome makes counts a range, and the upper
  bounds are loose, so it finds a lost trace far more reliably than one counted twice.
- A log of attempts per second and endpoint, with their latency and the offset of their arrival times.
- A Python probe that shares no code with the product. It sends each node a request with two once-only flows every
  second, never retries, and concurrently reads traces, buckets and counters from every node.

## Runs

| Run | Faults | Spans acknowledged | Traces counted; expected | Last complete record after close | Violations |
|---|---|---|---|---|---|
| A1 | 8: one machine at a time, then a zone | 252 M | 37,628,247; 37,611,902 to 39,364,939 | 33 s | **1,043**, see below |
| C1 | 65 overlapping: SIGKILL, SIGTERM, pause, clock ±1 h | 171 M | 25,590,405; 25,589,901 to 26,005,707 | 101 s | 0 |
| A2 | 17: 5 to 10 nodes and back, rolling restart, zone, power loss of all | 192 M | 28,600,717; the same to 29,119,258 | 31 s | 0 |
| A3 | 16: as C1, and 5 power losses, two at once | 105 M | 15,671,626; the same to 15,849,559 | 32 s | 0 |
| C3 | 3: first founder's clock ±1 h; destroyed, then declared lost | 105 M | 15,671,626; the same to 15,989,491 | 32 s | 0 |
| A4 | 1: a disk at 20 IOPS for 115 s | not read | 11,312,454; the same to 11,326,695 | 36 s | 0 |
| B1 | Overload; the client reached only 2 times capacity | 250 M | 48,494,351; the same to 48,515,132 | 116 s | 0 |
| B2 | Overload, 3 times capacity | 195 M | 38,054,524; exactly that | 98 s | 0 |
| Local | 200 on 8 clusters of 3 to 5 processes: 42 SIGKILL, 45 pauses, 26 SIGTERM, 18 kills of all, 27 empty, 17 rolled-back and 25 corrupt disks | about 7 M | All in range | 38 s | 0 |

The local run was repeated twice with fresh seeds, the second time after all fixes below: 400 more faults, no violation.

A1's violations that I read all concern windows that opened in one second, 35 s after a partition between the client and
two nodes had healed. The attempt log shows that a few TCP connections stayed blocked until that second, and then
delivered requests that had timed out up to 51 s earlier. I had set `--max-save-delay` to 40 s (default 2 minutes), so
the verifier excluded an outcome that the specification allows. I attribute the violations to that option. The history
cannot be verified again. A2 repeated the partition, for 20 s, with a generator that closes blocked connections.

## One failed machine

Normal decision lag is 6 s, and 10 s at the start of a bucket. No request to another node failed in any of these.

| Fault | Slowest request to the other nodes | Highest lag | Late spans |
|---|---|---|---|
| Power loss of the first founder | 0.37 s | 15 s | 0 |
| Pause | 0.42 s | 21 s | 0 |
| Partition | 0.42 s | 11 s | 0 |
| One-way partition, outgoing | 0.49 s | 22 s, after the node returned | 0 |
| One-way partition, incoming | 0.75 s | 17 s, after the node returned | 0 |
| Full disk; the node refuses, and exits after 9 s | 0.43 s | 14 s | 0 |
| Rolling restart | 0.31 s | 18 s | 0 |
| Adding five nodes, draining and removing them | 0.60 s | 10 s | 0 |
| Destroyed machine | **2.2 s** | 16 s | 0 |

The 1 s target is missed in the last row. That node had taken 1.3 s before the machine was destroyed, but the other three
also reached 0.95 to 1.2 s while the client resent 10 s of timed-out requests. The added nodes had no clients of their own.

With several failures: a zone outage (2 of 5 nodes) raised the lag to 40 s and the survivors refused some requests. After
the power loss of all, lag was normal within 30 s. C1's fault every 5.5 s raised it to 121 s, with 80 s of refusal.

## Overload

2,250,000 spans/s for 5 minutes, without retries, on 24 GB disks (B2):

| Target | Result |
|---|---|
| Memory and disk within budget | At most 1.8 of about 6 GiB, and 7.6 GiB. In B1, 6.6 of 7.0 GiB. |
| Nothing acknowledged is lost | Exact counts |
| Throughput above 80% of capacity | 649,000 spans/s, 87%. **Over one whole refusal cycle, 71%.** |
| Refusals end within 60 s | After 51 s. **A refusal period lasts 95 to 108 s, so another phase would miss.** |

The cluster accepts about 1,400,000 spans/s for 75 s and then refuses everything. Nodes refuse single requests meanwhile,
which tears traces: 225,000 records a bucket instead of 40,000. Storing them runs at about half of real time. I left the
thresholds unchanged: the run at capacity reached a lag of 33 s and single failures 26 s, so much lower ones would
refuse then. The remedy is cheaper storing, or admission in proportion to the backlog. A run with 10-minute buckets
also alternated, but its client was saturated and it was not verified.

## Findings

| Finding | State |
|---|---|
| One slow disk (A4) made the whole cluster refuse for 20 s and API reads take over 5 s. Lag reached 42 s, and retries made 10,891 spans late. The node was never marked down. | The leader now marks it down: after 7 s in an unverified 55 s repeat, with no refusal elsewhere and a lag of 28 s. It still wrote streams then; that it now stops is tested only in simulation. |
| One batch of claims could cover a whole backlog. The cursor stood still for 100 s (B1, C1), which pinned streams and prolonged refusal. | Fixed before B2: a batch is one interval, or 256 claims. Other changes lie between the runs, so its own gain is unknown. |
| With a 64 MiB disk budget, Pebble's recycled logs alone exceeded the store's share, and the cluster refused for good. | Fixed: memtables follow the disk budget. |
| A node's follower and standby were in one zone, whose outage made that node refuse for 8 s (A1). | Fixed before A2: the standby is in a third zone. |
| `spans_accepted` decreases after a crash, by 200,000 to 300,000 in the cases read. | Documented. No promise covers it. |
| Under overload, the stall detector suspended working nodes, which added partition replays. | Fixed after B2: no suspension while every shard has a backlog. The gain is not measured. |

## Promises

V is the verifier, A the attempt log and P the probe. "Tests only" promises have black-box tests in `test/` or unit
tests, but no history of these runs exercises them.

| Promise (specification and `docs/`) | Evidence | Result |
|---|---|---|
| P1: acknowledged spans survive, including a power loss of all nodes and one destroyed disk | V, P | Kept |
| P2: a representative for every flow, and sealing, within 2 minutes; incomplete shapes may be later but are never skipped | V, P | Kept. B1 sealed after 188 s, for incomplete shapes. |
| P3: one representative; records never change or disappear; groups only grow | V; P across nodes | Kept |
| P4: every in-window span, unchanged; whole groups within reach; `unresolved_links` | V | Kept for linked pairs |
| P5: late spans are never stored; `spans_late` never undercounts or decreases | V, P | Kept |
| Sealed buckets and `occurrence_count` are final and exact | V, P | Kept, within the ranges above |
| Windows, reopening and buckets follow `flowdedup-arrival-ms`; no early close | V | Kept |
| Fingerprints match flows one to one; copies count once; `complete` is right | V | Kept |
| Cluster time agrees within 100 ms despite a wrong clock | A | No difference over 4 ms was provable. The resolution is the request latency. |
| A refused request is never saved; an unknown one is saved whole or not at all | V, P | Kept |
| Refusal is UNAVAILABLE or 503 with a hint near 1 s, never 500 or partial success | A, P | Kept |
| A read is complete or fails, on any node | V, P | Kept: only 200, 404, 503 or no answer |
| `may_have_lost_spans` stays false while a copy survives | P | Kept, also after `declare-lost` |
| Old, empty and corrupt disks rejoin without an operator; `status` returns to OK | Local | Kept |
| Several failures cost time only; the work is finished afterwards | V | Kept |
| `status` names what it waits for; `declare-lost` without a quorum | Tests only | |
| Group limits and `truncated`; links after the lookback; retention; changes of `tag_keys`; conflicting settings | Tests only | |
| Shared span IDs, parent cycles, 200,000 spans; stable fingerprints across releases | Tests only | |
| Other encodings, malformed input and limits; `/late`, filters, export, TLS, commands | Tests only | |

## Repeat with TLS, on commit 0b9c735

Made by another model, which wrote no product code or test, with the method and recorders above. Nodes used mutual TLS,
the generator a client certificate, and the verifier and probe tokens. `--max-save-delay` had its default. Each run was
made once, on its own five servers. Later commits are not covered.

**No run found lost data or a wrong answer. The overload throughput target and the 1 s latency target were missed.**

These machines sustained 1,000,000 spans/s for 145 s (unverified; no refusal, lag at most 21 s). I tried no higher rate
and took that as capacity, so A5 and B3 ran at no more than 50% of it, not 70%.

| Run | Spans/s, duration | Faults | Spans acknowledged | Traces counted; expected | Last complete record after close | Violations |
|---|---|---|---|---|---|---|
| A5 | 500,000, 8 min | 8, one machine at a time | 240 M | 35,820,859; the same to 37,128,126 | 37 s | 0 |
| B3 | 500,000, 8 min | Rolling restart, and 3 of several machines | 238 M | 35,504,972; the same to 36,587,555 | 42 s | 0 |
| C4 | 3,000,000, 5 min | Overload, no retries | 72 M | 16,207,730; 16,191,228 to 16,808,890 | 88 s | 0 |

No span was late. The probe's only finding was the documented decrease of `spans_accepted`: once in A5, by 41,000, at a
partition rather than a crash, and in four reads of B3, by about 460,000 after the power loss.

### One failed machine (A5)

No request to another node failed. **Four of the eight faults missed the 1 s target.**

| Fault | Slowest request to the other nodes | Highest lag |
|---|---|---|
| Power loss of the metadata leader, 15 s | 0.60 s | 14 s |
| Pause, 20 s | **1.15 s** | 26 s |
| Partition from the other nodes and the client, 20 s | **1.61 s** | 13 s |
| One-way partition, outgoing, 20 s | 0.60 s | 11 s |
| Disk at 20 IOPS, 70 s | **1.17 s** | 14 s |
| Full disk; the node refuses, and exits after about 10 s | 0.51 s | 10 s |
| Clock +1 h, 20 s; no provable difference in cluster time | 0.42 s | 9 s |
| Destroyed machine | **1.20 s** | 20 s |

The misses of the pause, the partition and the destroyed machine came while the client resent timed-out requests. The
slow disk no longer makes the cluster refuse, which confirms the fix for A4. The slow node itself refused most requests,
but repeatedly admitted some again, and 447 ended with an unknown outcome, after up to 8 s.

### Several failed machines (B3)

| Fault | Effect on the other nodes | Highest lag |
|---|---|---|
| Rolling restart, 15 s apart | No error; slowest request 0.47 s | 10 s |
| A zone (2 nodes) partitioned from the other nodes and the client, 25 s | 2,020 refusals in the 10 s around healing; slowest 3.7 s | 22 s |
| One disk wiped and a second node killed, 5 s | One node refused 381 requests within 2 s; slowest 1.4 s | 20 s |
| Power loss of all, 10 s | Refusals ended and lag was normal within 25 s of the restart | 31 s |

The zone partition is the fault of A1, and gave no violation.

### Overload (C4)

| Target | Result |
|---|---|
| Memory and disk within budget | At most 1.3 of 5.9 GiB, and 5.5 GiB of disk. Some samples timed out. |
| Nothing acknowledged is lost | No violation; counts within the range above |
| Throughput above 80% of capacity | **Missed: 239,000 spans/s, 24%.** By minute: 858,000, 65,000, 112,000, 75,000, 87,000. |
| Refusals end within 60 s | After 8 s. Cluster-wide refusal lasted **76**, 8, 34, 6 and 25 s, so another phase could miss. |

Throughput stayed low between those periods too. Attempts took up to the 10 s timeout, and nodes refused because the
append queue was full or no follower was available. Although no node had failed, every node sealed streams whose writer
had sent nothing for 3 s, the metadata leader lost its leadership, and Raft replicas were replaced. The slowest bucket was
sealed 264 s after it closed, which the specification allows for incomplete shapes.

The machines had almost no idle CPU. In one sample the server received about 1.05 of its 2 cores; the VM's own processes,
including its network tunnel, and 18% steal time took most of the rest. My hypothesis is that receiving and refusing
requests starves the traffic between nodes, and that the resulting failovers add work. The result is far worse than B2's
649,000 spans/s, but the rate, TLS, machines and code all differ. This run therefore shows neither the cause nor what
deferring incomplete shapes during refusal gains.

## Third check, with TLS, on commit fa56768

Made by a third model, which wrote no product code or test, with the method and recorders above. Each run was made once.
Later commits were not run on these machines.

**No run found lost data or a wrong answer. Four targets were missed: the 1 s latency, catching up within 30 s, resizing
without refusal, and the end of refusals within 60 s of an overload.**

| Run | Servers, bucket | Highest rate sustained for a minute | Spans/s, duration | Spans acknowledged | Traces counted; expected | Last complete record after close | Violations |
|---|---|---|---|---|---|---|---|
| A6 | 5 of 2 cores, 1 min | 900,000; 1,080,000 had failed attempts | 630,000, 8 min | 302 M | 45,134,282; the same to 46,710,649 | 35 s | 0 |
| B4 | The same cluster | | 630,000, 6 min | 166 M | 26,469,918; 26,452,575 to 28,480,139 | 75 s | 0 |
| C5 | 5 of 1 core, 10 min | 650,000; no higher rate was tried | 1,950,000, 5 min | 178 M | 44,302,326; exactly that | 37 s | 0 |

The probe's only finding was the documented decrease of `spans_accepted`, by about 950,000 after the power loss of all.

### One failed machine (A6)

No request to another node failed, and no span was late. **Three of the nine faults missed the 1 s target.**

| Fault | Slowest request to the other nodes | Highest lag |
|---|---|---|
| Power loss of the metadata leader, 15 s | **1.42 s**, on a node that took 1.06 s just before; the others 0.54 s | 20 s |
| Pause, 20 s | 0.90 s | 13 s |
| Partition from the other nodes and the client, 20 s | **2.03 s**, while the client resent | 19 s |
| One-way partition, outgoing, 20 s | 0.68 s | 17 s |
| One-way partition, incoming, 20 s | 0.86 s | 23 s |
| Disk at 20 IOPS, 70 s | 0.60 s | 11 s |
| Full disk; the node refuses, and exits after 6 s | 0.78 s | 12 s |
| Clock +1 h, 20 s; no provable difference in cluster time | 0.31 s | 11 s |
| Destroyed machine | **1.26 s** while the client resent; **2.25 s** while four nodes stored the next bucket | 29 s |

After the destruction the lag was normal within 15 s. It then grew with the next bucket until the load ended, 45 s after
the fault. An empty replacement made the status OK in 30 s.

### Several failed machines (B4)

A6's verifier read 345,000 records from this cluster, from the rolling restart until after the power loss. That was my
choice, to save machine time, and it makes these figures worse by an unknown amount.

| Fault | Effect | Highest lag |
|---|---|---|
| Rolling restart, 15 s apart, without `status --wait` | No error on other nodes; slowest request **1.86 s** | **47 s**, normal 15 s after the last |
| A zone (2 nodes) partitioned from the other nodes and the client, 25 s | Every node refused from around the healing on; slowest 6.9 s | 63 s |
| Power loss of all, 10 s, 50 s after that healing | Spans were accepted within 5 s of the restart, but refusals continued | 65 s |
| Five nodes added 45 s later, then drained in 80 s and removed | **Refusals continued**; for 55 s nothing was accepted | 60 s |

**The cluster did not stop refusing in the 4 minutes from the zone outage to the end of the load.** Clients retried for a
minute, so their backlog kept the offered load above capacity. Refusals tore traces: up to 194,000 records a bucket
instead of 40,000. That backlog pinned streams until the disks reached their limit, at up to 7.1 GiB of a 7.0 GiB budget.
563,382 spans were late, the client gave up on 65 M, and the slowest bucket was sealed after 213 s. The added nodes had no
clients, and took little of that data. The run does not show whether resizing a healthy cluster refuses anything.

With three zones on five nodes, the node that is alone in its zone holds a replica of every shard. It refused the most,
here and in C5.

### Overload (C5)

This is not a repeat of C4: the servers have one core, and the bucket has its default length. Only the first step of the
search for capacity included a bucket's start. Clients did not retry. The load then dropped to 70% of capacity for 2 minutes.

| Target | Result |
|---|---|
| Memory and disk within budget | At most 0.9 of 2.9 GiB, and 13.8 GiB of a disk too large to test its budget |
| Nothing acknowledged is lost | Exact counts, and no unknown outcome |
| Throughput above 80% of capacity | 590,000 spans/s, 91% of 650,000. By minute: 706,000, 495,000, 711,000, 563,000, 477,000. It is a miss if the true capacity exceeds 737,000. |
| Refusals end within 60 s | **Missed: 75 s.** They ended within 5 s, and resumed after 30 s, almost all on one node. |

The lag was at most 47 s, and the cluster as a whole never refused. The load after the drop had another seed, so 40,000
new flows were stored from its 30th second on, which probably caused the second period.

### Promises that earlier checks left to tests

A Python client that shares no code with the product recorded these on five local processes without TLS (window 6 s,
bucket 10 s, lookback 20 s), beside 5,000 spans/s. One node failed at a time, 34 times: SIGKILL, SIGTERM, pause, empty disk
or rolled-back disk. The client avoided that node, so every outcome was known. All of these promises were kept.

| Promise | History | Runs |
|---|---|---|
| Group limits | A chain of 1,000 is whole. Larger groups are `truncated` at the limit, direct links first, with exact `unresolved_links`. | 4 |
| Reach | A dropped repeat is recovered, a later target joins, an absent one is listed, and a link after three lookbacks joins. | 4 |
| Nearest window | 14 sources between two windows of one ID | 4 |
| Flow identity | 1,500 random traces with shared IDs, cycles, orphans and copies, against the client's own canonical form | 4 |
| Large traces | 200,000 and 300,000 spans with a repeated request, read back whole | 4 |
| Encodings and limits | HTTP JSON and reordered protobuf in four compressions; malformed, deep and oversized requests; `partial_success` | 4 |
| The window's edge and `/late` | 38 spans around the end of a window; exact late counts | 4 |
| `tag_keys` | Changes at one bucket boundary, with traces that span it | 4 |
| Retention | An expired bucket and its trace give 404 | 1 |
| Lost quorum | `status` names the nodes, reads give 503, a conflicting `window` is refused, and `declare-lost` keeps the records | 1 |

A repeat on 5b86a29, three server commits later, had 19 faults and also kept all of them.

The first version of the last history failed on an earlier commit. The error was mine: it counted a bucket marked
`may_have_lost_spans` as unsealed, and the mark extends `window + lookback` past a loss.

Still covered by tests only: `max_bucket_linked_traces`, name rules, export, Grafana's routes, most filters, refusal and
rotation of credentials, and snappy over gRPC.

### Review of the changes since aff8c3d

| Finding | State |
|---|---|
| The runbook's rolling upgrade failed. Assembly stopped in a mixed cluster, every node refused, and an old node exited on a newer registry command. | The peer protocol has a new version, and this upgrade needs all nodes stopped. Two such upgrades under verified load had exact counts. |
| A node raises its directory's version before it finds that its peers are older, so a mistaken rolling step cannot be undone. | Documented |
| A read in parts could continue in another stored copy of a large trace, with other offsets. Found by reading. | Fixed: the read fails. |
| The test of the 8 s append timeout had been deleted. | Replaced by one as strict |

No other change to an existing fault test, the simulation or the verifier loosens a limit, a workload or a seed. Three
groups of unit tests follow changed designs: proportional admission replaced hysteresis, a down node may stay a
partition's successor, and the materializer's tests wait for deferred links. The verifier now asks another node after a
socket error.

With relays enabled from three members on, 100 random local faults at 788a555 gave no violation.

## Fourth check, on one machine, on commits 65db3e0 and d5a8140

Made by two more models, which wrote no product code or test. **The nodes were processes on one machine**, a 32-core AMD
EPYC VM that ran other jobs on its other cores. Each had TLS, a network namespace and a tmpfs, so these runs test no power
loss, slow disk, wrong clock or real network. The recorders are those above. Each run was made once.

**No run found lost data or a wrong answer. These targets were missed: no error and at most 1 s with one failed node,
catching up within 30 s, no late span, resizing without refusal, and the throughput under overload.**

### Faults

Five nodes in three zones, gzip, a 20 s window, 1-minute buckets, and clients that retry for a minute. The generator's five
cores cannot saturate five one-core nodes. For A7 and A8, a busy loop therefore took half of each node's core, in slices of
about 2 ms, and the load had 20,000 flows. That is harsher than a slower core, and flows were stored five times as often as
by default. A closed loop (`--concurrency 400`) averaged **907,000 spans/s** over a minute, with 71 refusals and a lag of at
most 17 s. I took that as the peak. It may be too high: without a fault, the nodes used about 80% of their CPU time in A7,
and 70 to 80% in A8.

| Run | Commit | Cores a node; lookback | Spans/s | Spans acknowledged | Traces counted; expected | Last complete record after close | Violations |
|---|---|---|---|---|---|---|---|
| A7 | 65db3e0 | 0.5; 5 s | 630,000, 70% of the peak | | | | **Not verified** |
| A8 | 65db3e0 | 0.5; 5 s | 500,000, 55% | 373 M | 55,760,907; 55,753,024 to 57,648,361 | 58 s | 0 |
| A9 | d5a8140 | 1; 2 s | 1,000,000, at 50 to 60% CPU use | 262 M | 39,052,735; 39,043,737 to 40,697,389 | 22 s | 0 |
| A10 | d5a8140 | 1, disturbed; 2 s | 1,000,000 | 74 M | 11,619,178; 11,610,775 to 11,985,323 | 28 s | 0 |

**In A7, one dead node caused an overload from which the cluster did not recover.** The metadata leader was killed for
40 s. The other four were saturated, refused from the 8th second on, and took up to 5.6 s. They had caught up after 25 s,
but bursts began at 32 s, just after its Raft replicas had been replaced. The lag reached 61 s, 45 s after the node had
returned. `status --wait` then succeeded while clients still had a backlog, and a 20 s pause of another node followed. The
lag reached 98 s, 969,384 spans were late, and nothing was admitted in the last 55 s. I killed the generator there: with
`--max-queued-spans 12000000` it had grown to 51 GB and exhausted the machine's memory, which may have worsened the last
minute. Commit a476557 reduces its buffers, and is in none of these runs.

Without a fault, the slowest request took 1.7 s in A8 and 0.9 s in A9, and the lag reached 16 and 15 s. The columns describe
the nodes that did not fail.

| Fault | A8: refusals | Slowest | Highest lag | A9: refusals | Slowest | Highest lag |
|---|---|---|---|---|---|---|
| SIGKILL, 40 s | **2,428** | **4.9 s** | 21 s | 0 | 0.78 s | 19 s |
| Pause, 20 s | **256** | **3.2 s** | 19 s | 0 | 0.51 s | 14 s |
| Partition from the nodes and the client, 20 s | 0 | **1.5 s** | 15 s | 0 | **1.16 s** | 18 s |
| Partition from two nodes, 20 s | 0 | **1.4 s** | 19 s | 0 | 0.21 s | 9 s |
| Emptied disk | **3,658** | **6.7 s** | 26 s | | | |
| Disk rolled back by 12 s | **15,511** | **7.2 s** | **43 s** | | | |
| Full disk, 20 s; the node exits | **5,208** | **6.7 s** | 27 s | | | |
| Rolling restart, each step after `status --wait` | **50,643** | **8.0 s** | **62 s** | | | |
| Adding five nodes, on the same five cores | **1,194** | 4.2 s | 11 s | 0 in the first 11 s | 1.2 s | 11 s |
| Draining and removing them | **2,138** | 10 s, the timeout | 23 s | | | |
| A zone partitioned, 25 s | 11,437 | 8.2 s | 30 s | | | |
| SIGKILL of all, 10 s | 15,023 | 5.9 s | 43 s | | | |

- In A8, no span was late before the rolling restart, which made **228,853** late. The zone outage and the kill of all added
  191,522. The load ended about 40 s after the last restart, with refusals continuing, so **recovery was not measured**.
- In A9, no span was late. My limit on tmpfs use ended the load 11 s after the nodes were added. The probe saw the
  documented decrease of `spans_accepted` once.
- A10 was to complete the resizing: 72,155 refusals, 1,861 timeouts and 602,067 late spans. By my mistake, A9's nodes were
  still answering its probe, with 26 to 44% of the same cores. **No run shows resizing with spare CPU time.**

### Overload

On d5a8140, three nodes shared one core, with 4,000 flows in 1-minute buckets, which is the default rate of storing. A closed
loop averaged 409,000 gzip spans/s over a minute, without refusal. The generator then scheduled 1,227,000 for 5 minutes,
without retries, and 286,000 with another seed for 2 minutes.

| Target | Result |
|---|---|
| Memory and disk within budget | At most 0.65 of 2 GiB, and 2.4 of 7.2 GiB. Neither budget was reached. |
| Nothing acknowledged is lost | 10,014,594 traces, exact. The last complete record came 48 s after its bucket closed. |
| Throughput above 80% of capacity | **Missed: 160,000 spans/s, 39%.** By minute: 170,000, 202,000, 109,000, 100,000, 217,000. |
| Refusals end within 60 s | After 22 s, and they did not resume. |

A bucket had 30,000 to 39,000 records instead of 4,000, and the lag reached 55 s. The generator was at its memory limit and
used up to 8.4 of its 9 cores. It dropped 4% of the requests from its own queue, and acknowledgements came up to 12.6 s after
the scheduled time, although no attempt took over 7.3 s. Both tear more traces, by an unknown amount.

I did not use the author's script for this run. It takes capacity from 100 s of a 5-minute bucket, stores a fifth as many
flows a minute as the default, and has no TLS.

### Other histories, on 65db3e0

| Check | Result |
|---|---|
| The Python client of the third check, with TLS, under 24 faults that now include full and partial partitions | Every promise of that table was kept. |
| New in it: links older than a lookback (joined, or cancelled by a nearer window and never readable), two random link graphs against its own oracle, and large traces that differ only in their times | Kept, twice each |
| Upgrade from e886078 at 20,000 spans/s, after SIGTERM and after SIGKILL of all, each followed by an emptied disk | No violation, and exact trace counts. The old binary refuses the directory. |
| `gen --verify --rate 200000 --compression gzip --pair-links 0.2 --duplicates 0.1 --stragglers 0.15 --late 0.02` for 2 minutes, with a 30 s lookback | No violation. 3,582,086 traces and 484,857 late spans, both exact. |

A8, A9 and the overload run cover the rows of [Promises](#promises) with evidence V or P, except for power loss. The third
check's list of promises that only tests cover still applies.

### Review of the changes since e886078

Reading most server changes up to 2a05a2b (not 52aefc6 or 901cee3) found no loss and no wrong answer.

| Subject | Verdict |
|---|---|
| A link ignores a nearer window that opens over 45 s after its bucket ends | A documented deviation. Up to 120 s it is a chosen margin, not an impossibility. It can only add a member. |
| A link to a forgotten window | A reading that the specification allows, but does not require |
| Replacing invalid UTF-8; rejecting a span whose parent or link ID has the wrong length | Conform |
| Status 413 for a large resource that many traces repeat | A documented deviation: a valid request under 64 MiB can be refused. |
| Complete flows waited for up to 12,288 incomplete shapes | Fixed in 0061334. Both still share a batch, although the specification says "after". |
| Simulated partial partitions could cut no route | Fixed in fed48d0 |
| Changes to the verifier, the durability oracle and the partial-partition test | As strict |
| The simulator collects garbage every 3 s instead of 10 s (ed6b861) | As strict for every promise. The memory limit is unchanged and still ends unbounded growth, but tolerates three times the rate of garbage. |
| `TestOverloadKeepsThroughputAndEnds` | **Weaker**: its bound on the wait follows the product's limit, from 2 s to 3.5 s. Its throughput bound is unchanged. |
| The other unit tests of admission, priority and ingest | They follow changed designs. The deleted one tested a deleted controller. |

## Fifth check, on one machine, on commits 9bb6e4f and 387308f

Made by another model, which wrote no product code or test, with the machine, TLS, namespaces and recorders of the fourth
check. It likewise tests no power loss, slow disk, wrong clock or real network. Each run was made once, and other jobs change
this machine's speed by up to a factor of two. 387308f differs only by the fix of one finding below.

**No run found lost data, a wrong answer or a missed P2 deadline. These targets were missed: at most 1 s and catching up within
30 s with one failed node, the throughput under overload, the end of refusals when clients retry, and a small memory budget.**

### One failed node

Five nodes in three zones, gzip, a 30 s window, and `gen`'s default retries. Busy loops took the rest of each node's core. With
A11's settings, a closed loop (`--concurrency 500`) averaged **946,000 spans/s** over one whole bucket, without refusal and
with a lag of 19 to 36 s. I took that as the peak. In A11 the generator used half of its six cores, and the nodes about 80% of
their CPU time without a fault. For A12 and A13 I measured no peak, and chose a rate with similar CPU use.

| Run | Commit | Cores a node | Bucket; lookback; flows | Spans/s | Spans acknowledged | Traces counted; expected | Last complete record after close | Violations |
|---|---|---|---|---|---|---|---|---|
| A11 | 9bb6e4f | 0.5 | 2 min; 30 s; 20,000 | 662,000, 70% of the peak | 518 M | 77,399,266; 77,392,046 to 78,617,988 | 71 s | 0 |
| A12 | 9bb6e4f | 0.5; the failing one 0.25 | 10 min; 5 min; 10,000 | 260,000 | 273 M | 40,752,994; 40,751,219 to 40,752,994 | 69 s | 0 |
| A13 | 387308f | 0.25 | 2 min; 5 min; 2,000 | 260,000 | 323 M | 48,183,992; 48,181,473 to 48,184,058 | 53 s | 0 |

No span was late. The columns describe the nodes that did not fail, which had no error other than A12's refusals. A row lasts
until the next fault, so it includes the node's return and any start of a bucket, which alone raised A11's lag to 16 s.

| Run | Fault | Refusals | Slowest | Highest lag | Last lag over 12 s, after the fault began |
|---|---|---|---|---|---|
| A11 | SIGKILL, 45 s | 0 | 0.38 s | 37 s | 30 s |
| A11 | Pause, 30 s | 0 | **1.02 s** | 39 s | **62 s** |
| A11 | Partition from the nodes and the client, 24 s | 0 | **1.37 s** | 34 s | **45 s** |
| A11 | Emptied disk | 0 | **2.29 s** | 54 s | **66 s** |
| A11 | Disk rolled back by 12 s | 0 | **2.33 s** | 53 s | **59 s** |
| A11 | Rolling restart, each step after `status --wait` | 0 | 0.46 s | 29 s | 22 to **47 s** |
| A11 | Adding two nodes without clients, on one more core | 0 | 0.25 s | 10 s | |
| A11 | Draining and removing them | 0 | 0.54 s | 11 s | |
| A12 | SIGKILL and immediate restart | **53,246** | **2.13 s** | 58 s | **61 s** |
| A13 | SIGKILL and immediate restart | 0 | 0.35 s | 30 s | 29 s |
| A13 | SIGKILL without a restart | 0 | 0.43 s | 41 s | **43 s** |

- In A11, a node that restarted quickly kept its partitions and replayed them alone. I predicted that the default lookback
  would then break P2. That was wrong: in A12 the whole cluster refused for 24 s, which freed the CPU time for the replay.
  387308f divides such a replay among the other nodes.
- A12 and A13 ran for 16 minutes before their first fault, so their replays had the full length. They are not like for like:
  just before the faults, A12's failing node used 72% of its CPU time, and A13's nodes 55 to 60%.
- 100 s after the emptied node had restarted, three streams still lacked a copy. My script went on, so the rollback 20 s
  later may have been a second concurrent failure.

### Overload

Three nodes shared one core, with 4,000 flows, gzip and a 5 s lookback. The load was 45 s at 70% of an earlier capacity, 5 minutes
at 300%, and 2 minutes at 70%. Each phase had its own generator and seed, and so new flows. Capacity is the mean of a closed
loop (`--concurrency 200`) on a second cluster during the overload. The overload's generator used at most 61% of its cores.
Rates are in thousands of spans/s.

| Run | B5 | B6 | B7 | B8 |
|---|---|---|---|---|
| Commit | 9bb6e4f | 387308f | 387308f | 9bb6e4f |
| Retries | `gen`'s default | `gen`'s default | None | `--isolate-hosts` |
| Window; bucket | 20 s; 1 min | 30 s; 10 min | 20 s; 1 min | 20 s; 1 min |
| Capacity | 363 | 556 | 385, in 3 of the 5 minutes | 371, earlier and with B5's budgets |
| Scheduled; afterwards | 1,113; 260 | 1,260; 294 | 1,101; 257 | 1,113; 260 |
| Acknowledged; target 80% | **178, 49%** | **364, 65%** | **272 in those minutes, 71%**; 303 in all five | **155, 42%** |
| Last refusal after the drop; target 60 s | **Until the load ended** | **Until the load ended** | 9 s | **Until the load ended** |
| Peak RSS; budget, MiB | 563; 2,048 | 822; 2,048 | 581; 2,048 | **530; 512** |
| Peak disk use; budget, GiB | 3.7; 9 | 6.9; 9 | 3.1; 9 | 1.71; 1.8 |
| Highest lag | 48 s | 46 s | 28 s | 46 s |
| Late spans, which retries caused | 2,072,613 | 1,947,523 | 0 | 1,272,839 |
| Last complete record after close | 49 s | 49 s | 30 s | 54 s |
| Violations; counts of traces and late spans | 0; exact | 0; exact | 0; exact | 0; exact |

**With retries, an overload sustains itself.** In B6 I had underestimated the capacity, so the overload was only 2.3 times that,
and refusals continued at 53% of it. B5 acknowledged 19 M of the 31 M spans of its last phase, and sealed one bucket after 149 s,
which the specification allows for incomplete shapes. B8's disk budget caused some of its refusals, so it does not show the
effect of `--isolate-hosts`. The disk budgets were the defaults for each file system.

### Other histories

| Check | Commits | Result |
|---|---|---|
| The Python client of the third and fourth checks, under 19, 15 and 19 faults | a42a889, 9bb6e4f, 387308f | Every promise was kept. |
| Rolling upgrade from d3790bf at 20,000 spans/s, with an old node emptied while the versions were mixed | The same three | No violation, exact trace counts, no gRPC refusal, slowest request 0.58 s |
| Upgrade from d3790bf after SIGKILL of all, followed by an emptied disk. On 9bb6e4f also after SIGTERM. | 9bb6e4f, 387308f | No violation, and exact trace counts. The old binary also rejoins on an upgraded directory. |
| `gen --verify --rate 200000 --compression gzip --pair-links 0.2 --duplicates 0.1 --stragglers 0.15 --late 0.02` for 2 minutes, with a 30 s lookback | 387308f | No violation. 3,582,086 traces and 486,627 late spans, both exact. p99 was 61 ms. |
| The same on two cores, generator included | 9bb6e4f | No violation and exact counts, but the generator fell up to 57 s behind its schedule. |

The probe's only finding was the documented decrease of `spans_accepted` after a crash. These runs cover the rows of
[Promises](#promises) with evidence V or P, except for power loss, and the third check's table. Its list of promises that only
tests cover still applies.

### Review of the changes since d3790bf

I read every change to the server, the generator and the tests up to 387308f, except for the bodies of deleted files.

| Subject | Verdict |
|---|---|
| The release of stream files yielded to requests while it used one metadata state. It could delete a copy that had been dropped, listed again and confirmed meanwhile. | Found by reading. Fixed in a42a889 and d0132a1. |
| Complete flows shared their fetch with the oldest incomplete shapes, which could thus raise the lag and cause refusals. | Fixed in 5f9cf89. I suspected it of sustaining overloads, but B5 and B6 include the fix. |
| A resumed node's hint was 0 to 3 s, not near 1 s. | 0.5 to 2 s since a42a889 |
| The lag at which the cluster refuses does not depend on `window`, and leaves P2 no margin at 60 s. | Documented |
| During a rolling upgrade, a new node treats an old leader's partial refusal as total. | Found by reading. It costs availability in an overload only. |
| `TestOverloadKeepsThroughputAndEnds` | As strict as at e886078 again: the same workload, and a bound of 2 s |
| The simulator's durability oracle also accepts a synced FieldLZ record that decodes to the inflated request. | As strict |
| The verifier and the process-level fault tests | Unchanged |
| Unit tests of admission, priority, refusal and the gRPC server | They follow changed designs. The deleted ones tested deleted code. |
| `gen --isolate-hosts`, and runs without retries | Fair only beside `gen`'s default retries, which are unchanged |

### Two later fixes

The [simulation](simulation.md) then found two older bugs in opening the Raft store. One was a wrong answer. The runs above could
find neither, since they damage no file and lose no unsynced write.

| Fix | Check |
|---|---|
| d783a10: a damaged manifest hid a store's tables, whose keys later replaced newer ones. | Read, with no finding. The Python client kept every promise under 19 faults. A rolling upgrade and one after SIGKILL of all had no violation and exact trace counts. No store was quarantined. |
| 380a860: a power loss while opening could quarantine an intact store. | Read, with no finding. **No run of this check includes it.** |

## Sixth check, on one machine, on commit c97015a

Made by another model, which wrote no product code before the check, and then one fix (8a2aafa) that has had no second check.

**No run on c97015a found lost data, a wrong answer or a record after its deadline. With a memory budget of 128 MiB, one bucket was
first seen sealed after 137 s.**

### Method

A Go client that shares no code with the product starts real processes, injects the faults, and records every attempt. Each
attempt carries one trace with a unique flow, whose record shows whether and when the attempt was saved. So an unknown outcome
becomes a known one, and **every expected count is exact**, not a range. The client reads buckets from random nodes during the
faults, reads all of them at the end, and receives the export.

A quarter of the spans are the three captures. The others have events, nested values, `trace_state`, unknown fields, invalid
UTF-8, copies, late spans, reappearing IDs, shared IDs, cycles, hubs and chains. They are sent over gRPC and HTTP with every
compression, as JSON, and as protobuf in the orders of pdata and the SDKs, in random order, and with padded varints and repeated
or split fields. Tag keys, name rules, `max_sibling_count`, `duration_thresholds` and one service's limit change during each run.

| Promise | Compared with the client's own computation |
|---|---|
| P1 | Acknowledged attempts are saved at their header's arrival time, and refused attempts and rejected services never are. `partial_success` has the exact count. |
| P2 | Every flow has a record, whose `stored_at` is within 2 minutes. |
| P3 | Flows and fingerprints correspond one to one. No later read lacks a record or a member. |
| P4 | Every field of every stored span, in records and the export, and for 300 traces in `/traces`. The guaranteed reach, `further_windows` and `unresolved_links`. |
| P5 | Late spans and late errors, per bucket and service |
| Records | Occurrence, error, trace and span counts, every duration's bin, thresholds, `complete`, `external_parent`, and `may_be_partial` after refusals and rejections |

### Runs on c97015a

The four ran at once, each once. Window, bucket and lookback were 2, 5 and 10 s, and 5, 10 and 20 s with five nodes.

| Run | Offered spans/s | Faults | Spans; traces; late spans, all exact | Last record after close | Violations |
|---|---|---|---|---|---|
| Three nodes | 50,000 | 9 | 6,238,502; 980,143; 113,183 | 34 s | 0 |
| Five nodes | 15,000 | 12 | 2,982,442; 488,598; 71,445 | 42 s | 0 |
| Rolling upgrade from 6669f42 | 10,000 | 12 | 1,750,374; 286,480; 46,579 | 28 s | 0 |
| Hubs, large traces and a retention of 110 s | 2,000 | 17 | 1,200,665; 75,645; 29,497 | 26 s | 0 |

The 50 faults were 9 kills or series of kills, 10 pauses of one or all nodes, 7 empty and 6 old disks, 13 kills of all (3 with one
disk emptied), 3 nodes declared lost and 2 drained. On seven earlier commits, 18 runs with 276 faults had no violation. One of
them, on 5f596d1, had the default window, bucket and lookback, five nodes and 55 faults in 16 minutes. On 6669f42 the client reports
the merged windows of one trace ID. The other runs led to the findings and errors below.

### Findings

| Finding | State |
|---|---|
| An array or map value sent in two parts lost its first part. No known encoder does that. | Fixed in 8a2aafa |
| A link with a padded tag could be missing from its group. | Found independently, and fixed, in a1e456e. The client shows it on 8a2aafa and not on 9ebe1ac. |
| With a memory budget of 128 MiB, hubs and emptied disks, storing falls behind: the last record came after 100 s, and a bucket was first seen sealed after 137 s, which includes the client's polling delay. | [Reproduced and reduced later](extraction.md#a-memory-budget-of-128-mib). In a repetition, one node's heap was at its limit, and it had collected garbage 5,052 times. At 3 GiB, with the same load and 10 emptied disks, the last record came after 7 s. |

Other reports were the client's errors. It took a zero and an empty parent ID for different spans. It expected `external_parent`
when a client and a server span share the orphan's ID, and now accepts either answer. With a retention of 50 s, buckets expired before
it had read them as sealed, so two runs are void. Its shell also ended one node with SIGHUP.

### Known faults of 6669f42, with other inputs

These ran once each, on commits from c5ab0a7 to e0180a4, and found no fault: deprecated and unknown span fields, 40 bad JSON values,
a configuration from a pipe, changed options, late errors, external parents, environments, shared span IDs, traces that the export
backend rejects, abandoned requests, 106,000 late services, 36 concurrent reads, 360 slow uploads, a restore drill, unsupported
directory versions, and two kinds of damage to each of the 15 kinds of file. A damaged `node.json` stops its node until an operator acts.

On file systems of 400 MiB that storing filled, no node exited, and reads, `config set` and a restart of all worked. A larger
file system, a shorter retention and, separately, a larger budget each resumed the work with nothing lost. A shorter retention
did not when the acknowledged spans alone needed more space. When another program left only 8 MiB, the nodes used that within 20 s,
and reads failed. With 25 MiB they kept working.

### Not checked

Power loss and whether an acknowledgement follows its fsync, partitions, slow disks, wrong clocks, TLS, separate machines, sustained
overload, latency, rules with `ignore`, the order in which limits truncate a group, the web page and Helm. The client asserts the deadline
for records, but for sealing only in the last bucket. It was written for this check and is not in the repository.

## Seventh check, on commit b462c8c

Made by another model, which wrote no product code or test. The server of b462c8c is that of 64dffa1.

**No run found lost data, a wrong answer or a missed deadline. Of 5,942 fresh simulation seeds on 64dffa1, two fail on a
timeout of the test's client.** The plan was 10,000 seeds.

### Recorded histories

I wrote a new client with pdata and grpc-go, by the method of the sixth check: each attempt has a unique flow, so every expected
count is exact. It checks P1 to P5, every field of every span in records, the export and a sample of `/traces`, the guaranteed
reach, `unresolved_links`, occurrence and error counts, `partial_success`, arrival times, the sealing deadline, that no read
of a sealed bucket is short, and that `may_be_partial` covers each refusal for overload over gRPC and each rejection.
Requests have permuted and repeated fields, invalid UTF-8, every compression, and gzip of two encoders at every level, with
flushes and several members. Its own load was 2,000 to 5,000 spans/s on one machine. Each run was made once.

| Run | Faults | Spans; traces; late spans, all exact | Last complete record after close | Violations |
|---|---|---|---|---|
| Three nodes | 16 | 1,063,626; 185,464; 25,735 | 5 s | 0 |
| Five nodes, with a limited service | 11 | 1,288,003; 210,278; 21,064 | 18 s | 0 |
| Rolling upgrade from 6669f42, with emptied disks while versions were mixed | 14 | 768,376; 122,974; 13,930 | 7 s | 0 |
| Three nodes on one core, with 25 s floods from `gen` and a limited service | 8 | 422,198; 82,402; 23,946 | 27 s | 0 |

The faults were kills of one, two and all nodes, pauses, emptied and rolled-back disks, kills while an emptied node recovered,
and damaged, truncated or deleted files, including `.rows` files. In the last run, a port conflict delayed the start.

Five runs with 72 faults on c5d2d03 to d901832 showed three errors of the client. It took a span after exactly
`window + lookback` for late. It sent deflate to 6669f42. And it expected a limited service's spans in an attempt that was saved
but not answered. I attribute to that the wrong counts and traces of one run, and one missing late span of another, all while that
service was limited. Those two histories cannot be verified again. Once each attempt also had a unique flow of that service,
three runs had 14 such attempts and no violation.

### Other runs

| Run | Commit | Result |
|---|---|---|
| `gen --verify` at 150,000 spans/s on four 2-core VMs with TLS: one power loss of a node, then one of all | 2adedc1 | 35,993,800 spans and no violation. Buckets were sealed within 37 s. |
| `TestRandomFaults`, 100 faults, seed 21536602 | c5d2d03 | Passed |

Seeds 41001236 and 41007200 have a hub and small limits, so a page has 20 members instead of 16,384. Listing one bucket's 9,822
or 8,401 members takes 19.8 or 15.4 virtual seconds, and `checkExpiry` allows 15 s for the whole response. In an experiment without
that timeout, both passed every check. The test is unchanged, so both still fail.

### Not checked

Automatic service limits, retention, partitions, slow disks and wrong clocks ran only in the simulation. No run covered latency,
the default window, bucket and lookback, membership changes of real processes, the web page or Helm. The client is not in the repository.
