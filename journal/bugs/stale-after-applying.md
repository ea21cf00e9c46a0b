# A command that had applied was reported as stale

**Found by** reading the code, as two leads. A developer reproduced both in tests, but not on processes.

## Before format version 5

- Symptom: a leader applied a command and failed before its response. The command then got 409, and was applied again, also over a later one.
- Cause: only that leader had the result. Its successor saw just a base version from before its term.
- Fix: the successor reports that the command may have applied, if the request began before its term. The node then answers 503. `declare-lost` is
  still repeated, because it can cause the change of leader itself.
- Test: `TestCommandThatAPreviousLeaderAppliedIsNotStaleAtFormatVersion4` failed without the fix.
- Cost: during an upgrade, a command that coincides with a change of leader fails even if it has not applied.

## `declare-lost` after it has forced the metadata

This was left unchanged. The status is 409 only if another command for a named node has followed the base version, which only a leader can check.
So the group must be forced first. No node is removed, and the CLI's next attempt completes the command without forcing again
(`TestDeclareLostThatIsStaleAfterForcingTheMetadataCanBeRepeated`). A 503 would leave that attempt to the operator.
