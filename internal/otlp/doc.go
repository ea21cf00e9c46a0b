// Package otlp reads OTLP trace requests in their protobuf encoding, without building an object tree.
//
// A request passes through it in this order:
//
//	Decompress, otlpjson.TranscodeJSON   payload -> ExportTraceServiceRequest
//	Scanner.ScanAndEncode                request -> span summaries and a record of Columns
//	Extractor                            logged record or request -> one fragment per trace ID
//	stored.Merger                        fragments -> stored trace
//	stored.Trace.VisitParts              stored trace -> parts in normal form
//	otlpjson.AppendJSON, DescribeTrace   part -> API responses
//
// Invariants:
//   - If Scan accepts a request, every later step succeeds on it and sees exactly the spans that Scan summarized.
//   - Every step follows protobuf's rules: fields come in any order, the last occurrence of a scalar or oneof
//     counts, occurrences of a singular message are merged, and unknown fields are kept.
//   - A record of Columns yields the same summaries and the same fragments, byte for byte, as its request.
//   - Each byte of invalid UTF-8 in a string stands for U+FFFD, in labels and in stored traces.
//   - Label hashes are part of the fingerprint, so they never change (docs/formats/labels.md).
package otlp
