package transport

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFrameOfNewerVersionIsRefused(t *testing.T) {
	header := [frameHeaderSize]byte{protocolVersion + 1}
	conn := frameConn{reader: bufio.NewReader(bytes.NewReader(header[:]))}
	_, err := conn.readFrame()
	require.EqualError(t, err, "unsupported peer protocol version 4: this build supports version 3")
}
