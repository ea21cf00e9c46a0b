package grpcserver

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestHeaderBlockInheritsNoFieldOfThePreviousOne(t *testing.T) {
	var decoder fieldDecoder
	fields, err := decoder.decodeBlock([]byte("\x83\x57\x05token"))
	require.NoError(t, err)
	require.Equal(t, requestFields{method: "POST", authorization: "token", size: 93}, fields)
	fields, err = decoder.decodeBlock([]byte("\x83"))
	require.NoError(t, err)
	require.Equal(t, requestFields{method: "POST", size: 43}, fields)
	_, err = decoder.decodeBlock([]byte("\x57\x05tok"))
	require.ErrorIs(t, err, http2.ConnectionError(http2.ErrCodeCompression))
}

func TestInputMayBeDividedAtAnyByte(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		var input bytes.Buffer
		recorder := &frameClient{Framer: http2.NewFramer(&input, nil), t: t}
		require.NoError(t, recorder.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 1, PadLength: 3, Priority: http2.PriorityParam{Weight: 1}, EndHeaders: true,
			BlockFragment: []byte("\x83\x04\x0a" + echoMethod + "\x0f\x10\x10" + grpcContentType),
		}))
		require.NoError(t, recorder.WriteDataPadded(1, true, []byte(framedMessage), make([]byte, 2)))
		require.NoError(t, recorder.WritePing(false, [8]byte([]byte("12345678"))))
		recorder.writeRequest(3, echoMethod, framedMessage, true)
		for _, value := range input.Bytes() {
			_, err := client.socket.Write([]byte{value})
			require.NoError(t, err)
			synctest.Wait()
		}
		client.requireEcho()
		client.requireFrames("PING 12345678")
		client.requireEcho()
	})
}

func TestOversizedHeadersFailTheirRequestAndThenTheConnection(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		// The first field enters the table, and each further byte repeats it.
		block := "\x40\x01x\x7f\x01" + strings.Repeat("y", 128) + strings.Repeat("\xbe", maxHeaderListSize/128)
		require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 1, EndHeaders: true, BlockFragment: []byte(block),
		}))
		client.requireFrames("HEADERS 200 3", "RST_STREAM NO_ERROR", "SETTINGS")
		require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: []byte{0x83}}))
		for range maxHeaderBlockSize / maxFrameSize {
			require.NoError(t, client.WriteContinuation(3, false, bytes.Repeat([]byte{0x83}, maxFrameSize)))
		}
		client.requireFrames("GOAWAY PROTOCOL_ERROR", "EOF")
	})
}
