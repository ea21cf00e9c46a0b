package metadata

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
)

// slowReadNetwork sleeps in each read of a dialed connection, so a response that needs more reads takes longer.
type slowReadNetwork struct{ host.Network }

func (n slowReadNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return slowReadConnection{connection}, nil
}

type slowReadConnection struct{ net.Conn }

func (c slowReadConnection) Read(buffer []byte) (int, error) {
	defer time.Sleep(proxyResponseDelay / 2)
	return c.Conn.Read(buffer)
}

func TestClusterTimeIsWithinTheToleranceBehindAProxyWithAnUnevenDelay(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		checkClocks := func(nodes []*testNode) {
			time.Sleep(time.Minute)
			for range 500 {
				for _, node := range nodes {
					offset := (time.Duration(int64(node.GetTime())-time.Now().UnixMilli()) * time.Millisecond).Abs()
					require.LessOrEqual(c, offset, state.ClockTolerance)
				}
				time.Sleep(20 * time.Millisecond)
			}
		}
		for _, node := range c.nodes {
			node.editHost = func(system *host.Host) { system.Network = slowReadNetwork{system.Network} }
		}
		c.startNodes(c.nodes...)
		checkClocks(c.nodes)
		leader, others := c.findLeader()
		c.crashNodes(leader)
		checkClocks(others)
	})
}
