package metadata

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
)

// patternCounter counts the occurrences of pattern in the writes to the connections that it has dialled.
type patternCounter struct {
	host.Network
	pattern []byte
	count   atomic.Int64
}

type countedConn struct {
	net.Conn
	counter *patternCounter
}

func (p *patternCounter) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := p.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return countedConn{conn, p}, nil
}

func (c countedConn) Write(data []byte) (int, error) {
	c.counter.count.Add(int64(bytes.Count(data, c.counter.pattern)))
	return c.Conn.Write(data)
}

// countInRequests returns the running count of pattern in the node's requests. It must precede start.
func (n *testNode) countInRequests(pattern []byte) *atomic.Int64 {
	counter := &patternCounter{pattern: pattern}
	n.editHost = func(system *host.Host) { counter.Network, system.Network = system.Network, counter }
	return &counter.count
}

// startWithoutLeader starts all nodes, and returns 10 s after it has partitioned the founders from each other and
// from their intermediaries.
func (c *testCluster) startWithoutLeader() {
	c.startNodes(c.nodes...)
	time.Sleep(10 * time.Second)
	for index, founder := range c.nodes[:state.GroupSize] {
		for _, other := range c.nodes[:index] {
			c.world.Partition(founder.server, other.server)
		}
		intermediaries := founder.ListIntermediaries(founder.self.Address)
		for _, other := range c.nodes[state.GroupSize:] {
			if slices.Contains(intermediaries, other.self.Address) {
				c.world.Partition(founder.server, other.server)
			}
		}
	}
	time.Sleep(10 * time.Second)
}

func TestOperationsOfALargeClusterWaitForALeaderWithoutCalls(t *testing.T) {
	t.Parallel()
	runClusterTest(t, state.LargeClusterSize, func(c *testCluster) {
		const operationCount = 100
		writer := c.nodes[30]
		callCount := writer.countInRequests([]byte("RunControlStep"))
		c.startWithoutLeader()
		require.False(c, writer.hasLeaderContact())
		for _, founder := range c.nodes[:state.GroupSize] {
			require.NotContains(c, founder.ListIntermediaries(founder.self.Address), writer.self.Address)
		}
		callCount.Store(0)
		var operations errgroup.Group
		for range operationCount {
			operations.Go(func() error {
				_, err := writer.sendOperation(c.Context(), control.Operation{RunControlStep: true})
				return err
			})
		}
		time.Sleep(10 * time.Second)
		countWithoutLeader := callCount.Load()
		c.world.Heal()
		require.NoError(c, operations.Wait())
		require.Zero(c, countWithoutLeader)
		require.GreaterOrEqual(c, callCount.Load(), int64(operationCount))
	})
}

func TestFormerLeaderThatRedirectsIsNotProbed(t *testing.T) {
	t.Parallel()
	runClusterTest(t, state.GroupSize+1, func(c *testCluster) {
		node := c.nodes[state.GroupSize]
		probeCount := node.countInRequests(make([]byte, transport.DefaultProbeSize))
		c.startWithoutLeader()
		require.False(c, node.hasLeaderContact())
		probeCount.Store(0)
		time.Sleep(10 * time.Second)
		require.Zero(c, probeCount.Load())

		limits := transport.ProbeLimits{TransferSize: transport.DefaultProbeSize}
		require.NoError(c, node.config.Transport.ProbePeer(c.newContext(), c.nodes[0].self.GetPeer(), limits))
		require.EqualValues(c, 1, probeCount.Load())
	})
}
