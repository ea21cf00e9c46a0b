# The replay tore slow traces, and waited for the age of a backup

**Slow traces.** A model tester sent the two spans of each trace 20 s apart during an outage, with a window of 30 s. None of ten was whole. The replay at half speed doubled every distance.

No single order of all requests can fix that: the replay must take twice the outage to add only half of its load, and any pause tears the traces that span it. So the replay now
makes passes, each over the whole outage for a share of the trace IDs.

| Passes and speed | Added load | Time that a trace leaves unused in its window |
|---|---|---|
| One, at full speed | 100%, which overloads a cluster at 55% | None |
| Two, at full speed | 50% | None, so a retry after 1 s tears a slow trace |
| **Three, at 1.5 times** | 50% | A third |

A file is rewritten without the delivered spans after each pass, so a restart repeats nothing, and the spool's format stays the same. The passes follow from the existing `Replay`, so they work with released nodes.

**Marks.** The traces at both ends of an outage must be torn, since a part of them is live. Their other parts arrived in unmarked records. An agent now labels those requests, and any that is behind
the schedule, and the node records a refusal. It ignores the label outside of a replay, so no client can mark a healthy cluster.

**Priority.** A request that is scheduled or over a window old never waits for admission: the node postpones it. That starts no backoff in the agent, and sends no new request to the spool. A replay is also sent as a frame now, which costs a node less.

**After a restore,** a model tester saw a replay wait 165 s for an outage of 9 s, because the gap in the metadata begins at the backup. No restored node can know when its predecessor stopped, but the agents do. The first version took an idle agent's last probe for that time, so the script failed in a later run; the end of its connection now counts too.
Each reports its last acknowledgement, and the nodes take the latest. The earliest, or the oldest spooled file, would let one host that was cut off delay all. If every agent has restarted since, the old delay remains.

**An election during a replay** ended the schedule, since that came from the latest gap. It now comes from the latest one that exceeds a window.

**Still open: an outage in which the metadata keeps working.** It has no schedule. With all agents cut off for 3 minutes and the busiest on a slow link, 166 of 571 traces were whole; without that
link, 567. These designs were considered, and none was built:

| Source of the schedule | Why not |
|---|---|
| Each agent's own view of the outage | A quiet host knows its start only to minutes, and the error is doubled. One host that was cut off would wait for twice its outage, to no use. |
| A time in which no node accepted spans | An idle cluster looks the same, and its false schedule would displace a real one or delay a lone agent. |
| The recorded refusals | They include partial ones, where a replay at once still reaches the traces' windows. |
| Mark every late replay | One host could then mark all records, for as long as it stays behind. |

**Still open: a host that is absent during the replay.** A model tester stopped one of two agents for 30 s in the first pass, with a window of 10 s. 38 records lacked a span, and none was marked.
The node learns of the lag from the late request, and the torn windows have closed by then. `TestTracesThatARestartingAgentTearsInAReplayAreMarked` shows it. These designs were considered, and none was built:

| Design | Why not |
|---|---|
| Record the refusal from the request's due time | Refusals before the frontier are final (`GetFinalRefusalsEnd`), so the leader cuts off exactly the part that is needed. |
| Mark every record during a replay | It marks all live traffic for twice the outage, although usually no trace is torn. |
| Agents register their backlog, and silence counts as a refusal | It needs leases for agents in the metadata, and still misses a host that boots late. It is the likeliest fix. |

**Costs.**
- Up to three calls and two synced rewrites for each file, instead of one call.
- Linked traces in different passes arrive up to four thirds of the outage apart, so from about 4 minutes on, the default `lookback` leaves some links unresolved. Half speed only doubled their distance, so this is a new known issue.
  An agent cannot keep them together, because a trace's other hosts do not see its links. Shorter passes would bound the distance, and tear the traces at the end of each.
- Agents of b00fde79 keep their one pass, so during the upgrade of a fleet the two kinds are not in step.
- A stop of 4 minutes under two simulated agents left 251 of 270 traces whole that each took nine tenths of a window. All others were marked, and 105 records were not.

**Tests.** `TestReplayKeepsSlowTracesWholeAndMarksThoseThatItTears`, `TestReplayAfterARestoreTakesTwiceTheOutage`, `TestReplayIsPostponedInsteadOfWaitingAndMarksNothingWithoutAnOutage`, and the seeded
`TestReplayKeepsEachTraceInItsWindowOrCallsItTorn` and `TestReplayAddsHalfOfTheLoadThroughout`.
