# Deterministic simulation

## The problem

Process-level fault tests cost seconds of real time per fault, cannot drop unsynced writes, and do not replay. The
bugs that matter need two or three faults in a narrow order.

## Options

| Option | Outcome |
|---|---|
| Protocol cores as state machines under one event loop, as the starting design proposed | Not built. Pebble, the HTTP servers and the wiring would stay outside, and several of the bugs below were there. |
| `testing/synctest` | Used for unit tests. It does not fix the order of goroutines, `select` or maps, and its clock stops while a goroutine waits for a mutex, so Pebble cannot be given disk latency. |
| Ordinary goroutines on a patched runtime | Chosen: about twenty checked substitutions through `go build -overlay`. They must be revisited at a Go upgrade. |

Stopping goroutines in the scheduler gives a true SIGKILL and SIGSTOP. Failing a dead process's I/O instead would run
its error handling, and blocking its I/O would leave its timers running.

## What replay needed

- Seeded randomness, one P and no sysmon were not enough: four runs of one seed gave three histories. Two changes,
  made together, fixed that: the main goroutine is no longer locked, which started a second thread at a random moment,
  and pointers in interfaces hash to a constant, because a context cancels its children in map order. Of 12 failing
  seeds replayed on another machine, 11 then had the same hash; the other failed in the same way, and its log held
  stack addresses, which have since been removed.
- The constant hash makes a map of about 900 such keys split for ever. Large clusters do without it, and small ones
  run under a memory limit.
- The random state is derived from the seed and the virtual time at every instant, so a garbage collection or a print
  statement does not change later instants.
- gRPC's client busy-loops between a failed write and the failed read (1 seed in 1,200 hung). Yielding after 2^20
  allocations in one instant was not enough, because the simulated reset reached the reader later in virtual time. Two
  such runs, allocating without a collection, coincided with a 125 GB machine running out of memory. Reads and writes
  now fail together, as in TCP.

A seed costs 2.2 to 3 CPU-seconds, above the goal of 2. Stack growth was 15% of that until stacks started at 16 KiB;
the rest of the profile is flat.

## Exact counts

At first, clients sent requests to dead machines. Their outcomes were unknown, and one run expected "182 to 2,082"
traces. Clients now skip servers that cannot read, and in half of the seeds any server with a fault. In 212 of 593
passing seeds no trace was ambiguous; the others bound only the flows of the affected traces by ranges.

## Bugs found

| Bug | Effect | Fix |
|---|---|---|
| `status` said `ok` while copies were being restored | Replacing a second disk lost acknowledged spans | `degraded` until every stream and group has its copies |
| A lost unacknowledged block discarded its whole epoch | Acknowledged blocks that one disk still had would go with it | Truncate to the surviving prefix |
| A trace won a claim with an unacknowledged block whose only copy was then destroyed | A flow of 26 acknowledged traces had no representative | The materializer searches for the flow's next intact trace. Syncing on the writer before sending would also have narrowed this, at one more fsync of latency per request; not built |
| A trace with a lost request counted as lost although a retry had repeated all of its spans | A once-only flow had no representative | Compare the surviving span count |
| A group's first page of members was taken for all of them | Members stored twice (only with small limits) | Compare with the member count |
| Survivors restarted before a lost replica had left its group | A group without a leader for ever | Voters resume the forced reconfiguration |
| That recovery matched replicas by a store ID that added replicas lack and replaced ones inherit | The same | Match by node |
| It also skipped a group that had already gained a fourth voter, or lost an undesired one | The same | Probe in both cases |
| `declare-lost` trusted a stale list of metadata voters | The command never completed | Always probe that group |
| Pebble raises no corruption event for blob files | A leader failed the same read for ever | A corrupt read fails the store |
| A flipped bit in Pebble's `OPTIONS` file | The node never started again | Delete those files before opening |
| A full disk while Pebble opens | The node hung for ever | Stop waiting after a fatal error |
| A shard leader cut off only from the metadata leader | The whole cluster refused spans | Voters take leadership from a node that is down |
| A leader with one-second syncs | The same | A leader whose disk is behind its quorum transfers leadership; 48 of 48 seeds with a 44 s slow disk then passed |
| A standby stream used a connection from before its follower's reboot | Errors on working nodes | Probe on the append connection |
| Temporary files after a disk error | Leaked until the next start | Retry their removal |

## Corrections to the checks

