package grpcserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestCallerIsAbandonedAfterTimeoutResetOrClose(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		client := connectClient(t, server)
		client.timeout = "999m"
		client.writeRequest(1, slowEchoMethod, framedMessage, true)
		client.requireFrames("HEADERS 200 1")
		client.timeout = "1M"
		client.writeRequest(3, slowEchoMethod, framedMessage, true)
		require.NoError(t, client.WriteRSTStream(3, http2.ErrCodeCancel))
		time.Sleep(2 * time.Second)
		client.writeRequest(5, slowEchoMethod, framedMessage, true)
		require.NoError(t, client.socket.Close())
		time.Sleep(2 * time.Second)
		require.Zero(t, server.finishedCalls.Load())
	})
}

func TestParseTimeout(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"2H": 2 * time.Hour, "2M": 2 * time.Minute, "2S": 2 * time.Second, "2m": 2 * time.Millisecond,
		"2u": 2 * time.Microsecond, "2n": 2, "0S": 1, "99999999H": 24 * time.Hour,
		"": 0, "S": 0, "22": 0, "-2S": 0, "123456789S": 0,
	} {
		require.Equal(t, expected, parseTimeout(text), text)
	}
}
