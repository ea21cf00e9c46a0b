# The verifier took exponential time in a trace's unknown attempts

A known issue, found by a model tester: `gen --verify` might never end. For each opening time it listed every union of the attempts that may have been saved.

## Fix

A window now has its required spans and a list of optional sets. A stored set is possible exactly if it equals the required spans plus the optional sets that it contains,
so every check of a trace's content is as strict as before, in polynomial time.

Only the upper bound of a record's `occurrence_count` needs the shape of each union. A replay still lists those, for up to 2^18 windows of one trace and within a budget for the run:
2^26 windows, where a new shape counts as 256. Traces with up to 1,024 windows are always listed. Beyond the budget the ledger has the trace's windows and labels, and the trace
may add to each record whose set of labels is that of a possible union.

## Cost

Past the budget, a count that is too high goes unnoticed if such a trace has a union with the record's labels but another structure, and so does a wrong `external_parent`.
The previous verifier could end such a run given enough time and memory, and was stricter there. An exact test asks whether some union has a given canonical form; no polynomial one was found.
A ledger also has the labels of each stored shape.

## Tests

`TestWindowCountIsPolynomialInTheUnknownAttempts` was an expected failure. `TestWindowsAllowExactlyThePossibleSpanSets` compares the windows with a brute-force enumeration, and
`TestUnexpandedTracesPassACorrectServerAndBoundItsCounts` verifies a run by labels alone.
