# Checks that were looser than their promises

A reviewer found these by reading the history and this journal. Most were loosened after a failing run. None is a defect of the
nodes, but each could hide one. The verifier's cases are in `internal/testkit/verify/exemptions_test.go`, on both sides of each boundary.

## The verifier

| It accepted | Cause | It now requires |
|---|---|---|
| Any excess of late spans under a hub or a constant trace ID | P5 had failed in floods, since the verifier took all of `spans_late` for the profile's. The exemption also let a flood's spans cover an undercount. | The exact count, after subtracting what `/late` attributes to the flood |
| Any excess with `--faults` | A request can count twice. | At most twice the expected count. The overload simulation has no faults, and is exact. |
| Any delay of incomplete shapes, and of sealing if one was stored in the deadline's last 10 s | It could not tell an overload. | The deadline, unless an incomplete shape has `may_be_partial` or waits behind such a backlog. Sealing follows an overdue shape within 5 s. |
| Any loss in an expired bucket, and any total once one had expired | Buckets were read whole only at the end. | A bucket that can expire is read whole when it is sealed, and checked like the others. The total covers the buckets after the last unread one. |
| Early expiry after a step of cluster time | It used the cluster's time. | The retention by the client's monotonic clock too, from format version 5 on |
| A working node that fails every read | Failed nodes miss their turns. | One read from each working node after the load |

Three exemptions remain. A bucket that expires before it is read as sealed cannot be checked. After that, or once the cluster merges
service names, a flood's late count has no upper bound. The last attempt to see a bucket sealed can start after `--seal-timeout`,
which is no promise; the deadline is checked apart from it.

The cost is ledger version 3, and memory for the records of expired buckets.

## The simulation

| It accepted | It now requires |
|---|---|
| An acknowledgement after over 1 s, without looking at the disks | Two synced copies of each, unless the request is already released |
| Any exit or Pebble panic of a node that ever had flipped bits, or was being removed | A corruption error while a damaged file exists, `ErrRemoved`, the error of a disk fault, or `ErrReplicaDiscarded` after either fault |
| `maxSkippedLinks` of 20, because buckets had missed the deadline with 2 | 2 again |
| 85% of the flows whole and 70% throughput under overload | 95% and 80%, as an expected failure. The lower figures remain as a regression check. |

The overload targets are still missed: in two runs, SDKs, Collectors and clients with a long backoff had 90 to 95% of the flows
whole, the last at 76% of capacity.
Admission was not changed. [admission-queue.md](../admission-queue.md) has the earlier attempts.

### Seeds 1 to 500 under these checks

They ran twice, before and after the eviction of faulty nodes was added.

| Seed | Failure | Result |
|---|---|---|
| 29, 209 | A node lost its lease after a slow disk had recovered. | Known, and absent from the second run |
| 370 | Link work for about 7,000 members held a bucket for about 230 s, and for 117 s with `maxSkippedLinks` of 20. | Fixed in [link-round-trips.md](link-round-trips.md). The product's limit is 1,000,000. |
| 379 | After a full disk, a node exited with "registry value is truncated or malformed". | It had [discarded a replica](full-replica.md), as designed. The error now says so, and the check accepts it. |
| 407 | A bucket was listed and then removed, about 35 s after the retention had grown. | Fixed in [listed-after-expiry.md](listed-after-expiry.md). |

### Seeds 41001236 and 41007200

Both have a hub and small limits, so listing a bucket reads about 9,000 members in pages of 20. `checkExpiry` allowed 15 s for the whole
response, which no promise states, and which the network's round trips alone nearly used up. The listing still has 15 s, plus one
round trip at the seed's highest latency for each 20 members that it has delivered. A response that stalls at its start, or that
has no linked traces, fails as early as before. An idle timeout was rejected, since it accepts 15 s for every record.
`TestBucketOfAHubIsListedAndExpires` runs both seeds.

## Unchanged

- `TestUnboundedLinkGroupsDelayNoRepresentative` asserts only an order. `TestUnboundedGroupsTakeBoundedMemoryAndDelayNoRepresentative`
  blocks the link worker for good and requires each probe, so slower groups cannot make it pass.
- The client that accepted either `external_parent` for a shared span ID is not in the repository.
  `TestSharedSpanIDHasAnExternalParentOnlyIfAllItsSpansAreEntries` requires one value.

## The race detector

The pattern of the nine skipped tests also matched a tenth. Five of them use one goroutine. The processor scaling runs in the nodes of
`TestRandomFaults`, and the link worker and the segment merges in other unit tests. Nothing else covered link traversal under node
faults, so one seed of that test now runs with the detector, beside the others. It showed no race.
