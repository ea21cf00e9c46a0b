# A takeover exceeded the memory budget

**Found by** the developer of the engine, by reading. Three nodes with budgets of 256 MiB were then filled with open traces. After one was killed, the
others reached 335 MiB.

| Cause | Fix |
|---|---|
| Admission let a node fill assembly's whole share, and a takeover added half as much again. | The limit reserves memory for the partitions of which the node is the standby. |
| With that alone, the peak was still 346 MiB: the failure released the reserve, and new spans took it before the replay did. | The limit also excludes what replaying partitions have yet to read. |
| A step read 16 MiB whatever the budget, and holders and the reader each had a copy. | It reads a 64th of the budget, from 4 to 16 MiB. |

**Test.** `TestTakeoverFitsInTheMemoryBudget` covers the first two.

**Open.** The peaks are now 459 of 512 MiB, 254 of 256 MiB and 198 of 160 MiB. Buffers, derivations and the spans that arrive before a refusal begins do
not shrink with the budget. `takeover_exceeds_small_budget` shows it.

**Cost.** Three nodes refuse spans when assembly has a third of the budget instead of half, and a node that is the only standby of another at a quarter.
Large clusters lose little.
