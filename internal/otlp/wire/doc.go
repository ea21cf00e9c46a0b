// Package wire has the protobuf schema of OTLP traces, and reads, validates, normalizes and writes its messages
// without building an object tree.
//
// It follows protobuf's rules: fields come in any order, the last occurrence of a scalar or oneof counts, occurrences
// of a singular message are merged, and unknown fields are kept.
package wire
