package metadata

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/test/knownissues"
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

// backlogNetwork does not complete a dial to fullAddress, like a kernel whose listen backlog is full.
type backlogNetwork struct {
	host.Network
	fullAddress *atomic.Value
}

func (n backlogNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.fullAddress.Load() == address {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Dial(ctx, address)
}

// pauseLastNode starts the nodes, and pauses the last one. Its listen backlog is full after a minute.
func (c *testCluster) pauseLastNode() (resume func()) {
	var fullAddress atomic.Value
	for _, node := range c.nodes {
		node.editHost = func(system *host.Host) { system.Network = backlogNetwork{system.Network, &fullAddress} }
	}
	c.startNodes(c.nodes...)
	time.Sleep(10 * time.Second)
	paused := c.nodes[len(c.nodes)-1]
	paused.server.SetPaused(true)
	time.Sleep(time.Minute)
	fullAddress.Store(paused.self.Address)
	return func() {
		fullAddress.Store("")
		paused.server.SetPaused(false)
	}
}

func (c *testCluster) restartInOrder(nodes ...*testNode) {
	for _, node := range nodes {
		node.stop()
		c.crashNodes(node)
		c.startNodes(node)
		time.Sleep(10 * time.Second)
	}
}

func (c *testCluster) hasSilenceAfter(delay time.Duration) bool {
	time.Sleep(delay)
	state := c.nodes[0].GetState()
	return state.IsNearSilence(state.Time)
}

func TestSilenceOfAPausedProcessOutlastsALeaderAndEndsWithThePause(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		resume := c.pauseLastNode()
		defer resume()
		leader, _ := c.findLeader()
		c.restartInOrder(leader)
		require.True(c, c.hasSilenceAfter(18*time.Minute))
		resume()
		require.False(c, c.hasSilenceAfter(150*time.Second))
	})
}

func TestSilenceIsExtendedWhileALiveFollowerIsConnectedToThePausedProcess(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		fullAddresses := make([]atomic.Value, len(c.nodes))
		for index, node := range c.nodes {
			node.editHost = func(system *host.Host) { system.Network = backlogNetwork{system.Network, &fullAddresses[index]} }
		}
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		follower, paused := c.nodes[1], c.nodes[3]
		if leader, _ := c.findLeader(); leader == follower {
			follower = c.nodes[2]
		}
		paused.server.SetPaused(true)
		defer paused.server.SetPaused(false)
		for index, node := range c.nodes {
			if node != follower {
				fullAddresses[index].Store(paused.self.Address)
			}
		}
		require.True(c, c.hasSilenceAfter(19*time.Minute))
		follower.stop()
		require.False(c, c.hasSilenceAfter(20*time.Minute), "the last report of a stopped node extends the silence")
	})
}

func TestSilenceOfAnUnreachableMachineEndsAfter18Minutes(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		for _, other := range c.nodes[:2] {
			c.world.Partition(c.nodes[2].server, other.server)
		}
		require.True(c, c.hasSilenceAfter(17*time.Minute))
		require.False(c, c.hasSilenceAfter(90*time.Second))
	})
}

func TestSilenceOfAPausedProcessOutlastsARestartOfAllOthers(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		defer c.pauseLastNode()()
		c.restartInOrder(c.nodes[:3]...)
		var failure error
		if !c.hasSilenceAfter(18 * time.Minute) {
			failure = errors.New("the silence has ended, although the kernel keeps the clients' connections open")
		}
		knownissues.ExpectFailure(c, failure)
	})
}

// isSilentAfterUpgrade cuts a member off after a migration that another member has missed.
func isSilentAfterUpgrade(t *testing.T, restartsLeader bool) (isSilent bool) {
	runClusterTest(t, 5, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.nodes[4].stop()
		c.crashNodes(c.nodes[4])
		c.nodes = c.nodes[:4]
		time.Sleep(2 * replacementDelay)
		require.Empty(c, c.nodes[0].GetState().Silences)
		c.migrateFromFormatVersion4()
		time.Sleep(time.Minute)
		silent := c.nodes[3]
		defer silent.stop()
		c.world.Isolate(silent.server)
		c.nodes = c.nodes[:3]
		time.Sleep(time.Minute)
		if leader, _ := c.findLeader(); restartsLeader {
			leader.stop()
			c.crashNodes(leader)
			c.startNodes(leader)
		}
		require.NoError(c, c.nodes[0].DeclareLost(c.newContext(), []model.NodeID{"node3", "node4"}))
		time.Sleep(3 * time.Minute)
		state := c.nodes[0].GetState()
		require.Equal(c, model.LatestFormatVersion, state.FormatVersion)
		isSilent = state.IsNearSilence(state.Time)
	})
	return isSilent
}

func TestSilenceOutlastsTheRaiseOfTheFormatVersion(t *testing.T) {
	t.Parallel()
	require.True(t, isSilentAfterUpgrade(t, false))
}

func TestSilenceAfterAMigrationOutlastsItsLeader(t *testing.T) {
	t.Parallel()
	require.True(t, isSilentAfterUpgrade(t, true))
}
