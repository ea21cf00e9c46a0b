package transport_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/transport"
)

func TestHandlerOfCancellableMethodStopsWithItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, server := startTransports(t)
		server.SetOwnAddress(serverAddress)
		method := transport.Method[transport.Empty, transport.Empty]{
			Name: "test.Wait", Lane: transport.BulkLane, IsCancellable: true,
		}
		causes := make(chan error, 1)
		method.Handle(server, func(ctx context.Context, _ *transport.Empty) (*transport.Empty, error) {
			<-ctx.Done()
			causes <- ctx.Err()
			return nil, ctx.Err()
		})
		for _, caller := range []*transport.Transport{client, server} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			time.AfterFunc(time.Second, cancel)
			_, err := method.Call(ctx, caller, serverPeer, &transport.Empty{})
			require.ErrorIs(t, err, context.Canceled)
			require.ErrorIs(t, <-causes, context.Canceled)
			_, err = echoMethod.Call(t.Context(), caller, serverPeer, &echoMessage{})
			require.NoError(t, err)
		}
	})
}
