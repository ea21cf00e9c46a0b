# 20 million spans a second on real machines

## Question

One 32-core machine carries about a tenth of the target, because the generator and its agents need about 9 µs a span with `--profile target`.
It cannot show whether these hold at 20 million spans/s, with 40,000 agents and 400,000 flows:

1. Do the shards' leaders store a bucket's representatives and link groups in time, while their nodes also ingest?
2. Which costs grow with the number of nodes, partitions and series, and not with the spans?
3. What are the p99 and the slowest request, also while a zone is destroyed?

The smallest cluster for that has 48 four-core servers, whose disks limit the lookback, and 36 eight-core clients.
