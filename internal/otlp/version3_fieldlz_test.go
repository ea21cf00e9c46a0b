package otlp

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFieldLZFollowsTheDocumentedFormat(t *testing.T) {
	// This is "abc" in slot 0, "de" in slot 1, slot 0's "abcd" with "f", and slot 1's "dea".
	sample := []byte("\x0d\x00\x00\x00" + "\x00\x00\x0cabc" + "\x01\x00\x08de" + "\x00\x20\x04f" + "\x01\x18\x00")
	request, release, err := Decompress(FieldLZ, sample)
	require.NoError(t, err)
	defer release()
	require.Equal(t, "abcdeabcdfdea", string(request))
	_, err = decodeFieldLZ(make([]byte, 12), sample)
	require.ErrorIs(t, err, io.ErrShortBuffer)
	for size := range sample {
		_, err = decodeFieldLZ(make([]byte, 13), sample[:size:size])
		require.Error(t, err, "truncated to %d bytes", size)
	}
	_, err = decodeFieldLZ(make([]byte, 1), []byte("\x01\x00\x00\x00"+"\x00\x08\x00"))
	require.ErrorIs(t, err, errCorruptFieldLZ, "a match without preceding output")
}
