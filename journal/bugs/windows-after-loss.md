# After a loss, late spans were stored as traces

**Found by** a review of the documents, which admitted it. The model test then showed it for most seeds.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Both copies of a checkpoint are lost. A late span, or the end of a trace, is offered as a linked trace, and `spans_late` undercounts. | The replay starts only `window + lookback` before the cursor, so it cannot tell whether the first span that it sees of an older trace opened a window. | Such spans count as late, and links to them are unresolved. Their arrivals enter the new checkpoint, so later spans stay late. Windows from the cursor on were and are exact. | `TestLateSpanOpensNoWindowAfterBothCopiesOfACheckpointAreLost` |
| One lost checkpoint made every waiting partition replay, although its copy survived. | The metadata discarded all checkpoints. | From format version 5 on, it only records the loss, and the owner replays that partition alone. | `TestLostCheckpointCostsNoWindowOfAnotherPartition` |
| Both copies of a log are lost. A late span of a lost trace joins a group in a later bucket, which is not marked. | A member marked its group's bucket only if the loss overlapped its window. | A loss in the `window + lookback` before it counts too. | `TestMemberThatALostSpanCouldHaveMadeLateMarksTheBucket` |

**Open.** If both copies of a trace's first spans are lost before they are assembled, its next span opens a window. Nothing that survives
distinguishes it from a new trace, so the only alternative is to store no flow for `window + lookback`. The bucket is marked.
`TestSpanStaysLateAfterBothCopiesOfAnEarlierSpanAreLost` shows it.

**Cost.** In a partition whose checkpoint is lost, traces from before the cursor can no longer join groups, although most of them were whole. Their spans
that arrive after the cursor count as late. Before format version 5, that also applies to the other partitions that are waiting for a checkpoint.
Keeping enough summaries for an exact replay would avoid it, but every node would always have to derive them and store them for ten more minutes.
