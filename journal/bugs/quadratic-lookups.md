# Trace IDs of one partition took quadratic time to look up

**Found by** a developer, from reading the index of links. `BenchmarkLookupInOnePartition` reproduces it.

**Symptom.** All records of a request have one time. A client that chooses its trace IDs can put them into one partition, and the time of
each lookup then grew with their number. A million link targets would have occupied the link worker for about an hour.

| Records in one millisecond | Cause | 10,000 | 1,000,000 | 1,000,000, fixed |
|---|---|---|---|---|
| Link targets | The blocks before an indexed position were skipped one at a time | 1.4 µs | 12 µs | 1.1 µs |
| The same, after one earlier link | No block was skipped, because the first had two times | 49 µs | 6,500 µs | 1.7 µs |
| Links to a hub, between two links to the target | Only changes of target counted toward an index | 150 µs | 14,000 µs | 5.8 µs |
| Windows | No index | 80 µs | 8,900 µs | 0.4 µs |

The times are for a lookup of the last record, from one run on a shared machine.

**Fix.** A binary search finds the block of a position. Any 256 skipped records of one millisecond build its index, for windows too.
A lookup still reads up to 255 other links in each millisecond between two links to its target that are under a second apart.

**Tests.** `TestScanReadsAtMostTwoBlocksToReachAContinuation`, `TestLookupDoesNotScanTheLinksOfAHub` and
`TestLookupDoesNotScanTheOtherWindowsOfALargeRequest`. `TestLinksBehindThoseOfAHubAreFoundOnALaterPage` depended on the scan of a hub. It
keeps its assertions, with the hub's links spread over more milliseconds.

**Cost.** 8 bytes of memory for each block of 4 kB, and about 9 for each indexed window. No format changes.
