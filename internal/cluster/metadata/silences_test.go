package metadata

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

// renamingNetwork resolves the name node2 to 192.0.2.1, where nothing answers, until hasMoved.
type renamingNetwork struct {
	host.Network
	hasMoved *atomic.Bool
}

func (n renamingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == "192.0.2.1:1" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Dial(ctx, address)
}

func (n renamingNetwork) LookupNetIP(_ context.Context, _, name string) ([]netip.Addr, error) {
	if name != "node2" || n.hasMoved.Load() {
		return nil, &net.DNSError{Name: name, IsNotFound: true}
	}
	return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
}

func TestReplacementUnderTheSameNameDoesNotEndASilence(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		var hasMoved atomic.Bool
		for _, node := range c.nodes {
			node.editHost = func(system *host.Host) {
				network := renamingNetwork{system.Network, &hasMoved}
				system.Network, system.Resolver = network, network
			}
		}
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		c.crashNodes(c.nodes[2])
		time.Sleep(10 * time.Second)
		hasMoved.Store(true)
		c.startNodes(c.nodes[2])
		time.Sleep(3 * time.Minute)
		state := c.nodes[0].GetState()
		require.True(c, state.IsNearSilence(state.Time))
	})
}
