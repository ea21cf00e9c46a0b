# The script `link_chains_delay_sealing` filled its store

**Found by** a rerun of the earlier scripts. This one exited with status 2 after about 230 s, on a 503, although sealing was on time.

**Cause.** The answer was "the store is at its byte budget", and `status` said the same. The script's groups take 4.8 MB a second, and the store may use half
of the disk budget of 2 GiB. `flowdedup_store_bytes` was 1.10 GB at the refusal, which is correct. The store did not fill while [link work lagged](chain-backlog.md).

**Fix.** The script gives each node 4 GiB, and prints the body of a refusal. Its load, duration and deadline are the same, and the product is unchanged.

**Test.** The script runs for all of its 250 s. It shows its bug only on nodes that lack CPU time, so its row stays `intermittent`.

**Cost.** None: the product is unchanged.
