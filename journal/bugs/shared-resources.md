# Input that the specification allows is refused

Found by an independent check of the contract ([contract-check.md](../contract-check.md)). It is narrowed, and still open.

## Shared resources

A request of about 1 MiB, with 512 traces under one resource, got 413. Each trace is fetched and merged with its own copy of its resources and scopes,
so the scan limits those copies to 256 MiB. That also refused 8,192 traces under a resource of 64 KiB.

## Failed attempt: a higher limit

A stored pack has each resource once, so the first MiB of a resource or a scope was made to count an eighth. An independent attempt to break that found two
regressions. During an upgrade, nodes of the earlier releases could not read such a logged request, and sealing stopped (`upgrade_shared_resource_unreadable`).
One request with 40 resources exceeded the memory budget and filled the store (`shared_resources_exceed_budgets`). Both are worse than a refusal, so the change was
undone.

## Fix: a higher limit at format version 5

The first MiB of a whole request's shared resources and scopes counts an eighth, and only at format version 5. That avoids both regressions, whose
scripts now get 413. Reading a log applies no limit. From version 5 on, neither does resending one, which joins requests and so could exceed it.

**Tests:** `TestLargeResourceOfManyTracesIsAccepted`, `TestTracesThatShareALargeResourceAreStored`, `TestResourcesOfOneRequestShareTheDiscount`,
`TestLimitOfSharedResourcesAtFormatVersion5` and `TestLargeSharedResourceIsRefusedWhileAReleaseCouldNotReadIt`.

**Cost:** one request can make the cluster copy 2 GiB beyond the exempt bytes, instead of 256 MiB.

## Failed attempt: no limit

Three nodes with 768 MiB of memory and 400 MiB of disk got one request whose traces were all distinct flows. Each row is one run.

| Traces | Resource | Result |
|---|---|---|
| 512 | 1 MiB | Sealed after 6 s, with 28 MiB on the receiving node |
| 256 | 16 MiB | Sealed after 16 s, with 288 MiB. The store was full, so the next request of another service was refused. |
| 20,000 | 1 MiB | Not sealed after 45 s |

That is worse than a refusal, so the limit stays (`TestResourceOfManyMebibytesAndTracesIsAccepted`). Removing it needs references to shared
resources in the fetch protocol, in the merger, between packs and in the export.

## The other refusals

Both stay as they are.

| Refusal | Reason |
|---|---|
| A span whose parent or link ID has the wrong length | OTLP defines these IDs as 8 or 16 bytes, and the specification rejects "an invalid trace or span ID" alone. It also requires that acknowledged data decodes, and the Collector's decoder fails a whole message for one such ID. Changing the ID would break P4. |
| `up` with fewer than three nodes | The specification only gives 3 as the default. P1 needs two copies, and surviving one failure needs three voters. The error names the minimum. |
