# A rejected request applied in part, and zero selected a default

Both were found by an independent test of the operator's tools.

## A rejected request applied in part

`node drain n2 n3` failed with 400 and drained n2 (`rejected_command_applies_in_part`). A rejected `config set` could shorten the retention.
The API commits one operation for each node or kind of setting, and stopped at the first error.

It now applies all of them to a copy of the current state first. That needs no new operation, so it also works during an upgrade. A
concurrent change can still reject a later operation, and the error then names the nodes that were changed. A node that removes several
nodes removes itself last. `TestRejectedRequestChangesNothing` and `TestRejectedDrainOfSeveralNodesDrainsNone` failed without the fix.

## Zero selected a default

`retention: 0` meant 7 days (`zero_option_selects_default`), because zero stood for an absent option. The three durations of assembly
and the two limits on links had the same fault. Parsing now refuses zero. `TestZeroIsNotTakenForTheDefaultOfASetting` failed without that.

## Two leads from the same tests

`name-rule add --ignore=false` added a rule that deleted the matched text, and `node drain` took a status without a leader, which lists
no node, for the end of the drain. `TestNameRuleWithoutAnActionIsRefused` and `TestDrainDoesNotEndWithAStatusThatHasNoLeader` failed
without the checks that now prevent them.

**Cost.** A request is applied twice, first to a copy of the state. A configuration with one of those zeros no longer starts.
