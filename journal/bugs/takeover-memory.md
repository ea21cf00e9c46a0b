# A takeover exceeded the memory budget

**Found by** the developer of the engine, by reading. Three nodes with budgets of 256 MiB were then filled with open traces. After one was killed, the
others reached 335 MiB.

| Cause | Fix |
|---|---|
| Admission let a node fill assembly's whole share, and a takeover added half as much again. | The limit reserves memory for the partitions of which the node is the standby. |
| With that alone, the peak was still 346 MiB: the failure released the reserve, and new spans took it before the replay did. | The limit also excludes what replaying partitions have yet to read. |
| A step read 16 MiB whatever the budget, and holders and the reader each had a copy. | It reads a 64th of the budget, from 4 to 16 MiB. |
| The peaks were then 254 of 256 MiB and 198 of 160 MiB. The executable (34 MiB), the runtime, a takeover's buffers (30 MiB) and the spans that arrive before a refusal begins (10 MiB) do not shrink with the budget. | Below 320 MiB, assembly gets 7/8 of what exceeds 136 MiB, and at least a quarter of the budget. |

**Test.** `TestTakeoverFitsInTheMemoryBudget` covers the first two, and `takeover_exceeds_small_budget` and `TestAssemblyLeavesTheFixedMemoryOfASmallBudget` the last.
The script now peaks at 124 of 128, 144 of 160, 168 of 200, 226 of 256 and 288 of 320 MiB, in one or two runs each.

**Cost.** Three nodes refuse spans when assembly has a third of the budget instead of half, and a node that is the only standby of another at a quarter.
Large clusters lose little. A budget of 256 MiB holds 18% fewer open traces than with half of it, and one of up to 190 MiB half as many.

## Open again at 160 MiB

[The minimum budget](large-spans-exceed-memory.md) has closed this.

With five runs at once on about 14 cores, the unchanged script peaked at 156 to 179 MiB, and exceeded its budget in two. `19740555` peaked at 151 to 166 MiB, and exceeded it in three.
The runtime's limit of 120 MiB and the [executable's pages](executable-in-a-small-budget.md) leave no room for a collection that is late. So the script now belongs to the known issue "Small budgets", as intermittent.
A smaller share for assembly was not tried: it would make every small node refuse spans sooner.
