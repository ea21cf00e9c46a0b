# Links delayed sealing past the deadline

**Found by** independent tests of large requests and of link graphs. The hub was found by the flood tests of service limits.

| Load | Symptom | Cause |
|---|---|---|
| One span with 2,000,000 links | Sealed after 162 s | Incoming links are found by arrival time, which all links of a request share. Each target's lookup scanned all of its partition's. |
| Chains of 9,000 at 900 traces/s | The delay grew by 1 s a second | Each level of a chain opened three snapshots, decoded the shard's state in each, and made an index lookup for one ID. |
| A hub at 50,000 links/s | Sealed after 129 s in one of six runs | A hub's limit tightened only when representatives lagged. Links are followed apart from those, so their backlog was invisible. |

In each case `status` was OK, because it reported link work only after 2 minutes without any progress.

**Fixes.**

- A lookup that skips 256 other targets in one millisecond builds an index of that millisecond. Skipping the lookup for absent
  targets was rejected, because present targets and the search for the nearest window would remain quadratic.
- A small index lookup also reads the traces that the cached links lead to, up to 1,024. Snapshots share a decoded state while its row is
  unchanged, and a level whose link targets are known opens no snapshot for them.
- A node reports when a shard's link cursor is 20 s further behind than its step explains. The limit for links to one trace then falls to a tenth.
- `status` is DELAYED while a bucket is unsealed past its deadline.

**Tests.** `TestLookupDoesNotScanTheOtherLinksOfALargeRequest`, `TestIndexedLinksAreListedOnceAndInOrder`,
`TestStoredChainTakesNoIndexLookupForEachLevel`, `TestHubIsLimitedOnceLinksAreBehind` and `TestDiagnosisNamesCauseAndRemedy`.

**Cost.** About 9 bytes of assembly memory for each link of a large request. A service with over 1,000 links a second and core to one
trace is limited sooner.

**Results,** on a machine shared with other work. The 2,000,000 links were sealed after 55 s at a load average above 200. In one run of the chains,
the delay was 4 to 14 s until a refused request ended it after 230 s. In another, each node got 0.6 cores, and the delay reached 120 s.
A hub flood of 5 minutes was sealed in time without a limit, so only the unit test shows the tighter limit.

**Still open,** also after [later fixes](chain-backlog.md). No limit applies to chains, so a cluster without the CPU time for them seals late. A later run of the chains, with about 0.55
cores in use on each node, had a delay of at most 7 s. It stored 6.9 million members for 225,000 spans: the work depends on how many groups share a
chain, which no receiver can see. Refusing all spans during a link backlog was not built, because one large linked trace would then stop every service.
