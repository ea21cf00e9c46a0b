# Commands that applied twice

Independent testers found that after a partition, a corrected retention returned and deleted a trace
(`delayed_duplicate_reverts_setting`), a lifted limit returned (`delayed_duplicate_restores_limit`), and `declare-lost`
removed the running replacements (`delayed_duplicate_removes_live_nodes`). They suspected the same of drains and identity
changes, which the test confirms.

**Cause.** A call to the leader is repeated through a detour, while its first attempt stays in the kernel's send queue.
TCP delivers that attempt when the partition ends. It had no ID and no deadline.

**Fix.** A command has a random ID and a deadline in cluster time. The state keeps its result, a rejection included, until
the deadline, and no command applies after it. An expected version was not used, because every control step changes it.

**Tests.** `TestDelayedDuplicateOfACommandHasNoEffect`, `TestDelayedDuplicateOfDeclareLostKeepsTheReplacement` and
`TestCommandDoesNotApplyAfterItsDeadline` in `internal/cluster/metadata`.

**Cost.** One small entry of the state for each command, kept for 4,096 versions. It needs format version 5, and until then
is only in the leader's memory.

## Options that an upgrade dropped

A tester found that after an upgrade from the first release, an unchanged `retention` option undid `config set`
(`upgrade_forgets_options`). A leader of that release drops a member's options, so the node counted as new at its next
start. A process that has seen format version 3 now sends its options again after the upgrade.
`TestUpgradeRecordsTheOptionsOfEveryNode` in `test` shows it with the first release's binary.
