# Four known issues of restores have no fix

**Found by** independent tests and earlier fixes: see [undone-restore.md](undone-restore.md), [second-history.md](second-history.md) and
[drill-at-former-addresses.md](drill-at-former-addresses.md).

A node acts on its disk, its arguments and its messages. It is promised to need the same arguments at every start, and a restore only
copies directories. In each row, another history gives the nodes the same input, and a promise requires the present behaviour there.

| Test that is expected to fail | History with the same input | What a fix would do to it |
|---|---|---|
| `TestReplicasThatPredateTheThirdRejoinWithoutAnOperator` | A restore whose third node starts late. The test is the beginning of `TestLaterNodesThatStartFirstDoNotUndoARestore`, and the delay has no bound. | Overwrite two restored directories with the later history. |
| `TestVoterThatWasDownDuringTheBackupDoesNotUndoARestore` | After a power loss, two of three nodes return with old disks. | Discard confirmed records although one intact copy exists. |
| `TestBackupThatIsRestoredTwiceWithTheSameSeedsFormsTwoClusters` | The disks of the first restore's founders are rolled back to before their first start. | Let old disks acknowledge spans as a separate cluster for ever, instead of rejoining or exiting on contact. |
| `TestRestoredFoundersResendSpansBeyondTheRetainedLogs` | A cluster of three restarts after a power loss, and no other node exists. The partition has no bound. | Keep every request for ever, which fills any disk and ignores the `retention`. |

A random part in a fork's instance ID was considered for the third row, and not built for the reason given there. For the fourth, larger limits
would only move the boundary.

A command that declares a restore would separate the first three pairs. It would be a new step of the procedure, and a restore without it would
behave as now.

**Cost.** None, as nothing has changed. The third test is new.
