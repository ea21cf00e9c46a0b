# The limit of a name pattern rejected healthy services

**Found by** an independent test of the connectors. In `pattern_limit_rejects_moved_service`, a flood got `flood-*` limited. The
long-running `flood-api` was then rejected on every node but its first, and lost its spans in mixed batches. A review had found that
a new service was [rejected for 10 s](evaded-limits.md#open).

## Cause

Only one process's memory told a healthy name from a generated one. A retry has the same trace ID, so it never counted as a recurrence.
A flood of bare UUIDs has the pattern `*`, which matches `checkout`.

## Fix

| Change | Covers | Tests, which failed without it |
|---|---|---|
| A limit rejects a name only if 255 names on the node share its format: the pattern, the length, and whether it has a digit. | Ordinary names, also when they are new or all nodes have restarted | `TestLimitOfAPatternAcceptsAnUnknownNameOfAnotherFormat`, `TestLimitOfAPatternAcceptsANameOnceItRecurs` |
| While it charges a pattern, or one has a limit, a node fetches the recurred names of five members a second. | A long-running service with the flood's format | `TestLimitOfAPatternAcceptsANameThatHasRecurredOnAnotherNode` |

`TestLimitOfAPatternAcceptsANameThatLasts` required the rejection of `job-scheduler` among `job-1234`. It now requires the same of `job-9999`.

## Cost

A flood gets 254 names of each format past its limit, on each node. During a flood, a node makes up to five calls a second, with
9 bytes for each recurred name. `usage.RecurredNames` is a new peer method of format version 5.

## Open

A name with the flood's format that no live node remembers cannot be told from the flood. Once 8,192 names have recurred, it is still
rejected for 10 s (`TestLimitOfAPatternAcceptsANameOfTheFloodsFormatOnceItRecurs`).
