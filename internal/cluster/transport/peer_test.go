package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/transport"
)

func TestOnlyTheNamedNodeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client := startTriangle(t, fixedTopology{serverAddress: ""})
		requireNamesAreChecked := func(peer transport.Peer) {
			for _, accepted := range []transport.Peer{peer, {Address: peer.Address}} {
				_, err := echoMethod.Call(t.Context(), client, accepted, &echoMessage{})
				require.NoError(t, err)
			}
			_, err := echoMethod.Call(t.Context(), client, transport.Peer{Node: "other", Address: peer.Address}, &echoMessage{})
			require.ErrorContains(t, err, `has reached node "`+string(peer.Node))
		}
		requireNamesAreChecked(serverPeer)

		world.Partition(world.GetMachine("client"), world.GetMachine("server"))
		_, _ = echoMethod.CallWithTimeout(t.Context(), 3*time.Second, client, serverPeer, &echoMessage{})
		require.Equal(t, []string{serverAddress}, client.ListDetours())
		requireNamesAreChecked(serverPeer)

		client = startServer(t, world, "local")
		client.SetOwnAddress("local:1")
		requireNamesAreChecked(transport.Peer{Node: "local", Address: "local:1"})
	})
}
