# Kept groups delayed the groups of flows

**Found by** an independent test: 900 traces a second in chains of 900 links, all kept by a rule with a limit of 1,000.

**Symptom.** Representatives stayed on time, but their linked traces came minutes late, and so did sealing.

**Cause.** The link worker activated all waiting kept traces together with the representatives, and its cursor waited for their groups. A rule's limit counts traces, but a trace can cost 1,000 members.

**Fix.** Kept traces wait behind the cursor and the flows, as incomplete shapes do, and a traversal takes one task of them. `TestGroupsOfFlowsPrecedeWaitingKeptGroups` fails without that.

Both versions ran for 230 s on the same four cores of a busy machine:

| | Before | After |
|---|---|---|
| Representative stored after | 5.6 s | 5.5 s |
| Its linked trace stored after | 85 to 163 s, and 37 of 42 not by the end | 14 to 112 s, and 9 of 41 not by the end |
| Second bucket sealed after | 203 s | 191 s |

With the default limit of 100, both sealed within 8 s.

**Sealing still waited.** Matches were shed only once the backlog was a minute old, and that minute could hold any amount of work. A shorter time would shed matches during a failover.
The decision was made too early: when a report is applied, the cost of a group is unknown. Matches now wait in a queue of their own. The leader admits one, waits for its group, and sizes the next batch
from the time that took. What remains after 30 s counts as over the limit. The time is the leader's own, so a backlog after a failover sheds nothing that is cheap.
The price is that a match is stored only after the link cursor has passed it, up to four report intervals later. Pins do not wait.
`TestSlowKeptGroupsDelayNoSealBeyondItsDeadline` was the expected failure.

With the chains above, for 170 s on shared busy cores, the oldest unsealed bucket was at most 59 s late, against 139 s and rising. It kept 23,063 traces instead of 75,240.

**Cheap matches were rejected.** About 1 in 100 simulation seeds lost a few matches that needed 0.3 s, 80 s before their deadline. The 30 s had passed while the link worker followed the groups of flows,
which go first. The default settings can have such a period at the start of each bucket. A round now counts only the time of its own traces and groups. Other time counts from a minute after the bucket's end.
A deadline that depends only on the bucket was rejected: under a lasting excess of matches, it would hold the logs for a whole bucket. `TestMatchesThatWaitForTheGroupOfAFlowAreKept` fails without either part.
On three processes with default settings and one shared core, a group of 100,000 traces in 40 flows made the old code reject 267 of 1,800 unlinked matches, over eight minutes before their deadline. The new code kept all.

**Left.** An admitted trace's group cannot be given up. Where two consumer groups connected all traffic, each group grew towards 100,000 members, and 185 kept ones
and those of 20 flows a bucket delayed sealing by over 150 s on two busy cores. That is the known issue "Many links".
