# Shared templates and packed records

**Problem.** A template served one name, one set of tag values and one width of each length. With 20,000 services the dictionary filled, and a span without
a template of its own was parsed twice or logged whole. A captured span took 56 bytes, against a target of 45.

## Floor

| Bytes of a captured span, 512 a request | Before | Now | Entropy, or zstd's best |
|---|---|---|---|
| Trace, span and parent IDs | 21.9 | 21.9 | 21.7 |
| Rows, times and literal sizes | 13.9 | About 7.5 | About 7.2 |
| Packed digits | 8.1 | 6.9 | 6.4 |
| Literals | 12.2 | 8.3 | 5.0, over a whole commit |

## Choices

| Question | Options | Choice |
|---|---|---|
| A rare name | Its own template; the general template, with a parse for the label; or labels from the general template's slots | The slots. A span then costs a walk over its fields and one match, whatever the number of names. |
| Only shared templates | | Not built. Fleet-wide templates lose the digits in URLs, and a request of 32 spans would repeat most names: with specific templates only after 16 spans, such requests took 68.4 bytes instead of 66.1. |
| When a name gets a template | After 4, 16, 64 or 250 spans | 4. With each service's own names, records and definitions together took 73.9, 73.6, 73.8 and 74.1 bytes. With names that services share, 4 took 0.6 to 1.9 fewer than 16. |
| Values across 128 bytes | Two kinds of slot, so 2^N shapes; or a length of either width | Either width, read without a branch. A slot's key costs one more comparison. |
| Finding the template | Up to seven candidates for a name and size | One guess, and then the span's shapes. A size gets a hint only if it tells templates apart. An agent's tables shrank from 640 to 130 KiB. |
| Rows | S2: 2.6 bytes, 17 + 9 ns. zstd: 1.7 bytes, 63 + 25 ns. Or fixed codes. | Fixed codes: 1.4 bytes, and the times lose their padding too. They need no table, so small requests gain as well. |
| Literals from agents | S2: 12.2 bytes, 57 + 39 ns. zstd: 8.3 bytes, 200 + 55 ns. Its default level: 8.0. A dictionary of values, and zstd: 6.3, 122 + 32 ns. | zstd from 1 KiB on. The dictionary was only simulated: it saves 2 bytes on few services, but in a large fleet each log would define its values again. |
| Inflating on the node | Never, with the sizes of slots outside the block; or always | Always. Only decompressing shows that a block decodes, labels and keep rules read slots, and outside sizes would cost 1.9 bytes. |
| Definitions for many epochs | | Not built. They are 0.2 to 3.6 bytes of a span below, and a log's repair, release and archive would each depend on other files. |

The pairs of times are for compressing and decompressing, in ns a span on a busy machine.

## Measurements

`go test ./internal/otlp/frame -run XXX -bench Frames -benchtime 1x` encodes 1.2 million spans once, and measures the last third. An epoch has 200,000 spans. *Target* is
`gen --profile target` with 400 hosts and 200 services, *fleet* has 20,000 services on those hosts, and *names* has 1,200 services that share no span name.

| Bytes a span, before and now | Sent by an agent | Logged from frames, with definitions | Logged directly, with definitions |
|---|---|---|---|
| Captured, 512 a request | 56.2, **44.8** | 56.3, **44.9** | 56.6, 49.1 |
| Captured, 32 | 74.2, 60.6 | 73.0, 60.2 | 74.4, 66.6 |
| Generated, 512 | 64.9, 60.9 | 64.1, 60.4 | 63.5, 59.8 |
| Generated, 32 | 68.6, 65.8 | 65.6, 63.8 | 64.9, 62.8 |
| Target | 81.5, 70.0 | 80.5, 69.7 | 80.5, 75.1 |
| Fleet | 86.3, 74.6 | 84.6, 74.1 | 83.1, 78.4 |
| Names | 83.4, 72.3 | 85.3, 74.0 | 85.0, 79.3 |

A sent frame excludes gRPC's and TLS's own bytes.

| ns a span on a busy machine, before and now | Node: frame | Node: scan and encoding | Agent |
|---|---|---|---|
| Captured, 512 a request | 120, 140 | 236, 270 | 565, 580 |
| Captured, 32 | 261, 386 | 397, 397 | 1,076, 1,255 |
| Generated, 512 | 93, 85 | 151, 181 | 380, 343 |
| Generated, 32 | 148, 135 | 201, 216 | 624, 681 |
| Target | 171, 176 | 257, 325 | 851, 971 |
| Fleet | 312, 247 | 387, 517 | 1,191, 1,224 |
| Names | 288, 282 | 519, 496 | 1,063, 1,232 |

These are the CPU times of one run in which both builds shared a core, and repeated the last third three times. Such runs differ by up to 30%.
**The bytes cost CPU time:** packing rows and zstd take what the other changes save, and the direct scan is about a fifth slower.

### The cluster

Three nodes with TLS took 60,000 spans/s of `--profile target --services 20000 --flows 40000 --hosts 240` without links, in buckets of 20 s. Each group of rows is one
verified run on a busy machine, whose clusters shared four cores. `experiments/large-fleet.sh` is the larger comparison for an idle machine, and has not been run.

| Build and input | Spans per server CPU-second | Peer bytes a span | Peak RSS, MB | Encoding and definitions, of the CPU time |
|---|---|---|---|---|
| Just before this change, agents | 91,800 | 303 | 765 | |
| With it, agents | 91,200 | 289 | 761 | |
| 43a59d3, zstd | 77,800 | 308 | 754 | 7.8% |
| 88ad7134, zstd | 73,700 | 399 | 965 | 6.9% |
| 88ad7134, agents | 76,200 | 372 | 920 | 4.1% |

**The targets of 3 and 2 times are missed, and this stage cannot reach them:** it is under a tenth of such a run, in which storing new flows dominates. The last
two rows include many other changes, and the cause of their further bytes and memory was not isolated.

## What failed

- A pool of zstd's `EncodeAll` crashed tests: the encoder creates a channel, which must not leave its `synctest` bubble. It is now used as a stream.
- A zstd window of 64 KiB, to save an agent's memory, cost 0.25 bytes and missed the target. It is 128 KiB.
- Looking up repeated IDs in the columns themselves took twice as long as in rings of 256, because of bounds checks and one mispredicted branch.
- The first version logged padding in a compressed block, and slots on a resource, without counting them toward a service's limit.

## Open

- The direct scan is far from its floor of 100 ns, and its profile is flat: matching 15%, the writer 19%, hints 16% and summaries 18%.
- If agents' templates exceed a node's 144 MiB, their frames are rebuilt and scanned. An agent could fall back to shared templates.
- A span with over 32 events is inline. Such spans are 54 of the captures' 138 bytes of literals.
