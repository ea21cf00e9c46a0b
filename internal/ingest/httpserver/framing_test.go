package httpserver

import (
	"bufio"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousFramingIsRefused(t *testing.T) {
	const chunks = "1\r\na\r\n0\r\n"
	next := formatRequest("/", "", "b")
	for input, expected := range map[string]string{
		formatRequest("/", "transfer-encoding: chunked\r\n", chunks+"\r\n"):       "400 .*both",
		"POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks + "\r\n": "400 .*HTTP/1.0",
		chunkedHead + chunks + "\n":                                               "503 .*invalid trailer",
		chunkedHead + chunks + "A: b\n\r\n":                                       "503 .*invalid trailer",
		chunkedHead + chunks + "POST / HTTP/1.1\r\nContent-Length: 40\r\n\r\n":    "503 .*invalid trailer",
		chunkedHead + chunks + "POST /a:b HTTP/1.1\r\nContent-Length: 40\r\n\r\n": "503 .*invalid trailer",
	} {
		runWithServer(t, func(_ *testing.T, server *echoServer) {
			server.sendText(input + next)
			server.requireResponses(expected, "EOF")
		})
	}
}

func TestRefusedBodyIsReadIfItsClientHasNotWaitedForContinue(t *testing.T) {
	runWithServer(t, func(_ *testing.T, server *echoServer) {
		server.sendText(strings.TrimSuffix(formatRequest("/refused", "Expect: 100-continue\r\n", "ab"), "ab"))
		for _, part := range []string{"a", "b"} {
			time.Sleep(2 * lingerTimeout)
			server.sendText(part)
		}
		server.requireResponses("503 refused", "EOF")
	})
}

func TestHealthCheckOfTheWholeServerSucceeds(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *echoServer) {
		server.sendText("OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n")
		require.Zero(t, server.openCalls.Load())
		server.sendText("POST / HTTP/1.1\r\n\r\n")
		server.requireResponses("200 $", "400 .*Host", "EOF")
	})
}

func drawEditedRequests(random *rand.Rand) (input string) {
	requests := []string{
		formatRequest("/", "", "abc"), formatRequest("/", "", "0\r\n\r\n"),
		formatRequest("/", "", formatRequest("/", "", "")),
		chunkedHead + "2;x=y\r\nfg\r\n0\r\n\r\n", chunkedHead + "a\r\n0123456789\r\n0\r\nA: b\r\n\r\n",
	}
	insertions := []string{
		"", "\r", "\n", "\r\n", " ", "\t", "0", "1", "+", ";", ":", ",", "\x00", "Content-Length: 3\r\n",
		"Transfer-Encoding: chunked\r\n",
	}
	for range 4 {
		input += requests[random.IntN(len(requests))]
	}
	for range random.IntN(3) {
		offset := random.IntN(len(input))
		input = input[:offset] + insertions[random.IntN(len(insertions))] + input[offset+random.IntN(2):]
	}
	return input
}

// readBodies returns the bodies of the requests that net/http finds in input before its first error.
func readBodies(input string) (bodies []string) {
	for reader := bufio.NewReader(strings.NewReader(input)); ; {
		for next, _ := reader.Peek(1); string(next) == "\r" || string(next) == "\n"; next, _ = reader.Peek(1) {
			_, _ = reader.Discard(1)
		}
		request, err := http.ReadRequest(reader)
		if err != nil {
			return bodies
		}
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return bodies
		}
		bodies = append(bodies, string(body))
	}
}

func TestAcceptedBodiesEqualThoseOfNetHTTP(t *testing.T) {
	random, acceptedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 1000 {
		input, partSize := drawEditedRequests(random), 1+random.IntN(200)
		expected := readBodies(input)
		runWithServer(t, func(t *testing.T, server *echoServer) {
			go func() {
				for start := 0; start < len(input); start += partSize {
					_, _ = io.WriteString(server.socket, input[start:min(start+partSize, len(input))]) // The server may close.
				}
			}()
			for ; ; acceptedCount++ {
				response, err := http.ReadResponse(server.responses, nil)
				if err != nil || response.StatusCode != http.StatusOK {
					return
				}
				body, _ := io.ReadAll(response.Body)
				require.NoError(t, response.Body.Close())
				require.NotEmpty(t, expected, "%q", input)
				require.Equal(t, expected[0], string(body), "%q", input)
				expected = expected[1:]
			}
		})
	}
	require.Greater(t, acceptedCount, 2000)
}
