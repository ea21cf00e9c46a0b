# The OTLP scanner

## Problem

Every span is scanned once, with a budget of 200 ns, and whatever passes must later be extracted and rendered without
fail. pdata's full decode takes about 3,600 ns, fails a whole request for one ID of the wrong length, and stops at 100
nested messages, below our 64 levels of attribute nesting (up to 192 messages). So pdata is only the test oracle.

One schema table drives validation, normalization, JSON rendering and JSON parsing, and one function decides whether a
span is accepted, so the steps cannot disagree. Fast paths only recognize an encoding that is certainly valid; anything
else takes the table-driven path.

## Speed

`BenchmarkScan`, 365-byte spans, fastest pass of each of three alternating runs on a busy AMD EPYC. Means were 230 to 420.

| Step | ns/span |
|---|---|
| A field reader, and a fast path for each attribute | 193, 196, 298 |
| One loop over consecutive attributes whose keys are no tag keys | 167, 172, 184 |
| The three IDs at fixed offsets | 156, 158, 175 |

- UTF-8 is checked only in strings that enter a label. All others are repaired when a trace is stored.
- `ExtractTraces` (70 to 100 ns a span of the request) reads 18 bytes of each foreign span. That would be wrong for a span
  that repeats `trace_id`, where the last one counts. Rather than walk all fields of every span for a case that no encoder
  produces, the scanner detects it and the receiver logs that request in normal form.
- `MergeFragments` first hashed every span's comparison form: 4,500 to 5,600 ns a span. Hashing only spans whose ID repeats
  gives 2,900 to 3,700.
- JSON is transcoded with the `jsontext` tokenizer in about 5,500 ns a span, within the 7,000 target, so I wrote no
  tokenizer.

## Semantics

- **Labels are a hashed sum of terms.** Hashing a list of values by key position would change every fingerprint whenever
  a tag key is added, and announce every flow as new.
- **Map order** does not count in a label, since encoders iterate hash maps. I first used the same form to detect exact
  copies; the comparison with pdata showed that it dropped a span that differs, so there are now two forms.
- **Invalid UTF-8 is U+FFFD in labels too.** Otherwise two representatives could render identically.
- **Unknown fields are stored.** They were first dropped, because JSON cannot show them. But the export is protobuf and
  can, and P4 says "unchanged". They distinguish copies, and are no part of a label.
- **A parent or link ID of the wrong length rejects its span.** Stored unchanged, it makes pdata fail the whole record or
  export request (`SpanID.UnmarshalProto`), so something acknowledged would fail to decode. Padded or removed, it breaks
  "unchanged". Reading "an invalid trace or span ID" as any of the span's IDs is the one choice that breaks no promise.
- **A limit on repeated resources.** A 2 MB request with a 1 MB resource and 30,000 one-span traces extracts to 30 GB, on
  every node that takes the work over. Fetches are bounded by span count, so the scanner refuses such a request. Storing
  each resource once would not remove the need: every record that is read or exported repeats it. The limit first counted
  changes of trace ID, which refused two interleaved traces too. It now counts distinct IDs, for large resources only.

Fuzzing against pdata and protobuf-go (1.1 million inputs, and 440,000 for JSON) found nothing further.

## A second pass for speed

The same binary scans a span in 160 or in 300 ns from one second to the next, apparently depending on the core's other
hardware thread. So the instruction count matters more than cache misses. The cells are the fastest pass in each of
four alternating runs, sorted.

| Scanner | Generated | astronomy |
|---|---|---|
| With [index version 2](index-encoding.md), which cost about 10 ns | 171, 304, 312, 313 | 302, 437, 523, 541 |
| Name, kind, times, flags and an empty status without the field reader; plain attributes of events and resources skipped | 140, 147, 240, 255 | 267, 287, 479, 487 |
| Attributes without bounds checks; ASCII checked in words | 124, 152, 224, 226 | 262, 263, 463, 503 |

The old and the new scanner gave equal results on 930,000 captured requests with one changed byte.

Not writing a JSON tokenizer was the wrong choice: transcoding was half of a JSON cluster's user time. The transcoder
now reads delimiters, plain strings, plain integers and whole string attributes itself. `jsontext` still reads every
other value and describes errors. I did not measure those parts separately. Both versions agreed on 500,000 edited
documents.

| Mean ns a span, three alternating runs | Generated | astronomy | elastic-otel-demo |
|---|---|---|---|
| `jsontext` | 3,568, 5,241, 5,566 | 5,033, 7,427, 7,097 | 5,205, 7,490, 7,825 |
| Own tokens | 1,657, 1,900, 1,827 | 2,490, 2,850, 2,740 | 2,501, 2,797, 2,710 |

Three nodes and the generator on two cores, at 40,000 JSON spans/s, went from 50,600, 51,900 and 55,500 spans per
CPU-second at aff8c3d to 78,600, 89,000 and 73,900. That includes the other changes up to 8cd524c. One run at
100,000 spans/s, which saturated the cores (p99 0.9 s), gave 114,000.

## A third pass, with little gain

Running the old and the new benchmark at the same time on one core gives both the same interference. Repeated ratios then
mostly agree within 2 points. The cells are the change in the time of `BenchmarkScanAndCompress`.

| Change | Generated | astronomy | elastic-otel-demo | |
|---|---|---|---|---|
| Numeric attributes without a call, and a key filter of 256 entries instead of 64 | 0, +1% | -4% | -5% | kept |
| Reusing the term of a recently seen tag attribute, with the next row | -3, -3% | 0, -4% | -4% | under 1% of a node's time |
| Empty `trace_state` and `parent_span_id` among the leading IDs | 0, +1% | 0, -1% | 0% | no gain |
| A cache of span layouts (`experiments/span-layout-cache.patch`) | +10, +27% | +14% | +17% | slower |

The cache skips a span that equals an earlier one of its request outside a mask of variable bits. 77% of the generated spans
have an earlier one with their name and size, and I expected to save a third. Finding the entry and building the masks cost
more than the parsing that they replaced. In a cluster's profile it gained nothing either.

A fast path for events came with [field compression](field-compression.md), which needs their boundaries.
