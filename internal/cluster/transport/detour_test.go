package transport_test

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/transport"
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
