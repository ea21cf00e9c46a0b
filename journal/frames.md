# Frames

**Problem.** The agent scanned a request, searched it for card numbers and compressed it. The node then decompressed it, scanned it again and
encoded it as columns, which was a third of its time ([profile](where-the-time-goes.md)). The agent can send the columns.

## Choices

Only the chosen options were built. The figures of the others are from an earlier prototype.

| Question | Options | Choice |
|---|---|---|
| Entry IDs | A table for each connection; content hashes; or the node's own IDs, returned in a receipt | The node's IDs, at 2 bytes for each entry of a frame. A table needs frames in order, which admission, cancellation and hedging all break. A hash costs 16 bytes and a lookup. |
| Validating a template | Rules for each kind of part (400 lines in the prototype), or building it again from one of its own spans | Building it again, in 5 lines. The node accepts exactly the templates that its scan would make. |
| Anything unusual | An error for each case, or rebuilding the request | Rebuilding. A frame then means an OTLP request, only the scan rejects content, and a differential test has one oracle. Limits, quotas and full dictionaries use the same path. |
| More than 65,534 entries | Wider IDs with eviction of single entries, or several dictionaries | Several. The log already has a generation in each record, and agents leave a node within 3 minutes, so whole dictionaries expire. |
| A shape's first template | Use it, or wait for a second match | Wait. It has one span's values as constants, and in the prototype 562 agents used up the IDs in 10 s. |
| Masking | Mask the columns, or only detect in them | Detect. A request with a card number takes `MaskRequest` and a second encoding, so there is one masker. Such requests cost more than before. |
| Merging small requests | | Not built. At 670 spans/s and 32 a request, a delay of 50 ms would merge about two. |

## Stages

`BenchmarkFrames` interleaves 100 hosts, so its memory is cold. These are the fastest passes of three runs on a virtual machine with varying steal time, in ns a span.

| Spans | Node: frame | Node: zstd, scan, encode | Agent: scan, check, encode | `MaskRequest` alone | Bytes: frame; zstd |
|---|---|---|---|---|---|
| Generated, 512 | 94-154 | 510-685 | 460-722 | 611-647 | 65; 93 |
| Generated, 32 | 146-274 | 818-1,140 | 665-1,481 | 470-676 | 68; 123 |
| Captured, 512 | 181-254 | 450-677 | 676-1,057 | 622-1,130 | 56; 62 |
| Captured, 32 | 230-324 | 819-1,291 | 1,061-1,822 | 731-1,171 | 74; 102 |

The node's estimated floor is about 50: 25 for summaries, 15 for reading rows, 10 for two passes over 65 bytes. Captured spans add the
decompression of their literals. The agent's is about 400: 100 for the scan and the columns, and the rest for receiving 370 to 600 bytes and sending 60.

## The agent

`bench/agent-cost.sh` ran both binaries at the same time, three times. In µs a span:

| Load | OTLP with snappy | Frames |
|---|---|---|
| 670 spans/s, 512 a request: generated; captured | 3.7-4.2; 4.5-5.2 | 2.5-3.4; 3.2-3.8 |
| 670 spans/s, 32 a request | 20-25; 22-27 | 17-21; 18-23 |
| Saturated | 1.9-2.4; 2.4-3.6 | 1.0-1.2; 1.35-1.95 |
| RSS at 670 spans/s, MB | 35 | 39-41 |

The first version saved 38% and 30% when saturated (one provisional run on a busy machine), and the final one saves 47 to 51% and 44 to 46%. The difference is
three changes, which were not timed apart. Their shares of the first profile were: a loop over packed digits, 11% on generated spans, now without branches; the
search of long texts, 13% on captured spans, now behind a filter; and a pooled buffer for each record, 6%. At 32 spans a request the profile is flat, and encoding is 18% of it.

## The cluster

Three nodes on three cores, with TLS, 2,000 hosts and 20 s buckets, so storing has 30 times its default share. The runs in one cell are consecutive, and those of the last
two columns ran at the same time. All were verified. In spans per server CPU-second:

| Load | 43a59d3, zstd | zstd | Agents |
|---|---|---|---|
| 600,000 spans/s, 512 a request | 323,000; 410,000; 440,000 | 425,000; 425,000 | 452,000; 494,000 |
| 200,000 spans/s, 32 a request | 110,000; 139,000; 153,000 | 146,000; 145,000 | 102,000; 155,000 |
| 400,000 spans/s, 20,000 services, 1,200 hosts, 25 s buckets, high steal time | | 287,000 | 282,000 |

So frames alone gain 6 to 16% at 512 spans a request, and nothing measurable in the other rows. The target was twice. In one node profile, decoding frames was 5% of the time, so
the rest of the gap is elsewhere. These costs are new, and none is measured alone:

- Each agent has two connections and probes both every 12 s. That is 330 calls a second here, beside 1,170 requests.
- An agent had sent only 3,000 to 15,000 spans by the end of a run, so it was still learning templates. Agents keep those across connections.
- Each epoch's log still defines every template that it uses, so 20,000 services log no fewer bytes than before.

## What failed

- The generator's agents stalled for 4 to 6 s at the start of each run. A profile showed the generator's page faults, template learning and handshakes.
- A third run of the first two rows, and five of six longer runs with agents, were stopped by a time limit before they had printed a result, as was one of six with zstd. The machine
  had high steal time, and the cause was not isolated. Two later runs did not hang and had no violation. In one, on overloaded cores, 1,000 agents took about 35 s to connect.
- 16,000 random edits of frames missed the removal of two checks, and random texts missed a filter that was off by one. Crafted cases now cover them.
- 56 bytes for a captured span miss the target of 45. In the prototype, zstd over the frame gave 48.

## Endless templates

A connection beyond its quota of definitions needs an error, but an honest agent reaches that quota too, if an SDK puts IDs into attribute keys.

| Option | Outcome |
|---|---|
| Reject the frame for good | Loses spans that a node accepts as OTLP. |
| Reject it, and let the agent send OTLP | Loses nothing, but costs a round trip and about three times the bytes, and the node scans the request either way. |
| **Save the spans, refuse the definitions, and say so in a header** | Chosen. The agent logs the message once for each connection. |
