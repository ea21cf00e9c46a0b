# A request was repeated after a part of it had applied

**Found by** an independent tester: `conflict_response_applies_retention` and `repeated_node_id_loops_command`.
Both are regressions of [base versions](abandoned-commands.md).

**How it showed.** `config set --retention=1s --max-sibling-count=5` got 409 but had set the retention, and the CLI set it again over
a correction. `node drain n3 n3` never ended, and undid each `undrain`.

**Cause.** Such a request is several metadata commands with one base version. If only a later one was stale, the response was still 409.
The first command for a repeated node always made the second stale.

**Fix.** Each command also checks the subjects of its request's later commands, so a conflict shows before anything applies. A conflict
between two parts gives 503 and names what was applied. Repeated nodes are removed, and the client stops after 256 attempts.
One atomic command was rejected, because a leader of an earlier release would apply only a part of it.

**Tests.** `TestConflictResponseAppliesNoSetting`, `TestConflictResponseChangesNoNode` and `TestCommandThatNamesANodeTwiceEnds`
fail without the fix. Both scripts pass. The second test isolates the first node of a removal, which otherwise left before
the concurrent command in 5 of 20 runs.

**Cost.** After a leader change between two parts, the operator must repeat the remainder.
