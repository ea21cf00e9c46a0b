# Documents that contradicted each other

A review of the second release's promises found 17 contradictions.

| | Subject | Outcome |
|---|---|---|
| 1 | Whether an abandoned request is saved | It is not, unless its append has begun. No node can undo an append that its follower may have synced. |
| 2 | `DEADLINE_EXCEEDED` for a slow upload | The code changed: that status means only that the request may be saved. |
| 3 | Links and the sealing deadline | The deadline holds as the promise. Long chains of links can miss it, which is a known issue. |
| 4 | One trace can make the whole cluster refuse | A limit of its service must come first. The floods that evade the limits are a known issue. |
| 5 | The size of a trace | The README now names the bound on spans. |
| 6 | The meaning of `may_be_partial` | One definition, which covers failures too: [unmarked-torn-traces.md](unmarked-torn-traces.md). |
| 7 | Span content in metrics | The promise to name a limited service needs its `service.name`, so that is the stated exception. |
| 8 | The alert for limited services | A second alert names those with a fixed limit. |
| 9 | Overload lasts 11 or 12 s | It lasts 11 s, and reaches `status` with the next heartbeat. |
| 10 | The memory of templates | Both figures were right: the dictionary has half of the sixteenth. |
| 11 | Lists are never `null` | The bounds of a percentile are a pair that can be absent, and the documents say so. Programs rely on that `null`. |
| 12 | Restoring one node or all | A restore covers all nodes. |
| 13 | When the next node of a rollout may stop | `/rolloutz` waits for replicas even if they need a down node, although its description exempts them. That was [fixed later](rollout-probe.md). |
| 14 | The export's delay | Its page names the two waits. That for large traces is a known issue. |
| 15 | A failure while a cluster is created | The changelog has the condition. Creating a cluster without it could create two. |
| 16 | Indexes outlive their logs | Only while the checkpoint lags, as the changelog now says. |
| 17 | The width of histogram bins | The bin below 1 µs is named. |
