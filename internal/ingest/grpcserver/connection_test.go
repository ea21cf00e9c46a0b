package grpcserver

import (
	"io"
	"math"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func runWithClient(t *testing.T, check func(*testing.T, *frameClient)) {
	runWithServer(t, func(t *testing.T, server *echoServer) { check(t, connectClient(t, server)) })
}

func (c *frameClient) requireEcho() {
	c.t.Helper()
	c.requireFrames("HEADERS 200", "DATA "+framedMessage, "HEADERS 0")
}

func TestMessageInPaddedOneByteFrames(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		client.writeHeaders(1, echoMethod, grpcContentType+"+proto")
		for _, value := range []byte(framedMessage) {
			require.NoError(t, client.WriteDataPadded(1, false, []byte{value}, make([]byte, 200)))
		}
		require.NoError(t, client.WriteData(1, true, nil))
		client.requireEcho()
	})
}

func TestResponseWaitsForTheStreamWindow(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		client := connectClient(t, server, http2.Setting{ID: http2.SettingInitialWindowSize})
		client.writeRequest(1, echoMethod, framedMessage, true)
		client.requireFrames("HEADERS 200")
		require.NoError(t, client.WriteWindowUpdate(1, 6))
		client.requireFrames("DATA " + framedMessage[:6])
		require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2}))
		client.requireFrames("SETTINGS", "DATA bc", "HEADERS 0")
	})
}

func TestMalformedRequestFailsOnlyItsStream(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		for index, data := range []string{"", framedMessage[:7], framedMessage + "x", "\x02" + framedMessage[1:]} {
			client.writeRequest(uint32(1+2*index), echoMethod, data, true)
			client.requireFrames("HEADERS 200 3")
			if len(data) >= len(framedMessage) {
				client.requireFrames("RST_STREAM NO_ERROR")
			}
		}
		client.writeHeaders(11, echoMethod, "application/x-protobuf")
		client.requireFrames("HEADERS 415 3", "RST_STREAM NO_ERROR", "SETTINGS")
		client.writeRequest(13, echoMethod, framedMessage, true)
		client.requireFrames("WINDOW_UPDATE")
		client.requireEcho()
	})
}

func TestProtocolViolationClosesTheConnection(t *testing.T) {
	for code, writeFrame := range map[string]func(*frameClient) error{
		"PROTOCOL_ERROR":     func(c *frameClient) error { return c.WriteData(1, true, nil) },
		"FRAME_SIZE_ERROR":   func(c *frameClient) error { return c.WriteData(1, true, make([]byte, maxFrameSize+1)) },
		"FLOW_CONTROL_ERROR": func(c *frameClient) error { return c.WriteWindowUpdate(0, math.MaxInt32) },
	} {
		runWithClient(t, func(t *testing.T, client *frameClient) {
			require.NoError(t, writeFrame(client))
			client.requireFrames("GOAWAY "+code, "EOF")
		})
	}
}

func TestCancelledStreamGetsNoResponse(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		client.writeRequest(1, slowEchoMethod, framedMessage, true)
		client.writeRequest(3, echoMethod, framedMessage[:6], false)
		require.NoError(t, client.WriteRSTStream(1, http2.ErrCodeCancel))
		require.NoError(t, client.WriteRSTStream(3, http2.ErrCodeCancel))
		time.Sleep(time.Minute)
		client.writeRequest(5, echoMethod, framedMessage, true)
		client.requireEcho()
	})
}

func TestRequestThatStallsWithinAFrameTimesOut(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		client.writeHeaders(1, echoMethod, grpcContentType)
		_, err := io.WriteString(client.socket, "\x00\x00\x08\x00\x01\x00\x00\x00\x01"+framedMessage[:6])
		require.NoError(t, err)
		client.requireFrames("HEADERS 200 14", "RST_STREAM NO_ERROR")
		_, err = io.WriteString(client.socket, framedMessage[6:])
		require.NoError(t, err)
		client.writeRequest(3, echoMethod, framedMessage, true)
		client.requireEcho()
	})
}