The author judged these failures to be the test's. The [independent check](#independent-check) reversed some of that.

- Pebble panics, in its own goroutines or through a double unlock, on some disk errors. That is a crash of a node with
  a failed disk, so it ends the simulated process and not the run. Any other panic still fails the run.
- A reported loss is allowed once a disk has lost data among concurrent faults: the cluster cannot know that the lost
  block was unacknowledged. In a bucket so marked, the verifier no longer requires the traces that had an
  unacknowledged request. It still requires every other trace.
- Flipped bits that are found during another machine's fault are a second fault, so the 1 s bound does not apply then.
- The verifier returned to a dead node in every sequence of reads, and judged sealing from a listing that a slow poll
  had made minutes old. I first blamed the second on two wrong clocks at once, wrongly. The limit of one wrong clock at
  a time stays, because the specification promises no more.

## Runs

About 15,000 seeds ran on successive commits while these bugs were fixed. One failure has no established cause: an
OTLP/HTTP request to a working node got a connection reset, about 10 s after a fault had made the client open extra
connections. The server closing an unused connection at its 10 s handshake timeout would explain it.

## Independent check

Made by a model that wrote neither the server nor the simulation. Its own fixes and stricter checks had a
[second review](#second-review).

### Verdicts on the relaxed checks

| Relaxation | Verdict |
|---|---|
| A trace with an unacknowledged request is not required in a bucket marked `may_have_lost_spans` | **The test was right; restored.** The trace's acknowledged spans still had copies, so P1, P2 and P4 apply. The system is fixed below. |
| A loss may be reported after a disk loss among concurrent faults | **Accepted, and narrowed.** The cluster cannot know that a vanished block was unacknowledged, and the specification allows the warning. It now excuses nothing in the verifier, and only an unread tail of a sealed stream may shrink. |
| A Pebble panic after a disk fault is a crash | **Accepted.** One machine may fail in any way. The panic must start in Pebble, on a node with a disk fault, and every data check still applies. |
| One wrong clock at a time | **The test was right; restored.** The specification promises no wrong answer with several failures, and the failure blamed on the clocks had another cause. |
| Flipped bits are a permanent fault for the 1 s bound | **Accepted in principle, but too wide.** They now count until 5 s after the last damaged file is gone. The durability check also counted a damaged disk as a copy without reading it, and now reads it. |

The larger bucket in `TestIncompleteReadsFailInsteadOfEndingEarly` is accepted too. A read that completes before the nodes
die is correct, so the test's premise was wrong, and its assertions are unchanged. Reading the five fixes in
[independent-check.md](independent-check.md) found no defect.

Once nodes compressed some requests before logging them, the durability check no longer found their bytes (seeds 800122
and 800311). It now also looks for the request's exact Snappy encoding.

### Reading a request that only one disk has

A follower seals at what it has synced, which can include a request that the writer never synced. With the restored
check and only the fault "lost single copy", 3 of 131 seeds violated P1.

| Option | Outcome |
|---|---|
| Sync on the writer before sending | One more fsync of latency for every request, and the writer's copy can then be the only one. Not built. |
| Store the surviving spans | They are another flow, in another shard, and possibly another window, after counts were committed. Not built. |
| Wait for the normal re-replication | It starts after 20 s, when the cluster is about to refuse. Not built. |
| Copy only the unpublished epochs at once, and read them afterwards | Chosen: 200 of 200 such seeds pass. A failover waits for one copy of those epochs and one metadata commit. That delay was not measured on real machines. |

### Other bugs

Each has a regression test.

| Bug | Effect | Found by |
|---|---|---|
| The applied index reached the disk before the membership that it covered | After a crash, a leader counted the previous voters for ever | Seed 300100 |
| Validation and `declare-lost` trusted the membership of rolled-back replicas | A second group answered reads, or replaced the current one; see [raft-rejoining.md](raft-rejoining.md) | Reading |
| A re-added node's replica inherits the store ID of the lost one | It counted as lost, so a group could be forced without its entries | Reading |
| A voter had left a group and was desired again | Loss recovery never started | Seed 400331 |
| A rolled-back node's seeds and recorded peers had all been removed | It never rejoined. Requiring the desired nodes' answers probably widened this | A run of only membership faults |
| `config name-rule` wrote back the list that it had read | Concurrent commands lost confirmed rules | Reported; reproduced |
| OTLP/HTTP closed a connection that was unused for 10 s | A pooled connection could be reset at its first request. This fits the unexplained failure above, whose seed was not recorded | Reported; reproduced |

## Second review

By a model that wrote none of the nine fixes above: the stream tail, the seven other bugs and the Snappy lookup.

| Change | Finding |
|---|---|
| Stream tail | Correct. A confirmation follows an fsync (`MeasureLog` syncs, and a file's directory entry precedes its first block), is withdrawn when its node restarts or is lost, and must come from two nodes. Both the reader and the holder refuse a tail. |
| Membership behind the applied index | Correct. The entry is still in the log, because truncation writes the record in the same batch. |
| Waiting for the desired nodes | Correct for shards, **incomplete for the metadata group**, which had no current list of them. [Fixed](raft-rejoining.md#a-second-metadata-group). |
| Re-added nodes; a voter that is desired again | Correct. Both rely on forcing only after every listed node has answered. |
| Finding a cluster that has moved | **Incomplete**: it required a stored record, so an emptied node ignored the call (seed 1000538). Fixed. |
| Name rules | Correct, also for the first rule: an empty list is sent as `[]`, not omitted. |
| Unused HTTP connections | Correct. The cost, 5 minutes for slow request headers, is documented and bounded by the connection limit. |
| Changes to the checks | None is less strict. Four remove or narrow an exemption, and one restores a fault. The Snappy lookup still requires the whole request in synced files of two machines. |

Two older allowances remain. A node with flipped bits, or one that is being removed, may exit with any error. With
concurrent faults, the limit on sealing is judged by the first poll that starts after it, which a slow poll delays.

## 10,200 seeds on one commit

Seeds 1000000 to 1010199 at `0b9c735`: 10,195 passed. None of the five failures was lost data or a wrong answer.

| Seed | Failure | Cause |
|---|---|---|
| 1000929 | A shard has no leader after the faults have ended. | Both voters waited for an entry that only a learner held. They now [copy it](raft-rejoining.md#catching-up-without-a-leader). |
| 1007452 | The verifier gave up 2 minutes after the last bucket, on a read from a removed node. | The verifier's. The node was destroyed and answered nothing, and the buckets were sealed 25 s before the limit. But the last poll read 52 buckets, and every 44th request at the latest went to that node. A request that fails with a socket error now goes to the next node; every read must still succeed. |
| 1000538 | An emptied node never rejoins. | Both of its other seeds had been removed. It now follows the leader's call. |
| 1002497, 1007419 | A working node refuses requests. | In a three-node cluster, one follower failed 0.3 s after the other had recovered from a slow disk, before the writer had a new standby. `status` was already `ok`. |

## Biased runs

After those fixes, about 6,800 ordinary and 10,000 biased seeds ran on successive commits. The biased builds were temporary:
one family of faults (restarts, membership, disks or network) or one fault at a time, at a third of the interval, with
half the load. Three ordinary and six biased seeds failed, for four causes. Each has a regression test.

| Bug | Effect | Seeds |
|---|---|---|
| Pebble starts its count of local blob bytes at zero when it opens a store | After a restart the disk budget omitted those files. Once one was deleted, usage could be negative, and the node refused every request | 1 biased |
| A restarted metadata replica waited for a newer record whose holder had since been emptied. I had just introduced this | No metadata leader for ever | 2260351; probably 2 biased, with the same order of faults, not replayed |
| The Raft records came from the read-only check, and a bit flip then shortened the second replay of the write-ahead log | A commit index beyond the log, and a panic | 1 biased |
| A backlogged representative that opened after the link cursor lost its older links; introduced with the nearest-window rule, see [link-groups.md](link-groups.md) | P4 violated | 2460259, 2490530 and 2 biased; all pass with the fix |

Two attempts gave nothing. A seed's profile is still flat, with page faults the largest part at 13%, so seeds are no cheaper.
In the slowest corner of the scenarios (small limits, most links, slowest network and disks; about 1 seed in 500), 40
seeds passed with sealing delays of up to 102 s, faults included. Link work took 35 to 90 s in the four that I traced.
Counting a trace's links once per plan, to need fewer commits, did not shorten that.

## 10,000 seeds at `fa56768`

Seeds 3000000 to 3009999: 9,998 passed. Both failures pass on replay with their fixes.

| Seed | Failure | Cause and fix |
|---|---|---|
| 3005311 | A sealed stream lost an unacknowledged block after its tail had been replicated. | A killed writer left the block unsynced. A read then derived its index, which repair took as proof of a durable log, so the tail's other copy was dropped. A power loss and one emptied disk followed. Deriving an index now syncs its log. The second review had missed this path around `MeasureLog`. |
| 3001619 | The cluster refused requests while one machine was cut off from two of four others. | The suspended shard leader could not reach its only preferred successor. It now hands over to the next. |

The second was one of a class. A biased run had one partial partition of 36 s in every seed:

| Change | Seeds with a refusal |
|---|---|
| Handing over to the next node, alone | 12 of 300. In six, a peer of the cut-off machine was suspended in its place. In six, the machine led the metadata group and marked its peers down. |
| Members also report whom they reach, while decisions are behind | 2 of 1,000. In both, the machine led the metadata group, and its work had moved after 17 s, too late for the lag limit of 20 s. |
| Relaying calls through a third node | [Built later](partial-partitions.md), in place of the reports. |

At `5b86a29`, which has these fixes, 10,020 seeds passed and none failed: 5,488 from 4000000 on, 3,599 from 4100000 and
933 from 4200000. Each run was stopped from outside, so the seeds then in progress have no result.

## Seeds from `65db3e0` on

| Commit | First seeds | Passed | Failed |
|---|---|---|---|
| `65db3e0` | 8000000, 8005000 | 1,996 | |
| `d5a8140` | 9000000 | 1,999 | 9000413 |
| `ed6b861` | 9100000 | 5,769 | 9104823 |
| `bba7d6e` | 9200000 | 5,034 | 9202582 |

All but the second run were stopped from outside, so the seeds then in progress have no result.

| Seed | Failure | Cause and fix |
|---|---|---|
| 9000413 | The simulator reached its memory limit. | Garbage, mostly the verifier's, with a live heap of 120 MB. The unchanged run passed with a higher limit. The limit stays, and collections are more frequent. |
| 9104823 | A working node refused a request after two hung disks, one after the other. | Both nodes had refused within 10 s, which counted as an overloaded majority, and the failover's backlog then started bursts. The majority must now still refuse at the end of the first period. |
| 9202582 | A sealed stream lost its last block after a third node had synced that tail. | The writer crashed without the block, and the follower returned with an empty disk. The third node had the log but no index. The epoch was already below the body watermark, so repair asked only for the index, every holder answered that it lacked it, and the extent was declared lost. The gap lasted until the next release pass, which derives the index. A holder now derives a requested index from its log. My first guess, that the third node had stopped being a holder, was wrong. |

At `bba7d6e`, 200 random faults on real processes (`-fault-seed 21877`) gave no violation.

## Seeds from `59a93e5` on

| Commit | First seeds | Passed | Failed |
|---|---|---|---|
| `59a93e5`, changed to draw mostly concurrent faults that lose data | 10000000 | 2,114 | |
| Six states of the code from `f99f995` to `fd82f91` | 10100000 to 10600000 | 4,929 | |
| `9bb6e4f` | 10700000 | 3,270 | |
| `387308f` | 10800000 | 6,144 | 10804096 |
| `d783a10` | 10900000 | 4,556 | 10904029 |
| `380a860` | 11000000 | 10,094 | |

Both failures were in opening the Raft store, which had not changed in these commits. Each has a test that fails without its fix.

| Seed | Failure | Cause and fix |
|---|---|---|
| 10804096 | A shard lacked records, and others had a count of 0. | A bit flip hit the second record of a new MANIFEST. The first lists the tables, but only the second has their last sequence number. Pebble opened with all keys invisible, which looks like an empty disk and passes the check of continuity. As the sequence number grew, old deletions became visible and hid rows of an installed snapshot. A table that is newer than the store now means corruption. I first suspected a lost snapshot chunk, and the new filter of folded counts. |
| 10904029 | The metadata went back after only one emptied disk. | A power loss during `pebble.Open` kept the marker file but not the MANIFEST that it names, because Pebble syncs their directory only after creating both. That quarantined a second replica. The directory is now synced between the two. |

About one seed in 5,000 to 10,000 still found a new defect, so a clean run of 10,000 does not show that none remains.

Runs of 200 random faults on real processes:

| Commit | `-fault-seed` | Result |
|---|---|---|
| `9bb6e4f` | 6575 | **Two of eight clusters did not recover within the test's timeout.** By my mistake, simulators on the same cores left each node about 4% of a core. The other six went on at once when I stopped the simulators, and I then ended the run. |
| `387308f` | 6575 | No violation, with the simulators at a lower priority |
| `d783a10` | 8140 | No violation |
| `380a860` | 28524 | No violation |

## One build for all planted bugs

The stage took 700 to 890 s. Each of twelve planted bugs had two builds, each other test linked its own two, and most tests ran in series, some on one core. A seed's profile is flat, with 20% for
garbage collection, so seeds are no cheaper. All bugs are now in the same three builds, behind a condition, and all tests take turns on the cores.

With 34 further seeds and eight further bugs, the stage took 228 s on 14 cores of another machine, from an empty build cache, in one run. That is 2,770 CPU-seconds, so the cores are busy 87% of the time.

## Agents

`-faults agents` is a schedule of its own, so the earlier seeds keep their workloads. Of seeds 1 to 300 at `8418ceaa`, 297 passed.

| Finding | Cause |
|---|---|
| A span counted once more than the verifier allowed | The verifier's model. After a power loss, an agent replays files whose deletion was not synced, as documented. With spools and faults, a request may now be replayed five times. |
| An acknowledged request was on no disk | The check's. An agent without a topology sends Snappy, which the node logs as it is. |
| Seeds 146, 168 and 190: a keep rule kept less than its limit with one fault at a time | Open. The shard was 30 s behind with kept traces, which docs/keeping.md permits and the verifier does not. All have small limits and a hub. Seed 344 of the mixed schedule fails alike, without agents, pins or a hub. |

A planted bug that omits the deadline of an attempt was not caught in 200 seeds, and is not in the list. Probably a node that wakes sees the cancellation first.

## Coverage of the later features

| Feature | Schedule |
|---|---|
| Traffic counters | `mixed`, `agents` and `archive` |
| Keep rules | A third of the seeds of those |
| Pins, recovery, spools, masking in the agent | `agents` |
| The archive, and links into it | `archive` |
| Masking in the nodes, erasure, search | `personal-data` |

`personal-data` has a load of its own, because the verifier requires unchanged spans. Seeds 1 to 300 passed. Three temporary bugs were each caught by seeds 1, 3 and 5: no masking, an erasure that selects
nothing, and a rewrite that skips its traces. Its search of the disks finds no value that compression has changed, and its reads follow the faults, so it does not check the 60 s.

## Seeds from 61000001 on

The seeds take turns among `mixed`, `agents` and `archive`: seed `n` has the schedule with the index `n / 2 % 3`. One costs about 5 CPU-seconds, and its profile is still flat.
Huge pages saved about a tenth, in six pairs of runs on a busy machine.

| Seeds | Failure | Cause and fix |
|---|---|---|
| 61000150, 61000624, 61001008 | A group never got its archived targets. | The store never answered one read, which had no timeout, so the shard followed no further link. A read now ends after a minute. |
| 61000252, 61000714 | The same, for large groups under small limits. | The check's. It waited 2 minutes, as for sealing, but the promise is 10. The seeds end after 256 and 237 s. |

All five pass on replay with these changes.

Seed 61005048 then failed: a node exited as a member of another cluster. Its `location` had format version 3, whose checksum is optional, and four flipped bits.
With version 4 in that file, the seed passes with the same flips.

| Commit | Passed | Failed |
|---|---|---|
| `3524faba` | 1,146 | The five above |
| `3844defb`, with their changes | 1,373 | |
| `c7935b38` | 714 | |
| `8b46235b` | 978 | |
| `eff71636` | 2,640 | 61005048, and the four below |

| Seeds | Failure | Cause and fix |
|---|---|---|
| 61006224, 61006610 | A node panicked while it stopped after a disk error. | A goroutine outside the consensus service queued work while the service waited for its workers. `workqueue.Workers` starts none once they have ended. |
| 61006300 | Pebble panicked in `reportCorruption`. | Its rewrite of a blob file passes no file to that function. [Fixed later](bugs/damaged-blob-files.md). |
| 61006730 | With one of three disks hung, a request through an agent took 2.65 s, against a limit of 1.5 s. | **Open**, not diagnosed, and without a test. |

On `b3130f5a`, which has both fixes, 3,624 further seeds passed and 61009027 failed its check of availability: a node stopped 41 s after its files had been damaged, when the check counted it as working.
A node is meant to stop when it finds damage in its Raft store, so the check was [wrong](bugs/damaged-blob-files.md#the-simulation-counted-that-stop-as-an-outage).
