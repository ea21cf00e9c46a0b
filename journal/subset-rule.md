# New flows by the subset rule

**Problem.** `new` was right only if the cluster knew every time at which a client may have dropped spans. It inferred those from TCP state,
DNS, user agents and assumed backoffs ([silent node](bugs/silent-node.md), [early fragments](bugs/early-fragments.md)), and 18 known bugs were gaps in that list.
An application that crashes needs no fault of the cluster at all. With 24 SDK processes, one crash caused 8 to 16 false new flows, and one killed node hid 28 of 33 real ones.

**Rule.** A flow's first record is `new` unless an earlier stored shape has all of its labels ([docs](../docs/new-flows.md)). A torn trace is a subset of
its whole trace, so this needs no knowledge of clients. The price is that a real subflow is never `new`, so subsets are listed and alerted on like new flows.

## The search

Shapes are sharded by fingerprint, so a candidate's container can be on any shard. The target is 400,000 candidates in one bucket among 2 million shapes.
A shape becomes tokens, one for each label and occurrence number, which turns the inclusion of multisets into that of sets.

Seconds that one shard needs for all 400,000 candidates, on one core of a busy AMD EPYC. The range of three runs is for 16 shards, and the figure after it is one run for 64.
The first three designs are [in a patch](experiments/subset-search.patch). Their times are extrapolated from 5,120 candidates, whose answers equal the last design's.

| Design | Variants | Subflows | Overload | Unique names | Bytes a shape (variants) |
|---|---|---|---|---|---|
| No state: index each call's candidates and decode all shapes, as the old search did | 137 to 170; 41 | 132 to 158; 39 | 192 to 222; 56 | 13 to 23; 4.8 | 0 |
| A map from the root's label to shapes | 0.6 to 0.7; 0.3 | 0.5 to 0.9; 0.4 | 5.8 to 8.0; 1.1 | 141 to 168; 16 | 327; 348 |
| A map from each token to shapes; scan the rarest list | 0.8 to 1.6; 0.6 | 0.8 to 1.3; 0.7 | 3.7 to 6.1; 1.1 | 0.1 to 0.2; 0.1 | 603; 780 |
| **Immutable chunks of postings in order of size; scan the rarest list** | 1.9 to 2.1; 0.7 | 1.6 to 1.7; 0.6 | 3.9 to 4.0; 1.4 | 0.2 to 0.3; 0.2 | 193; 209 |

Memory decided. The chunks take a third of the map's, have no pointers, and are read without a lock. They are up to twice as slow, because each candidate probes several chunks.
The root alone is quadratic when a flood shares one root, and a flow with an external parent has none. Adding a shape to the chunks takes 4 to 23 µs, merges included.

Not built:
- One index for the cluster on one node would send each candidate once, but needs 400 MB there, and a failover reads every shape.
- Postings in the shards' segments need no memory, but multiply the writes for a new shape by its labels, and old data would need a backfill.

Beyond its budget, the oldest chunks go to a scratch file as plain arrays, and each search reads them. Only their lifetimes, 16 bytes a shape, stay in memory.
The first version instead indexed the lowest fingerprints and decoded the other shapes for each search, which is the first row's cost. Three nodes of 384 MiB
then stopped at 264,000 verdicts, and made none in the next 35 s. With the scratch files, the same load ends with all 421,551 verdicts and 49 MiB spilled, as soon as its last record is stored.

## Order and waiting

The commit of a record also queues it if it is the first of its shape. That queue holds the shard's cursor, so sealing, expiry and the periods of limits wait for it
without a rule of their own. The index follows this queue, and not the additions, which have a hundred times as many linked traces.
A search names its newest window start, and a shard answers once its index has all records up to it. That fact stays true, so it needs no read barrier.

The rule compares the `window_start` of stored records. The first claim wins, which is not always the bucket's earliest trace. So a torn trace can be `new` in the
first seconds of a flow, if it opens between that flow's earliest trace and its representative. It then announces a flow that has really just appeared.

## Exact labels

Tokens came from display text, so a smaller flow was a subset if its only new label differed in a tag's type or after 1 KiB, or lay beyond its own shape's truncation.
Shape version 5 stores 32 bits of the label hash for each label whose text is ambiguous, and the hashes of up to 512 omitted labels.
Such a label has a second token, which only containers with variants must have. So an older shape on either side is compared by text, and no torn trace of it becomes `new`.

Not built, and not measured:
- Tokens from label hashes alone need both kinds of token for every span, because older shapes have only text.
- Rebuilding a truncated candidate from its representative has no limit of 512, but reads a large trace in a registry snapshot and can send over 1 MiB of tokens to each shard.

Under `max_sibling_count`, a shape merged siblings of equal text, which could have removed the only span with a variant. It now merges by label hash, like the fingerprint.
The lowest size of a container counted the ignored orphans that a candidate's shape omits, so a torn trace with thousands of them had no container. They are now left out.

## What failed

- The stored shape did not show whether its root shares a span ID, or which orphans a rule ignores. Losing the client half of a shared root changes the root's label and
  possibly the band. Shape version 4 records both, and only such shapes have it.
- A shape dropped ignored spans of equal labels that share an ID, which the fingerprint keeps. Their torn trace had another fingerprint and equal labels.
- Leaving ignored orphans out of the larger shape too would make the trace that loses only that orphan `new`. Only the candidate's are left out.
- A flow could expire between a writer's read and its commit. The record then was no first one, and the index had dropped the flow. The replicas now queue such records.
- With CBOR for each candidate, encoding and decoding took 2.4 s of a node's 30 s, and the search 1.0 s. As packed words they take about 1.1 s.

## Checks

Three nodes and the generator shared four cores, with 16 shards, a bucket of 30 s and 400,000 spans/s for 25 s. They stored and judged 421,536 never-seen flows, of which 20,233 were subsets.
The last record was stored 17.6 s after its bucket closed, the bucket was sealed after 18.9 s, and the verifier agreed with every verdict. The indexes took 89 MiB.
With 64 shards on the same four cores, storing and judging ended 72 s after the start instead of 52 s.
Indexing, searching and committing verdicts took about a fifth of a node's CPU time during that burst.

24 processes with the Go SDK sent to five nodes, in all 20 combinations of a client that crashes (two services), overflows its queue or is healthy, and a node that is killed, stopped, paused,
cut off or healthy. Up to 4,520 traces of a run were torn. No torn trace of a stored flow was `new`, every real flow with a record was announced in its first bucket, and an independent computation agreed with all verdicts.
