package export

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

func TestRetryAfterIsRead(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "7")
		writer.WriteHeader(http.StatusTooManyRequests)
	}))
	defer server.Close()
	backend, err := NewBackend(host.NewSystemHost().Network, server.URL, nil)
	require.NoError(t, err)
	defer backend.Close()
	_, err = backend.sendRequest(t.Context(), new(exportRequest))
	require.Equal(t, 7*time.Second, getRetryAfter(err))
}

func TestOnlyAnOTLPResponseAcknowledges(t *testing.T) {
	for response, isValid := range map[[2]string]bool{
		{"", ""}: true, {"application/x-protobuf", "\n\x00"}: true, {"application/json", `{"partialSuccess":{}}`}: true,
		{"text/html; charset=utf-8", ""}: false, {"text/plain", "ok"}: false, {"application/json", `{"data":[]}`}: false,
	} {
		_, err := decodeResponse(response[0], []byte(response[1]))
		require.Equal(t, isValid, err == nil, response)
	}
}

func TestInvalidEndpointIsRefusedWithoutItsSecret(t *testing.T) {
	for _, endpoint := range []string{"127.0.0.1:4317", "ftp://127.0.0.1", "https://user:secret@127.0.0.1"} {
		_, err := NewBackend(nil, endpoint, nil)
		require.ErrorContains(t, err, "SCHEME://HOST:PORT")
		require.NotContains(t, err.Error(), "secret")
	}
}
