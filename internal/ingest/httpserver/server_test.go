package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/connlimit"
	"flowdedup/internal/testkit/simhost"
)

const (
	transferTimeout = 30 * time.Second
	chunkedHead     = "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
)

// echoServer answers with the body after a second. It refuses /refused, and lets /waiting wait for admission.
type echoServer struct {
	t              *testing.T
	socket         net.Conn
	responses      *bufio.Reader
	cancel         context.CancelFunc
	waitingCallers chan Caller
	openCalls      atomic.Int64
	// headCount counts the parsed heads, and receivedSize the bytes of all bodies.
	headCount, receivedSize atomic.Int64
}

type echoCall struct {
	server    *echoServer
	caller    Caller
	isWaiting bool
	body      []byte
}

func (s *echoServer) StartCall(request *http.Request, _ int64, caller Caller) (Call, error) {
	s.openCalls.Add(1)
	call := &echoCall{server: s, caller: caller, isWaiting: request.URL.Path == "/waiting"}
	if call.isWaiting {
		s.waitingCallers <- caller
	}
	if request.URL.Path == "/refused" {
		return call, errors.New("refused")
	}
	return call, nil
}

func (c *echoCall) IsWaiting() bool { return c.isWaiting }

func (c *echoCall) Resume(refusal error) error {
	c.isWaiting = false
	return refusal
}

func (c *echoCall) AppendData(data []byte) error {
	c.server.receivedSize.Add(int64(len(data)))
	c.body = append(c.body, data...)
	return nil
}

func (c *echoCall) EndBody() {
	time.AfterFunc(time.Second, func() {
		c.server.openCalls.Add(-1)
		c.caller.SendResponse(Response{Status: http.StatusOK, Body: c.body})
	})
}

func (c *echoCall) Fail(cause error) Response {
	c.server.openCalls.Add(-1)
	return Response{Status: http.StatusServiceUnavailable, Body: []byte(cause.Error())}
}

func (s *echoServer) routeRequest(request *http.Request) http.Handler {
	s.headCount.Add(1)
	if request.URL.Path == "/routed" {
		return http.NotFoundHandler()
	}
	return nil
}

func runWithServer(t *testing.T, check func(*testing.T, *echoServer)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		listener, server := simhost.NewLoopback(), &echoServer{t: t, cancel: cancel, waitingCallers: make(chan Caller, 1000)}
		done := make(chan error)
		go func() {
			done <- Serve(ctx, listener, Config{
				NewHandler: func(*tls.ConnectionState, string) Handler { return server }, Route: server.routeRequest,
				Connections: connlimit.NewTable(1), TransferTimeout: transferTimeout, IdleTimeout: time.Hour,
				GetShutdownTimeout: func() time.Duration { return 5 * time.Second },
			})
		}()
		t.Cleanup(func() {
			require.NoError(t, <-done)
			require.Zero(t, server.openCalls.Load(), "each call ends exactly once")
		})
		var err error
		server.socket, err = listener.DialContext(t.Context())
		require.NoError(t, err)
		server.responses = bufio.NewReader(server.socket)
		check(t, server)
	})
}

func formatRequest(path, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n%s\r\n%s", path, len(body), headers, body)
}

func (s *echoServer) sendText(text string) {
	_, err := io.WriteString(s.socket, text)
	require.NoError(s.t, err)
	synctest.Wait()
}

// requireResponses requires the prefixes of "status body" for the next responses. "EOF" is the connection's end.
func (s *echoServer) requireResponses(prefixes ...string) {
	s.t.Helper()
	for _, prefix := range prefixes {
		if prefix == "EOF" {
			_, err := s.responses.ReadByte()
			require.ErrorIs(s.t, err, io.EOF)
			continue
		}
		response, err := http.ReadResponse(s.responses, nil)
		require.NoError(s.t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(s.t, errors.Join(err, response.Body.Close()))
		require.Regexp(s.t, "^"+prefix, fmt.Sprintf("%d %s", response.StatusCode, body))
	}
}

func TestPipelinedRequestsMayBeDividedAtAnyByte(t *testing.T) {
	input := formatRequest("/", "", "abc") + "\r\n" + formatRequest("/", "", "") + formatRequest("/refused", "", "de") +
		chunkedHead + "2;x=y\r\nfg\r\nA\r\n0123456789\r\n0\r\nTrailer: z\r\n\r\n" + formatRequest("/routed", "", "h") +
		"POST / HTTP/1.0\nContent-Length: 1\n\ni"
	for _, partSize := range []int{1, 2, 7, len(input)} {
		runWithServer(t, func(_ *testing.T, server *echoServer) {
			for start := 0; start < len(input); start += partSize {
				server.sendText(input[start:min(start+partSize, len(input))])
			}
			server.requireResponses("200 abc$", "200 $", "503 refused", "200 fg0123456789$", "404 ", "200 i$", "EOF")
		})
	}
}

func TestHeadIsParsedAgainUnlessOnlyItsLengthDiffers(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		for _, body := range []string{"a", "", strings.Repeat("b", 12), "c"} {
			server.sendText(formatRequest("/", "Authorization: 1\r\n", body))
			server.requireResponses("200 " + body + "$")
		}
		require.EqualValues(t, 1, server.headCount.Load())
		server.sendText(formatRequest("/", "Authorization: 2\r\n", "d"))
		server.requireResponses("200 d$")
		require.EqualValues(t, 2, server.headCount.Load())
		server.sendText(formatRequest("/", "Content-Length: 1\r\n", "e") + formatRequest("/", "Content-Length: 1\r\n", "fg"))
		server.requireResponses("200 e$", "400 .*multiple Content-Length", "EOF")
	})
}

