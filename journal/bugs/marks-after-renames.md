# Name rules and a healthy Collector caused wrong marks

**Found by** an independent tester of the [fix for unrecognized torn traces](unrecognized-torn-traces.md), with a script for each.

## `limit_marks_renamed_orphan`

An unrelated limit hid new flows with an external parent and a rewritten name. Any name that contained a rule's replacement counted as
ignored under the earlier rules. It now counts only if those rules ignored spans of its service. If their pattern is one whole name, such as
`^tcp\.connect$`, that name must also be rewritten to it. The test is `TestRewrittenOrphanIsNotTakenForAnIgnoredSpan`.

**Cost.** None. Such flows are still marked if an ignore rule with any other pattern preceded the rewriting rule, because one name may match both.

## `proxy_queue_misses_renamed_caller`

Torn traces were announced after a rename, because the search for fragments compared only stored names. The search and its filter now also
use a copy of each stored shape with the current rules applied. `NameHistory` was not used, as its work for each name is quadratic in the number of rules.
The tests are `TestFragmentOfAFlowThatIsStoredOnlyUnderEarlierRulesIsMarked` and `TestRenameReplacesTheFilterOfAnEarlierSearchForFragments`.

**Cost.** A search matches the stored names against the rules, and the first search after a change of the rules rebuilds the filter. Neither was measured.
A flow that a new rule makes smaller under `max_sibling_count`, or a renamed truncated one, can be marked as a fragment of its earlier form.

**Still open.** The names that a removed rule produced cannot be reversed (`TestFragmentOfAFlowThatIsStoredOnlyUnderARemovedRuleIsMarked`).

## `healthy_collector_hides_new_flows`

One refusal to a Collector started the search for fragments in the whole cluster, where a truncated shape matched every flow without a root.
Later fixes cover [the search](delivering-collector.md) and [the shape](truncated-shapes.md).
