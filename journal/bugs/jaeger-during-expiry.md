# The Jaeger routes returned part of an expiring bucket

**Found by** an independent test of the clients.

**How it showed.** The calls of one bucket read 100, 64, 29 and 0 within a second, all with status 200.

**Cause.** Shards expire a bucket one by one, and these routes neither omitted nor confirmed it.

**Fix.** The search and the dependencies omit buckets that any shard has begun to expire. If one expires during the read, the dependencies start again and the search fails. The lists of names are unchanged: they have every name of the retained buckets.

**Test.** `jaeger_partial_bucket_during_expiry` showed the bug before the fix. The tester's script passes.

**Cost.** Two more calls to each shard for a request.
