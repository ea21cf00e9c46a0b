# Replaying spools in step

**Problem.** After an outage each agent sent its backlog as fast as it could. A busy host then sent its part of a trace long after a quiet one, and that part counted as late.

| Option | Why not |
|---|---|
| Newest first, which needs only the outage's end | A link's target would arrive after its source. |
| At a fixed multiple of 5 minutes after the receipt, with no help from the cluster | An hour's outage would multiply the load by 12, and a short one wait 5 minutes. |
| Nodes take the longest outage that agents report | One host that was cut off for a day would delay all. |
| **The gap between two versions of the metadata** | Chosen. The state already has it, for retention. |

An agent converts a file's age to cluster time, so the hosts' clocks need not agree. The replay runs at half speed: at full speed a cluster at 55% would be overloaded, and
at a quarter a trace that spans 5 s of batches would span 20 s of its 30 s window.

Traces at both ends of the outage are still torn. An outage in which the metadata group keeps working has no schedule.

These runs are in virtual time, with a stop of 3 minutes and spans that wait up to 2 s on their hosts. One host has every root.

| Whole traces | With the schedule | Without |
|---|---|---|
| 6 agents | 98.8% | 99.5% |
| 6 agents; 250 ms of delay on the busiest | 98.6% | 37% |
| 200 agents | 99.0% | Not run |
| 200 agents; the same delay; 8 files of a service at a time | **6%** | 4% |
| The same with 128 | 98.9% | Not run |

That host had to replay 55 files a second. Eight at a time gave about 30, so it fell behind the schedule. The replay's 16 MiB now bound it in practice:
at 250 ms, it keeps up with a service that sent 1,000 small requests a second on one host.

On processes, [`spool-replay.py`](experiments/spool-replay.py) killed three nodes for 3 minutes under 200 agents, whose hosts sent batches every 5 s. Their spools had 1 kB to 3.2 MB, with a
median of 26 kB. 87,971 of the outage's 90,000 traces arrived whole (97.7%), and no export failed. That is one run, on a busy machine.

Half speed tore every trace that spanned over half a window, so [three passes by trace ID](bugs/spool-replay-tears-traces.md) have replaced it.
