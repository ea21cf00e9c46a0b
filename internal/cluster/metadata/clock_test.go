package metadata

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

func TestBriefJumpOfMostWallClocksCausesNoStep(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		for range 3 {
			for _, offset := range []time.Duration{8 * day, 0} {
				c.nodes[0].server.SetClockOffset(offset)
				c.nodes[1].server.SetClockOffset(offset)
				time.Sleep(5 * time.Second)
			}
		}
		time.Sleep(10 * time.Second)
		c.requireCorrectTime(0, c.nodes...)
	})
}

func TestJumpOfAMonotonicClockChangesNoTime(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		for _, node := range c.nodes {
			node.server.AdvanceMonotonicClock(8 * day)
			c.requireCorrectTime(0, c.nodes...)
		}
	})
}

func TestProcessStopsAfterAJumpOfBothOfItsClocks(t *testing.T) {
	t.Parallel()
	for _, isLeader := range []bool{false, true} {
		runClusterTest(t, 3, func(c *testCluster) {
			c.startNodes(c.nodes...)
			faulty, others := c.findLeader()
			if !isLeader {
				faulty, others[0] = others[0], faulty
			}
			faulty.advanceClocks(8 * day)
			faulty.Refusals.ConfirmGap(faulty.Clock.GetMonotonicTime()) // As if only voters with the same jump had answered.
			require.Greater(c, faulty.GetTime().Sub(others[0].GetTime()), 7*day)
			require.ErrorIs(c, c.waitForExit(faulty), clock.ErrJumped)
			c.requireCorrectTime(0, others...)
			faulty.server.Crash()
			c.startNodes(faulty)
			c.requireCorrectTime(0, c.nodes...)
		})
	}
}

func TestMovedClusterIgnoresOneWrongClock(t *testing.T) {
	t.Parallel()
	for wrongIndex := range 3 {
		runClusterTest(t, 3, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(5 * time.Second)
			c.crashNodes(c.nodes...)
			time.Sleep(time.Hour)
			var seeds []string
			for _, node := range c.nodes {
				node.self.Address = fmt.Sprintf("%s:2", node.getID())
				seeds = append(seeds, node.self.Address)
			}
			for _, node := range c.nodes {
				node.seeds = seeds
			}
			c.nodes[wrongIndex].server.SetClockOffset(8 * day)
			c.startNodes(c.nodes...)
			c.requireCorrectTime(0, c.nodes...)
		})
	}
}

func TestClockOfADistantNodeIsNotBehind(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.world.SetNetworkLatency(simhost.Latency{Min: 50 * time.Millisecond, Max: 51 * time.Millisecond})
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		for _, node := range c.nodes {
			require.InDelta(c, time.Now().UnixMilli(), int64(node.GetTime()), 10)
		}
	})
}

const proxyResponseDelay = 80 * time.Millisecond

// delayedResponseNetwork delays the responses on all connections that a node dials, including those to itself.
type delayedResponseNetwork struct{ host.Network }

func (n delayedResponseNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	delayed := &delayedReadConnection{Conn: connection, chunks: make(chan receivedChunk, 1<<10)}
	go delayed.receiveChunks()
	return delayed, nil
}

// delayedReadConnection delivers each byte proxyResponseDelay after its arrival, however many reads precede it.
type delayedReadConnection struct {
	net.Conn
	chunks chan receivedChunk
	unread []byte
}

type receivedChunk struct {
	data       []byte
	receivedAt time.Time
}

func (c *delayedReadConnection) receiveChunks() {
	defer close(c.chunks)
	buffer := make([]byte, 4<<10)
	for {
		size, err := c.Conn.Read(buffer)
		if err != nil {
			return
		}
		c.chunks <- receivedChunk{bytes.Clone(buffer[:size]), time.Now()}
	}
}

func (c *delayedReadConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		chunk, isOpen := <-c.chunks
		if !isOpen {
			return 0, io.EOF
		}
		time.Sleep(proxyResponseDelay - time.Since(chunk.receivedAt))
		c.unread = chunk.data
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

func TestClusterTimeDoesNotDriftBehindAProxyThatDelaysResponses(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		for _, node := range c.nodes {
			node.editHost = func(system *host.Host) { system.Network = delayedResponseNetwork{system.Network} }
		}
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		c.requireCorrectTime(0, c.nodes...)
		leader, others := c.findLeader()
		c.crashNodes(leader)
		time.Sleep(time.Minute)
		c.requireCorrectTime(0, others...)
	})
}
