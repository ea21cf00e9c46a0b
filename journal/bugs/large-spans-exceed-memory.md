# Large spans and small budgets exceeded the memory budget

**Found by** a model tester (`large_spans_crash_loop`), and by a model's review of the known issue "Small budgets".

**Symptom.** 24 acknowledged spans of 55 MB took nodes of 512 MiB to 832 MiB when they were stored, again after each restart, and to 1,216 MiB with readers.
Ordinary load exceeded 80 MiB, a takeover 160 MiB, and one request 128 MiB.

| Cause | Fix |
|---|---|
| A fetch of one fragment had no size limit, so each shard and each fetcher could hold one. | Every fetch obeys its limit. A fragment above a chunk is fetched alone, by one job of the node at a time. |
| A holder counted 2 MiB for each extraction, but read and decompressed whole requests. | Requests above that wait for a sixteenth of the budget, or run alone. |
| Mergers kept their largest buffers, and a chunk's fragments until the next chunk. | They keep at most 1 MiB. A trace above two chunks leaves its batch. |
| The holder, the merger and the reader each made a copy that they did not need. | A large fragment becomes part of the response, a span is normalized in the result, and a reader buffers 4 MiB at a time. |
| Part of a node's memory does not shrink with its budget. | A budget below 256 MiB is refused at the start. |
| At 256 MiB a takeover still reached 250 to 255 MiB, of which 150 were not assembly's. | Assembly gets 7/8 of what exceeds 176 MiB, if that is less than half. |

Three nodes shared four busy cores, in one or two runs each. The takeovers include the executable's pages, and the others do not.

| Input | Budget, MiB | Highest peak, MiB |
|---|---|---|
| The script's 24 spans | 512 | 399 |
| 18 gzipped spans of 63 MiB, from six clients, with three readers | 512 | 570, and 614 before the holder's and the reader's copies were removed |
| 60 spans of 15 MiB, or 120 of 7 MiB, with three readers | 512 | 339 |
| A takeover with full assembly memory | 256, 416, 512 | 209, 401, 463 |
| Three spans of 63 MiB, one at a time | 256 | 277 |
| 12 such spans from three clients, with three readers | 256 | 550 |

**Not built.** One account for all large allocations. A leader holds its memory while it waits for a holder's, and a reader while it waits for its client, so a shared account
could deadlock between nodes, or let a slow client stop storing. Each stage therefore has a share and one overdraft. The shares still sum to more than the budget, but no measured load filled them together.

**Open.** The four overdrafts do not fit a budget below about 480 MiB. A minimum of 512 MiB would close that, but stop nodes that never see such requests.

**Tests.** `TestLargestSpansAreReceivedStoredAndReadWithinTheMemoryBudget`, `TestGrowingExtractionsAllFinishWithinTheBudgetOrAlone`, `TestMergingCopiesALargeSpanOnce`, `TestFetchIsBoundedInBytes`,
`TestMemoryBudgetThatCannotWorkIsRefused` and `takeover_exceeds_small_budget`. `large_request_exceeds_small_budget` is expected to fail.

**Cost.** A fragment above 16 MiB is extracted three times, and such traces are stored one at a time on each node. A node of 256 MiB holds a third fewer open traces.
