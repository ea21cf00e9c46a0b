# `diff` paired the wrong siblings

Found by an independent test of the clients. Spans that both flows have were shown as added and removed when two calls named `POST` started in another order.

**Cause.** `getMatchCost` compared unequal subtrees only by their top label and size.

**Fix.** The cost compares the descendants' operations, and siblings that share some are paired first. That takes two more passes. Pairing is still greedy.

**Test.** `TestDifferencePairsEquallyNamedSiblingsByTheirDescendants`.
