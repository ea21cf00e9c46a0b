// Package otlp reads OTLP trace requests in their protobuf encoding, without building an object tree.
//
// A request passes through it in this order:
//
//	Decompress, TranscodeJSON   payload -> ExportTraceServiceRequest
//	Scanner.Scan                request -> span summaries, before the acknowledgement
//	ExtractTraces               logged request -> one fragment per trace ID
//	MergeFragments              fragments -> stored trace, in normal form
//	AppendJSON, DescribeTrace   stored trace -> API responses
//
// Invariants:
//   - If Scan accepts a request, every later step succeeds on it and sees exactly the spans that Scan summarized.
//   - Every step follows protobuf's rules: fields come in any order, the last occurrence of a scalar or oneof
//     counts, occurrences of a singular message are merged, and unknown fields are ignored.
//   - Each byte of invalid UTF-8 in a string stands for U+FFFD, in labels and in stored traces.
//   - Label hashes are part of the fingerprint, so they never change (docs/formats/labels.md).
package otlp

import "fmt"

const (
	// MaxRequestSize is the limit on a request's size after decompression.
	MaxRequestSize = 64 << 20
	// MaxNesting is the limit on the arrays and maps that enclose one another in an attribute value.
	MaxNesting = 64

	// Every extracted trace has its own copy of the resource and the scope, so a small request could expand to
	// terabytes. maxRepeatedSize bounds the further copies of what exceeds exemptContextSize in each of them.
	exemptContextSize = 16 << 10
	maxRepeatedSize   = 256 << 20
)

// The errors for a request that exceeds a limit.
var (
	ErrTooLarge = fmt.Errorf("request exceeds the size limit of %d MiB after decompression", MaxRequestSize>>20)
	ErrTooDeep  = fmt.Errorf("attribute nesting exceeds the depth limit of %d", MaxNesting)

	ErrContextTooLarge = fmt.Errorf(
		"resources and scopes over %d KiB exceed the limit of %d MiB when copied to each trace",
		exemptContextSize>>10, maxRepeatedSize>>20)
)
