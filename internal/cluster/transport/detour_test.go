package transport_test

import (
	"bytes"
	"context"
	"fmt"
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

// fixedTopology maps the address of a member to its intermediary.
type fixedTopology map[string]string

func (f fixedTopology) ListIntermediaries(address string) []string {
	if intermediary, isMember := f[address]; isMember {
		return []string{intermediary}
	}
	return nil
}

func (fixedTopology) DrawRouteCheckDelay() time.Duration { return 0 }

// startTriangle starts a client, a server and an intermediary that knows intermediaryTopology.
func startTriangle(t *testing.T, intermediaryTopology fixedTopology) (*simhost.World, *transport.Transport) {
	t.Helper()
	world, client, server := startTransports(t)
	client.EnableDetours(fixedTopology{serverAddress: "intermediary:1"})
	server.EnableDetours(fixedTopology{})
	startServer(t, world, "intermediary").EnableDetours(intermediaryTopology)
	_, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
	require.NoError(t, err)
	return world, client
}

func TestCallsTakeADetourUntilThePartitionHeals(t *testing.T) {
	for _, blocked := range [][2]string{{"client", "server"}, {"server", "client"}} {
		synctest.Test(t, func(t *testing.T) {
			world, client := startTriangle(t, fixedTopology{serverAddress: ""})
			world.PartitionOneWay(world.GetMachine(blocked[0]), world.GetMachine(blocked[1]))
			_, err := echoMethod.CallWithTimeout(t.Context(), 3*time.Second, client, serverPeer, &echoMessage{})
			require.ErrorContains(t, err, "reachable only through another node")

			data := bytes.Repeat([]byte("data"), 1<<18)
			for range 10 {
				request := &echoMessage{Text: "text", Delay: 3 * time.Second}
				request.Parts = [][]byte{data}
				response, err := echoMethod.Call(t.Context(), client, serverPeer, request)
				require.NoError(t, err)
				require.Equal(t, "text", response.Text)
				require.Equal(t, data, response.Data)
			}
			_, err = echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{Text: "fail"})
			require.ErrorContains(t, err, "requested failure")

			appendMethod := echoMethod
			appendMethod.Lane = transport.AppendLane
			_, err = appendMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
			require.ErrorIs(t, err, transport.ErrNotSent)
			require.Equal(t, []string{serverAddress}, client.ListDetours())

			world.Heal()
			time.Sleep(2 * time.Second)
			require.Empty(t, client.ListDetours())
		})
	}
}

// countingNetwork counts the calls of Dial.
type countingNetwork struct {
	host.Network
	dialCount atomic.Int32
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Network.Dial(ctx, address)
}

func TestClosedTransportChecksNoRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &countingNetwork{Network: simhost.NewWorld(1).GetMachine("client").Start().Network}
		client := transport.New(network, slog.New(slog.DiscardHandler))
		client.EnableDetours(fixedTopology{})
		client.Close()
		_, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
		require.Error(t, err)
		time.Sleep(time.Minute)
		require.LessOrEqual(t, network.dialCount.Load(), int32(1))
	})
}

func TestSlowOrPausedPeerGetsNoDetour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client := startTriangle(t, fixedTopology{serverAddress: ""})
		time.AfterFunc(10*time.Second, func() { world.GetMachine("server").SetPaused(true) })
		time.AfterFunc(20*time.Second, func() { world.GetMachine("server").SetPaused(false) })
		_, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{Delay: time.Minute})
		require.NoError(t, err)
	})
}

func TestIntermediaryForwardsOnlyToMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client := startTriangle(t, fixedTopology{})
		world.Partition(world.GetMachine("client"), world.GetMachine("server"))
		_, err := echoMethod.CallWithTimeout(t.Context(), 10*time.Second, client, serverPeer, &echoMessage{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Empty(t, client.ListDetours())
	})
}

// largeTopology has the intermediary for every address, and the delay of a large cluster. It counts the lookups.
type largeTopology struct{ lookupCount atomic.Int64 }

func (l *largeTopology) ListIntermediaries(string) []string {
	l.lookupCount.Add(1)
	return []string{"intermediary:1"}
}

func (*largeTopology) DrawRouteCheckDelay() time.Duration { return time.Second }

// callUnreachablePeers cuts peerCount peers off from the client or, if arePaused, pauses them. It calls each once.
func callUnreachablePeers(t *testing.T, peerCount int, arePaused bool) (*transport.Transport, *largeTopology) {
	t.Helper()
	world, client, _ := startTransports(t)
	forwarder := new(largeTopology)
	client.EnableDetours(new(largeTopology))
	startServer(t, world, "intermediary").EnableDetours(forwarder)
	for index := range peerCount {
		name := fmt.Sprint("peer", index)
		startServer(t, world, name).EnableDetours(fixedTopology{})
		if arePaused {
			world.GetMachine(name).SetPaused(true)
			t.Cleanup(func() { world.GetMachine(name).SetPaused(false) })
		} else {
			world.Partition(world.GetMachine("client"), world.GetMachine(name))
		}
		go func() {
			_, _ = echoMethod.CallWithTimeout(t.Context(), 2*time.Second, client, transport.Peer{Address: name + ":1"},
				&echoMessage{})
		}()
	}
	return client, forwarder
}

func TestForwardedPingsDoNotGrowWithTheNumberOfFailedPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, forwarder := callUnreachablePeers(t, 40, true)
		time.Sleep(10 * time.Second)
		require.Positive(t, forwarder.lookupCount.Load())
		// The client checks one peer at a time. A forwarded ping also makes the intermediary check that peer itself.
		require.Less(t, forwarder.lookupCount.Load(), int64(60))
	})
}

func TestOneDetourDoesNotMultiplyThePingsOfFailedPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client, server := startTransports(t)
		forwarder := new(pingCounter)
		client.EnableDetours(new(largeTopology))
		server.EnableDetours(fixedTopology{})
		startServer(t, world, "intermediary").EnableDetours(forwarder)
		world.Partition(world.GetMachine("client"), world.GetMachine("server"))
		_, _ = echoMethod.CallWithTimeout(t.Context(), 2*time.Second, client, serverPeer, &echoMessage{})
		time.Sleep(3 * time.Second)
		require.Equal(t, []string{serverAddress}, client.ListDetours())
		for index := range 200 {
			peer := transport.Peer{Address: fmt.Sprint("absent", index, ":1")}
			go func() { _, _ = echoMethod.CallWithTimeout(t.Context(), 2*time.Second, client, peer, &echoMessage{}) }()
		}
		time.Sleep(3 * time.Second)
		require.LessOrEqual(t, forwarder.count.Load(), int64(50))
		time.Sleep(time.Minute)
		require.LessOrEqual(t, forwarder.count.Load(), int64(250), "each peer is pinged once, and then one at a time")
	})
}

// pingCounter counts and refuses the calls that its node is asked to forward, except those to serverAddress.
type pingCounter struct {
	fixedTopology
	count atomic.Int64
}

func (p *pingCounter) ListIntermediaries(address string) []string {
	if address == serverAddress {
		return []string{""}
	}
	p.count.Add(1)
	return nil
}

func TestNodeWithOneDetourFindsItsOthersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := callUnreachablePeers(t, 40, false)
		time.Sleep(6 * time.Second)
		require.Len(t, client.ListDetours(), 40)
	})
}
