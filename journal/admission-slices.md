# Admission in slices

The node's controller has since been replaced by [a queue](admission-queue.md).

## Problem
[Turns](overload.md#turns) kept the number of torn shapes low, which mattered while a record cost 130 to 210 µs. But a client
was refused for minutes, longer than any SDK retries, and few flows were stored whole. Lag acted through a background share
that doubled every 5 s, and through a refusal of everything from 35 s down to 15 s, which oscillated.

## Method
The simulation now runs the `Gate`, and `-faults overload` gives each of three nodes one core that is about 200 times slower
than a real one. Scanning a span takes 450 µs, assembling it 175 µs, storing a trace 10 ms and refusing a request 0.5 ms. A
request has 32 spans. **These costs are assumptions, so the figures compare designs and do not predict a cluster.**

A verified load of 70% of capacity has 40 flows in 1-minute buckets. For 3 minutes a second load with other flows raises
the total to 300%. Each host has one connection and its own queue. It tries once, or every second for 10 s (*SDK*), or with a
backoff from 5 to 30 s for a minute (*Collector*). Each cell is one seed, for those three kinds of clients.

## Which requests to refuse
| Design | Acknowledged, % of capacity | Flows whole in the worst bucket, % | Shapes | Steady spans lost, % | Longest refusal of a connection, s |
|---|---|---|---|---|---|
| Turns | 91; 80; 86 | 53; 40; 30 | 2,000; 2,300; 2,700 | 73; 74; 71 | 179; 182; 227 |
| Random: the same queue, open whenever it has room | 82; 77; 77 | 98; 93; 88 | 8,600; 7,400; 7,500 | 73; 77; 79 | 7; 8; 14 |
| **Slices** | 83; 77; 77 | 100; 98; 85 | 7,700; 7,000; 7,400 | 72; 76; 76 | 4; 9; 17 |
| Slices, other seeds | 83; 77; 77 | 100; 95; 80 | 7,700; 7,000; 7,300 | 72; 77; 78 | 4; 10; 26 |

At three times capacity every design loses about three quarters. They differ in who loses: under turns, some exporters
lose everything for minutes. Turns acknowledge 3 to 9 points more, because they store a third of the shapes.

Slices gain less over a random choice than I had expected. They gain nothing for the Collector, whose backoff scatters a
trace's requests over many slices. With 200 flows, so that each has a fifth of the traces, and clients that try once, an
earlier version of slices kept 80 to 98% whole, random ranks in the old controller 62%, and turns 20%. Slices cost one
comparison more than the random choice, so they stay.

**Retrying clients miss the targets of 80% acknowledged and 95% whole in this model.** Refusals and torn shapes each take
13% of the time, and no core is idle.

The losing designs are [a patch](experiments/admission-in-turns.patch) that restores turns, and, for the random choice,
`fill < 1` in place of `fill < refillLevel`.

## The node's queue
These runs had 200 flows, except for the last two rows.

| Change | Effect |
|---|---|
| The mean rate of answers instead of the peak once overloaded, and dropping abandoned requests before their scan | Collector: from 55% to 65%, and the worst 10 s from 15% to 48%. With the peak, waits exceeded its timeout of 5 s. |
| No read pause, with SDK clients that keep 30 requests each in flight | From 67% to 19%: refusals alone took the cores. With 9 requests each, from 77% to 71%. |
| Pausing only after 12 refusals in a row | Clients that try once are no longer paused. Their longest attempt was 9 s with the pause and 3.4 s without. |
| Counting admitted requests before their bodies arrive | Collector: from 68% to 77%. The headers that had waited in a pause were all admitted at once. |

## Background share
| Share of assembly and storing | Highest lag, s | Last refusal after the flood, s |
|---|---|---|
| 10% | 57; 54; 54 | 103; 110; 88 |
| **33%** | 10; 22; 17 | 0; 1; 23 |
| 50% | 11; 14; 15 | 0; 1; 20 |

A third leaves requests more time after a failure than a half does, which was not measured. In the model that one constant
could replace the controller. On [real machines](#real-machines) it could not.

Maintenance keeps its former tenth. With the third, [a pause of one node](checkpoints.md) made two healthy ones refuse 633
requests while copies were restored. That cause is an inference, and the run was not repeated.

## Pacing
Sharing the core already slows admission when decisions need CPU time. With storing six times as costly, pacing changed
nothing: 70% was acknowledged with and without it, and **refusals had not ended 140 s after the flood**, because the backlog of
torn shapes kept tearing more. Turns recovered in 4 s there, with 55% of the flows whole. So slices depend on cheap storing.

Pacing is for a limit other than the receivers' cores. With assembly taking time but no core, the worst 10 s had 36% of
capacity with pacing and 0% without it, in an outage of two minutes. Both runs missed the deadline, the paced one only for a
bucket's sealing. Both also moved partitions off a node whose catch-up step took over 10 s, which real cores do 200 times faster.

| Option, in the fluid model of `pacing_test.go` | Result |
|---|---|
| A rate that falls from the rate of finishing at a predicted lag of 35 s to zero at 60 s | An error of 7% in that rate changed admission by 45%. Raising the prediction to the current lag made it overshoot. |
| **Twice the rate of finishing, less the owed spans divided by their target age** | Within 10% of the pipeline's rate, and 20% below it after a change of leader |

With costly storing, the leader also moved partitions between overloaded nodes, and everything was refused for 33 s. It
now moves no work while half of the nodes are overloaded.

## Real processes
Three nodes shared one core of a machine with a load average of 48, so their capacity is unknown. They were offered 900,000
gzip spans/s for 70 s, with retries for 8 s, a 10 s window and 30 s buckets, and acknowledged 328,000. Sampled seconds ranged
from 58,000 to 493,000. The run was verified without a violation, no service was limited, and the slowest attempt took 7.1 s.

## Real machines
Three clusters of three one-core virtual machines ran side by side, without TLS, with 2-minute buckets and a 20 s lookback. A
closed loop of gzip requests reached 590,000 spans/s. A load of 410,000 with 4,000 flows was joined by 1,360,000 with 4,000
others. The machines' network tunnels run on the same core, so a refusal costs more than in the model. Each row is one run.

| Design | Clients | Acknowledged, of capacity | Worst 10 s | Refusals after the flood |
|---|---|---|---|---|
| Slices, constant share, flood of 300 s | SDK; Collector; shared queue | Everything was refused for minutes | 0% | For 2 minutes or more |
| **Slices, 75% while behind**, flood of 240 s | SDK | 60% | 44% | For 70 s |
| **The same** | Collector | 48% | 0%, for 47 s | Still after 120 s, at times of everything |
| Turns, on the same store and log | SDK | 72% | 49% | For 40 s, and again at 70 s |

In the first row, a compiler that I started on one node of each cluster took its core for four minutes. The collapse had begun
before that. **No design meets the targets of 80%, 50% and 30 s, and the model was too kind.** Slices stored about 80,000
shapes a bucket and turns 35,000 to 48,000. In profiles of the first row, extraction took 21 to 34% of a process that was behind
in storing, and refusing up to 43%. Pacing did not prevent the Collector's outage. My guess is that its rate of finishing comes
from spans that were cheaper to store than the owed ones.

The steady loads of the last three rows were verified without a violation. Complete flows were stored within 60 s of their
bucket's close, and incomplete shapes delayed sealing by up to 201 s.

Slices stay, because turns refuse a client for minutes and kept a third to a half of the flows whole in the model. Neither was
measured here. The next steps are to count owed records instead of spans, and to make extraction for torn shapes cheaper.

Retries during a refusal of everything had no read pause in the first row, and rose from 5,700 to 10,900 a second. They now have it.

## Constants
Named numeric constants, at 6669f42 and now:

| Admission | Priority | Refusal and pacing | Stall detection | Runtime settings | Total |
|---|---|---|---|---|---|
| 25; 9 | 17; 14 | 6; 7 | 8; 6 | 26; 14 | 82; 50 |

That is not half. [wake-ups.md](wake-ups.md#which-runtime-settings-still-pay) has the measurements of the runtime
settings. [Service limits](service-limits.md) add 37 constants, most of them bounds on memory.
