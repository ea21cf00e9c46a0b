# `diff` paired the wrong siblings

Found by an independent test of the clients. Spans that both flows have were shown as added and removed when two calls named `POST` started in another order.

**Cause.** `getMatchCost` compared unequal subtrees only by their top label and size.

**Fix.** The cost compares the descendants' operations, and siblings that share some are paired first.

**Test.** `TestDifferencePairsEquallyNamedSiblingsByTheirDescendants`.

## A small sibling took a large one's partner

An independent tester found this regression. Siblings chose in start order, so one shared operation let a small call take the partner of a nearly equal one.
The cheapest pair now forms first. `TestDifferenceOfAddedLeavesRemovesNoSpan` failed without that.

**Cost.** About twice the comparisons of one pass. Pairing is still greedy, so a difference is valid but not always the smallest.
