package transport_test

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

// singleDialNetwork completes only its first dial, like TLS on a route that has begun to drop large packets.
type singleDialNetwork struct {
	host.Network
	hasDialed atomic.Bool
}

func (n *singleDialNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.hasDialed.Swap(true) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Dial(ctx, address)
}

func TestPeerWhoseDialsTimeOutIsSilentAlthoughItAnswersPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := simhost.NewWorld(1)
		startServer(t, world, "server").EnableDetours(fixedTopology{})
		network := &singleDialNetwork{Network: world.GetMachine("client").Start().Network}
		client := transport.New(network, slog.New(slog.DiscardHandler))
		defer client.Close()
		client.EnableDetours(fixedTopology{serverAddress: "intermediary:1"})
		controlMethod := echoMethod
		controlMethod.Lane = transport.ControlLane
		_, err := controlMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
		require.NoError(t, err)
		_, err = echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
		require.ErrorIs(t, err, transport.ErrNotSent)
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{serverAddress}, client.ListSilentPeers())
		time.Sleep(10 * time.Second)
		require.Empty(t, client.ListSilentPeers())
	})
}

type twoIntermediaryTopology struct{ fixedTopology }

func (twoIntermediaryTopology) ListIntermediaries(string) []string {
	return []string{"slow:1", "fast:1"}
}

func TestDetourAvoidsAnIntermediaryThatForwardsOnlyPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client, server := startTransports(t)
		slow, fast := startServer(t, world, "slow"), startServer(t, world, "fast")
		for _, node := range []*transport.Transport{client, server, slow, fast} {
			node.EnableDetours(twoIntermediaryTopology{})
		}
		world.GetMachine("slow").SetLink(simhost.Link{BytesPerSecond: 30_000})
		world.Partition(world.GetMachine("client"), world.GetMachine("server"))
		limits := transport.ProbeLimits{TransferSize: 32 << 10}
		require.Error(t, client.ProbePeer(t.Context(), serverPeer, limits))
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{serverAddress}, client.ListUnprobedDetours())

		go client.AvoidSlowRoute(t.Context(), serverPeer, limits)
		time.Sleep(10 * time.Second)
		require.Empty(t, client.ListUnprobedDetours())
		for range 20 {
			require.NoError(t, client.ProbePeer(t.Context(), serverPeer, limits))
			time.Sleep(time.Second)
		}
	})
}

func TestDetourLastsUntilTheDirectRoutePassesAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client := startTriangle(t, fixedTopology{serverAddress: ""})
		source, destination := world.GetMachine("client"), world.GetMachine("server")
		source.SetLink(simhost.Link{BytesPerSecond: 500, Destinations: []*simhost.Machine{destination}})
		world.Partition(source, destination)
		_, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
		require.ErrorContains(t, err, "reachable only through another node")
		world.Heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{serverAddress}, client.ListDetours())
		source.SetLink(simhost.Link{})
		time.Sleep(5 * time.Second)
		require.Empty(t, client.ListDetours())
	})
}
