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

const longRoundTripTime = 200 * time.Millisecond

// slowStartNetwork adds longRoundTripTime and TCP's slow start, which simhost lacks, to its outgoing connections.
type slowStartNetwork struct{ host.Network }

func (n slowStartNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(longRoundTripTime)
	connection, err := n.Network.Dial(ctx, address)
	return &slowStartConnection{Conn: connection, windowSize: 10 * 1460}, err
}

type slowStartConnection struct {
	net.Conn
	windowSize int
}

// Write also has the delay of a response of the same size.
func (c *slowStartConnection) Write(data []byte) (int, error) {
	time.Sleep(longRoundTripTime)
	for size := len(data); size > c.windowSize; c.windowSize *= 2 {
		size -= c.windowSize
		time.Sleep(2 * longRoundTripTime)
	}
	return c.Conn.Write(data)
}

func TestProbeAllowsForSlowStartButNotForLowBandwidth(t *testing.T) {
	for isUsable, link := range map[bool]simhost.Link{true: {}, false: {BytesPerSecond: 100_000}} {
		synctest.Test(t, func(t *testing.T) {
			world := simhost.NewWorld(1)
			startServer(t, world, "server").EnableDetours(fixedTopology{})
			world.GetMachine("server").SetLink(link)
			network := slowStartNetwork{world.GetMachine("client").Start().Network}
			client := transport.New(network, slog.New(slog.DiscardHandler))
			defer time.Sleep(time.Minute) // The connection's last Write ends.
			defer client.Close()
			err := client.ProbePeer(t.Context(), serverPeer, transport.ProbeLimits{TransferSize: 256 << 10})
			require.Equal(t, isUsable, err == nil, err)
		})
	}
}
