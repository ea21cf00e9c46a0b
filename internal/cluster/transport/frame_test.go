package transport

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/priority"
)

func TestFrameOfNewerVersionIsRefused(t *testing.T) {
	header := [frameHeaderSize]byte{protocolVersion + 1}
	conn := frameConn{reader: bufio.NewReader(bytes.NewReader(header[:]))}
	_, err := conn.readFrame()
	require.EqualError(t, err, "unsupported peer protocol version 5: this build supports versions 3 to 4")
}

func TestChunkedFrameArrivesWhole(t *testing.T) {
	senderSocket, receiverSocket := net.Pipe()
	sender, receiver := newFrameConn(t.Context(), nil, senderSocket), newFrameConn(t.Context(), nil, receiverSocket)
	sender.gate.Store(priority.NewGate())
	receiver.gate.Store(priority.NewGate())
	var parts [][]byte
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{bulkChunkSize - frameHeaderSize, 0, 1, 3*bulkChunkSize + 5, bulkChunkSize, 7} {
		parts = append(parts, make([]byte, size))
		_, _ = random.Read(parts[len(parts)-1])
	}
	result := make(chan error, 1)
	outgoing := &frame{version: protocolVersion, attachment: Attachment{Parts: parts}}
	go func() { result <- sender.writeFrame(t.Context(), outgoing) }()
	received, err := receiver.readFrame()
	require.NoError(t, err)
	require.NoError(t, <-result)
	require.True(t, bytes.Equal(bytes.Join(parts, nil), received.attachment.Data))
}
