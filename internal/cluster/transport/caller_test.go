package transport_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/transport"
)

func TestRemovedCallerIsRefusedDirectlyAndOnADetour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client, server := startTransports(t)
		intermediary := startServer(t, world, "intermediary")
		var removedStoreID atomic.Uint64
		for index, node := range []*transport.Transport{client, server, intermediary} {
			node.EnableDetours(fixedTopology{serverAddress: "intermediary:1"})
			node.EnableCallerCheck(transport.Caller{StoreID: uint64(index + 1)}, func(caller transport.Caller) bool {
				return caller.StoreID == removedStoreID.Load()
			})
		}
		allowed := transport.Method[echoMessage, echoMessage]{Name: "test.Allowed", AllowsRemovedCaller: true}
		for _, node := range []*transport.Transport{server, intermediary} {
			allowed.Handle(node, func(_ context.Context, request *echoMessage) (*echoMessage, error) { return request, nil })
		}
		requireRefusalAfterRemoval := func() {
			_, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
			require.NoError(t, err)
			removedStoreID.Store(1)
			defer removedStoreID.Store(0)
			_, err = echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
			require.ErrorContains(t, err, "was removed")
			_, err = allowed.Call(t.Context(), client, serverPeer, &echoMessage{})
			require.NoError(t, err)
		}
		requireRefusalAfterRemoval()

		world.Partition(world.GetMachine("client"), world.GetMachine("server"))
		_, _ = echoMethod.CallWithTimeout(t.Context(), 3*time.Second, client, serverPeer, &echoMessage{})
		require.Equal(t, []string{serverAddress}, client.ListDetours())
		requireRefusalAfterRemoval()
	})
}
