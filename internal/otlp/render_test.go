package otlp_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/otlptest"
)

func TestEveryByteIsRenderedAtEveryOffsetOfAString(t *testing.T) {
	for _, size := range []int{1, 7, 8, 9, 17} {
		for variant := range 256 * size {
			text := bytes.Repeat([]byte("a"), size)
			text[variant/256] = byte(variant)
			data := otlptest.EncodeField(1, otlptest.EncodeField(3, text))
			actual, err := otlpjson.Flusher(nil).AppendResourceSpansJSON(nil, data)
			require.NoError(t, err)
			expected, err := json.Marshal(string(text))
			require.NoError(t, err)
			require.True(t, utf8.Valid(actual))
			require.JSONEq(t, fmt.Sprintf(`{"schemaUrl":%s}`, expected), string(actual))
		}
	}
}

func TestMalformedTraceIsNotRendered(t *testing.T) {
	for _, field := range [][]byte{{0x80}, otlptest.EncodeVarint(7, 1), otlptest.EncodeAttribute(9, "k", []byte{10, 5})} {
		_, err := otlpjson.AppendJSON(nil, otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, field)))
		require.ErrorContains(t, err, "malformed")
	}
}