func TestMalformedRequestEndsTheConnection(t *testing.T) {
	for input, expected := range map[string]string{
		"\x16\x03\x01":                     "400 this port serves HTTP/1.1",
		"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n": "400 this port serves HTTP/1.1",
		formatRequest("/", "Transfer-Encoding : chunked\r\n", ""):         "400 the header name",
		formatRequest("/", "Transfer-Encoding: gzip\r\n", ""):             "400 unsupported transfer encoding",
		formatRequest("/", strings.Repeat("A: b\r\n", maxHeadSize/6), ""): "431 ",
		chunkedHead + "-1\r\n":                           "503 .*invalid chunk size",
		chunkedHead + "1\nx":                             "503 .*invalid chunk size",
		chunkedHead + "1\r\nxy\r\n":                      "503 .*does not end with CRLF",
		chunkedHead + strings.Repeat("0", 2*maxHeadSize): "503 .*exceeds",
		chunkedHead + "2\r\nx":                           "503 i/o timeout",
	} {
		runWithServer(t, func(_ *testing.T, server *echoServer) {
			server.sendText(input)
			server.requireResponses(expected, "EOF")
		})
	}
}

func TestBodyOfAWaitingRequestStaysUnread(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		body := strings.Repeat("a", 3*headReadSize)
		for refusal, expected := range map[error]string{nil: "200 a", errors.New("overloaded"): "503 overloaded"} {
			server.receivedSize.Store(0)
			go func() { _, _ = io.WriteString(server.socket, formatRequest("/waiting", "", body)) }()
			caller := <-server.waitingCallers
			time.Sleep(time.Second)
			synctest.Wait()
			require.Zero(t, server.receivedSize.Load())
			require.LessOrEqual(t, len(caller.(*exchange).connection.held), headReadSize)
			caller.EndWait(refusal)
			server.requireResponses(expected)
			caller.EndWait(errors.New("this must not affect the next request"))
			synctest.Wait()
		}
	})
}

func TestContinueIsSentOnlyForAnAdmittedRequest(t *testing.T) {
	runWithServer(t, func(_ *testing.T, server *echoServer) {
		server.sendText(strings.TrimSuffix(formatRequest("/waiting", "Expect: 100-continue\r\n", "a"), "a"))
		(<-server.waitingCallers).EndWait(nil)
		server.requireResponses("100 ")
		server.sendText("a" + strings.TrimSuffix(formatRequest("/refused", "Expect: 100-continue\r\n", "a"), "a"))
		server.requireResponses("200 a$", "503 refused", "EOF")
	})
}

func TestIdleConnectionEndsAfterItsTimeout(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		time.Sleep(time.Hour - time.Second)
		server.sendText(formatRequest("/", "", "a"))
		server.requireResponses("200 a$")
		start := time.Now()
		server.requireResponses("EOF")
		require.Equal(t, time.Hour, time.Since(start))
	})
}

func TestShutdownAnswersOnlyTheCurrentRequest(t *testing.T) {
	runWithServer(t, func(_ *testing.T, server *echoServer) {
		server.sendText(formatRequest("/", "", "a") + formatRequest("/", "", "b"))
		server.cancel()
		server.requireResponses("200 a$", "EOF")
	})
}

// FuzzConnection checks that no input panics, blocks shutdown or leaks a call.
func FuzzConnection(f *testing.F) {
	f.Add(formatRequest("/", "", "abc") + formatRequest("/waiting", "Expect: 100-continue\r\n", "d"))
	f.Add(formatRequest("/refused", "", "abc") + chunkedHead + "1\r\na\r\n0\r\n\r\nHEAD /routed HTTP/1.1\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		runWithServer(t, func(_ *testing.T, server *echoServer) {
			go func() { _, _ = io.WriteString(server.socket, input) }() // The server may close the connection first.
			time.AfterFunc(time.Minute, server.cancel)
			_, _ = io.Copy(io.Discard, server.socket)
		})
	})
}
