package verify

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/testkit/loadgen"
)

func TestUnreachableNodeFailsNoRead(t *testing.T) {
	t.Parallel()
	listener := newPipeListener()
	server := http.Server{Handler: newScenario(1).server.newHandler()}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	load := &loadgen.Config{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if address == "removed:1" {
			return nil, syscall.EHOSTUNREACH
		}
		return listener.DialContext(ctx)
	}}
	client := newAPIClient(load, &Config{APIs: []string{"removed:1", "member:1"}})
	for range 3 * failedSkipCount {
		require.NoError(t, client.getJSON(t.Context(), "/api/v1/stats", new(any)))
	}
	client = newAPIClient(load, &Config{APIs: []string{"removed:1"}})
	require.ErrorIs(t, client.getJSON(t.Context(), "/api/v1/stats", new(any)), syscall.EHOSTUNREACH)
}
