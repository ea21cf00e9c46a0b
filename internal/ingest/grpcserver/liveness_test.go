package grpcserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func (c *frameClient) answerProbe() {
	c.t.Helper()
	c.requireFrames("PING " + livenessPayload)
	require.NoError(c.t, c.WritePing(true, [8]byte([]byte(livenessPayload))))
}

func TestDelayedRequestWaitsForTheCancellationBehindIt(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		client := connectClient(t, server)
		client.timeout = "5S"
		time.Sleep(5 * time.Second)
		client.writeRequest(1, echoMethod, framedMessage, true)
		client.writeRequest(3, echoMethod, framedMessage, true)
		time.Sleep(time.Second)
		require.NoError(t, client.WriteRSTStream(1, http2.ErrCodeCancel))
		client.answerProbe()
		client.requireEcho()
		require.EqualValues(t, 1, server.finishedCalls.Load())
	})
}

func TestDelayedAcknowledgementConfirmsNothing(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		client := connectClient(t, server)
		time.Sleep(maxConfirmationAge / 2)
		client.writeRequest(1, echoMethod, framedMessage, true)
		client.requireFrames("PING " + livenessPayload)
		client.requireEcho() // The previous confirmation is still valid.

		time.Sleep(maxConfirmationAge)
		client.writeRequest(3, echoMethod, framedMessage, true)
		require.NoError(t, client.WritePing(true, [8]byte([]byte(livenessPayload))))
		client.requireFrames("PING " + livenessPayload)
		require.NoError(t, client.socket.Close())
		synctest.Wait()
		require.EqualValues(t, 1, server.finishedCalls.Load())
	})
}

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

func TestExpiredConnectionAcceptsStreamsUntilARoundTripAfterGoAway(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		time.Sleep(maxConnectionAge + 1)
		client.writeRequest(1, echoMethod, framedMessage, true)
		client.requireFrames("GOAWAY NO_ERROR")
		client.writeRequest(3, slowEchoMethod, framedMessage, true)
		client.answerProbe()
		client.requireFrames("GOAWAY NO_ERROR")
		client.requireEcho()
		client.requireEcho()
		client.requireFrames("EOF")
	})
}

func TestDenialAsksTheClientToReconnect(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.writeHeaders(1, deniedMethod, grpcContentType)
		client.requireFrames("GOAWAY NO_ERROR")
	})
}

func TestConnectionOfGRPCJSDoesNotExpire(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.userAgent = "OTel-OTLP-Exporter-JavaScript/0.223.3 grpc-node-js/1.14.0"
		time.Sleep(maxConnectionAge + 1)
		client.writeRequest(1, echoMethod, framedMessage, true)
		client.answerProbe()
		client.requireEcho()
	})
}

func TestEarlyProbeWithoutAResponseIsSentOnceARequestNeedsIt(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		time.Sleep(maxConfirmationAge / 2)
		client.writeHeaders(1, echoMethod, grpcContentType)
		require.NoError(t, client.WriteRSTStream(1, http2.ErrCodeCancel))
		time.Sleep(maxConfirmationAge / 2)
		client.writeRequest(3, echoMethod, framedMessage, true)
		client.answerProbe()
		client.requireEcho()
	})
}
