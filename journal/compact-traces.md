# Stored traces keep their templates

## Problem

A member of a link group took 3.1 kB on three replicas, against a target of 1.8 kB, and one of the [target profile](target-profile.md) 8.7 kB. About two thirds of the
latter's CPU time followed its bytes: the holder rebuilt each span, and the shard's leader received, joined and compressed it, and sent it to two replicas.

## Floor

A generated span has 34 random bytes in its attributes, an ID of 8 and about 8 of times. For 6.7 spans that is 340 bytes, and with about 130 of lists and
indexes 1.4 kB on three replicas.

## Options

Bytes and time for each span of the target profile, which has 513 bytes with its resource. Single runs on a busy machine.

| Option | Bytes | ns | Assessment |
|---|---|---|---|
| S2 in blocks of 32 KiB, as before | 177 | 650 | |
| S2, then Huffman coding | 146 | 1,150 | |
| zstd at its fastest level | 126 | 2,030 | Three times the cost for 29% |
| The same in blocks of 128 KiB | 112 | 2,090 | Each read of a trace decodes more |
| Scanning the rebuilt trace into columns again | | About 600 | Not built: it saves no time |
| Copying the log's values, with each template once in a batch | About 95, from the store's size | | Chosen |

A fragment is stored as the holder sent it, apart from its references, so the leader does not walk its spans. The format uses templates but not the log's columns, which
changed in the same release without affecting it. A representative is rebuilt once for its shape. A trace with copies of spans, or of over 128 KiB, is merged and stored as OTLP, as before.

The first version put the templates into each fragment, which needed no state in a response. Sending and hashing them was then a fifth of a member's cost in a profile, so a response now has one table.
The meter that charges stored bytes to services scanned a trace for every 64 KiB, a seventh of the target's members. Its distance now grows with the volume. Neither change was timed alone.

## Result

Three nodes on four cores of a dedicated 32-core machine, with data in memory, 16 shards, `--window 3s --lookback 30s`, and 20 s of load. 74d8be93 alternated with a build that has this entry's and
[the next one's](links-at-the-target.md) changes. Each figure is the difference to the same load without links, divided by the members. The runs checked no answers. The first run before was slow in all loads.

| Load | Members | µs a member, before | After | kB on three replicas, before | After |
|---|---|---|---|---|---|
| `--rate 300000 --flows 4000 --services 1400 --hosts 2000 --batch-links 1` | 513,000 | 81, 58, 57 | 46, 44, 41 | 3.1 | 1.79, 1.76, 1.72 |
| `--profile target --rate 250000 --flows 40000 --hosts 200` | 144,000 | 139, 105, 98 | 85, 75, 75 | 8.7 | 4.8 |

The target for bytes is met, and that of 20 µs is not. Readers pay a little, because they rebuild the spans and decode the blocks of their templates too. Side by side on a busy
machine, streaming 2.7 GB of records as JSON took 19.5 and 20.5 CPU seconds instead of 17.3 and 16.9. Reading one trace took 14 ms instead of 12.
