# An interrupted command overwrote a later one

**Found by** an independent tester: `abandoned_command_applies_after_pause` and `abandoned_command_applies_after_partition`.

**How it showed.** `config set --retention 1s` hung at a paused or cut-off node, and was interrupted. `--retention 30d` then succeeded at another
node. When the fault ended, the retention became 1 s, and stored traces were deleted.

**Cause.** The request waited in the paused node's socket, or the call to the leader in a send buffer. A command's deadline started only in the
handler, cancellation did not shorten it, and nothing ordered two commands.

**Fix.** A command has a base version, and the leader drops it if a later version has a command for the same subject, or may have one that
the leader does not know. The first attempt only obtains a base version. The CLI then repeats its request with it. For other clients the node does,
if the connection is still open. `declare-lost` also checks for its client before it forces a group.
A deadline from the client's clock was rejected, because it needs synchronized clocks and leaves the time before the deadline unprotected.

**Tests.** `TestDelayedRequestDoesNotOverwriteALaterCommand`, `TestCommandOfAClosedConnectionDoesNotApply`,
`TestCommandThatIsCancelledDuringAPartitionDoesNotOverwriteALaterOne` and `TestCommandAppliesOnlyIfNoneForItsSubjectCanHaveFollowedItsBase`
fail without the leader's check. Both scripts pass.

**Cost.** Each command takes one more metadata commit, and the CLI one more request, which the API's metrics count with status 409.

**Open.** If a client omits the header and a proxy or a partition hides that it has gone, the node cannot tell it from a waiting client.
Requiring the header would break existing clients. `TestDelayedRequestWithoutABaseVersionDoesNotOverwriteALaterCommand` is expected to fail.
