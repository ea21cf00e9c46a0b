package codec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestViewHasTheEncodingOfBytesAndAliasesLongData(t *testing.T) {
	for _, size := range []int{0, 1, 23, 24, 255, 256, 65535, 65536} {
		content := bytes.Repeat([]byte{7}, size)
		encoded := Encode(struct{ First, Second []byte }{content, nil})
		require.Equal(t, encoded, Encode(struct{ First, Second View }{content, nil}))
		var decoded struct{ First, Second View }
		require.NoError(t, Decode(encoded, &decoded))
		require.Equal(t, View(content), decoded.First)
		require.Nil(t, decoded.Second)
		clear(encoded)
		require.Equal(t, size >= 24, bytes.Contains(decoded.First, []byte{0}), "size %d", size)
	}
	require.Error(t, Decode(Encode("text"), new(View)))
}
