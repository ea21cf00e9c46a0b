# Ordinary load exceeds a small memory budget

Nodes now [refuse such budgets](large-spans-exceed-memory.md). The rest describes the first attempt.

**Found by** a developer's soak, which took nodes with a budget of 128 MiB to 136 MiB in 100 minutes.

**Cause.** The runtime's memory limit leaves a quarter of the budget, at most 64 MiB, for the executable. Its resident pages take 33 to about 40 MiB, so a
heap at its limit exceeds a budget below about 170 MiB. The kernel can reclaim those pages.

**Failed attempt.** The executable got at least 48 MiB. Three nodes with a budget of 128 MiB took 60,000 spans a second for 90 s, in one run each:

| Reserve | Peak | CPU time | Sealed within |
|---|---|---|---|
| 32 MiB | 129 MiB | 135 s | 4.0 s |
| 48 MiB | 124 MiB | 357 s | 7.1 s |

That cost is worse than the bug, so the change was undone. A fix needs a smaller live heap.

**Test.** `ordinary_load_exceeds_small_budget` reaches 85 MiB of 80 MiB, and its control 71 MiB.
