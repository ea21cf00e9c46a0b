package transport_test

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

// resolvingNetwork resolves every address to target.
type resolvingNetwork struct {
	host.Network
	target    string
	dialCount int
}

func (n *resolvingNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	n.dialCount++
	return n.Network.Dial(ctx, n.target)
}

// startStaleClient returns a client whose dials reach the node "other".
func startStaleClient(t *testing.T) (*transport.Transport, *resolvingNetwork) {
	world := simhost.NewWorld(1)
	startServer(t, world, "server")
	startServer(t, world, "other")
	network := &resolvingNetwork{Network: world.GetMachine("client").Start().Network, target: "other:1"}
	client := transport.New(network, slog.New(slog.DiscardHandler))
	t.Cleanup(client.Close)
	return client, network
}

// repeatCall calls peer ten times a second for duration, and returns the last error.
func repeatCall(t *testing.T, client *transport.Transport, peer transport.Peer, duration time.Duration) (err error) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		_, err = echoMethod.Call(t.Context(), client, peer, &echoMessage{})
	}
	return err
}

func TestHostNameThatReachedAnotherNodeIsResolvedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, network := startStaleClient(t)
		pendingResult := make(chan error, 1)
		go func() {
			_, err := echoMethod.Call(t.Context(), client, transport.Peer{Address: serverAddress},
				&echoMessage{Delay: 40 * time.Second})
			pendingResult <- err
		}()
		require.ErrorContains(t, repeatCall(t, client, serverPeer, 3*time.Second), `has reached node "other"`)
		require.LessOrEqual(t, network.dialCount, 4)
		network.target = serverAddress
		require.NoError(t, repeatCall(t, client, serverPeer, 2*time.Second))
		network.dialCount = 0
		require.NoError(t, repeatCall(t, client, transport.Peer{Address: serverAddress}, time.Minute))
		require.Zero(t, network.dialCount, "the connection has reached the expected node")
		require.NoError(t, <-pendingResult)
	})
}

func TestHostNameOfAnUnknownNodeIsResolvedAgain(t *testing.T) {
	for address, expectedDialCount := range map[string]int{serverAddress: 2, "192.0.2.1:1": 1} {
		synctest.Test(t, func(t *testing.T) {
			client, network := startStaleClient(t)
			require.NoError(t, repeatCall(t, client, transport.Peer{Address: address}, 20*time.Second))
			require.Equal(t, expectedDialCount, network.dialCount)
		})
	}
}
