package otlpjson

import (
	"encoding/base64"
	"iter"
	"unicode/utf8"
)

// chunkSize limits the bytes of a value that are encoded at a time. As a multiple of 3, it needs no base64 padding.
const chunkSize = 48 << 10

// Flusher lets an encoder that appends to a buffer stream a value of any size. It may consume output, which ends with a
// whole character, and returns the buffer with which the encoder continues. A nil Flusher keeps all output.
type Flusher func(output []byte) []byte

// FlushIfLarge calls f unless output is small.
func (f Flusher) FlushIfLarge(output []byte) []byte {
	if len(output) < chunkSize || f == nil {
		return output
	}
	return f(output)
}

// AppendEscaped appends text as the content of a JSON string.
func (f Flusher) AppendEscaped(output, text []byte) []byte {
	for chunk := range IterateTextChunks(text) {
		output = appendEscaped(f.FlushIfLarge(output), chunk)
	}
	return output
}

// AppendBase64 appends the standard base64 encoding of data.
func (f Flusher) AppendBase64(output, data []byte) []byte {
	for ; len(data) > chunkSize; data = data[chunkSize:] {
		output = f.FlushIfLarge(base64.StdEncoding.AppendEncode(output, data[:chunkSize]))
	}
	return base64.StdEncoding.AppendEncode(output, data)
}

// IterateTextChunks yields text in chunks of a bounded size, without dividing a UTF-8 sequence.
func IterateTextChunks(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for start := 0; start < len(text); {
			end := min(start+chunkSize, len(text))
			for limit := min(end+utf8.UTFMax-1, len(text)); end < limit && !utf8.RuneStart(text[end]); {
				end++
			}
			if !yield(text[start:end]) {
				return
			}
			start = end
		}
	}
}