func TestStreamsBeyondTheLimitAreRefused(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		for index := range uint32(maxConcurrentStreams + 1) {
			client.writeHeaders(1+2*index, echoMethod, grpcContentType)
		}
		client.requireFrames("RST_STREAM REFUSED_STREAM")
	})
}

func TestOnlyBandwidthProbesAreAcknowledgedLate(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		require.NoError(t, client.WritePing(false, [8]byte([]byte(bandwidthProbePayload))))
		require.NoError(t, client.WritePing(false, [8]byte([]byte("12345678"))))
		client.requireFrames("PING 12345678", "PING "+bandwidthProbePayload)
	})
}

func TestEachBandwidthProbeIsAcknowledged(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		for range 2 {
			require.NoError(t, client.WritePing(false, [8]byte([]byte(bandwidthProbePayload))))
		}
		client.requireFrames("PING "+bandwidthProbePayload, "PING "+bandwidthProbePayload)
	})
}

// The client answers no frame, like a process that is frozen after each request.
func TestOldOrIdleConnectionGetsNoPingAndNoGoAway(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		for index, idleTime := range []time.Duration{0, 12 * time.Second, 4 * time.Minute, 24 * time.Hour} {
			time.Sleep(idleTime)
			client.writeRequest(uint32(1+2*index), echoMethod, framedMessage, true)
			client.requireEcho()
		}
	})
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		var err error
		for count := 0; err == nil && count < 1<<20; count++ {
			err = client.WritePing(false, [8]byte{})
		}
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestShutdownAnswersOpenStreamsAndRefusesNewOnes(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		client := connectClient(t, server)
		client.writeRequest(1, slowEchoMethod, framedMessage, true)
		client.writeRequest(3, echoMethod, framedMessage[:6], false)
		synctest.Wait()
		server.cancel()
		client.requireFrames("GOAWAY NO_ERROR")
		client.writeRequest(5, echoMethod, framedMessage, true)
		client.requireFrames("RST_STREAM REFUSED_STREAM")
		client.requireEcho()
		client.requireFrames("EOF") // the shutdown timeout ends stream 3
	})
}

func TestRefusalClosesTheWindowOfNewStreamsForAPeriod(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.writeHeaders(1, echoMethod, grpcContentType)
		client.writeHeaders(3, "/test/Other", grpcContentType)
		client.requireFrames("HEADERS 200 14", "RST_STREAM NO_ERROR", "SETTINGS", "WINDOW_UPDATE")
		client.writeRequest(5, echoMethod, framedMessage, true)
		client.requireFrames("WINDOW_UPDATE")
		client.requireEcho()
		time.Sleep(closedWindowPeriod)
		client.writeRequest(7, echoMethod, framedMessage, true)
		client.requireFrames("SETTINGS")
		client.requireEcho()
		client.writeRequest(9, echoMethod, framedMessage, true)
		client.requireEcho()
	})
}

func TestWaitingCallGetsItsWindowOrARefusal(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		client := connectClient(t, server)
		client.writeRequest(1, waitingEchoMethod, framedMessage, true)
		client.requireFrames("SETTINGS")
		client.writeHeaders(3, waitingEchoMethod, grpcContentType)
		client.writeHeaders(5, waitingEchoMethod, grpcContentType)
		synctest.Wait()
		require.Zero(t, server.finishedCalls.Load())

		(<-server.waitingCallers).EndWait(nil)
		client.requireEcho()
		(<-server.waitingCallers).EndWait(nil)
		client.requireFrames("WINDOW_UPDATE")
		require.NoError(t, client.WriteData(3, true, []byte(framedMessage)))
		client.requireEcho()
		(<-server.waitingCallers).EndWait(status.Error(codes.Unavailable, refusalMessage))
		client.requireFrames("HEADERS 200 14", "RST_STREAM NO_ERROR")
		require.Zero(t, server.openCalls.Load())

		time.Sleep(time.Minute) // The transfer timeout of the refused call must not end the connection.
		client.writeRequest(7, echoMethod, framedMessage, true)
		client.requireFrames("SETTINGS")
		client.requireEcho()
	})
}
