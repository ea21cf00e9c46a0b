package upstream

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

const (
	testWindow    = 30 * time.Second
	testClusterID = 7
	// clockOffset is the difference between cluster time and the agent's wall clock.
	clockOffset = time.Hour
)

var (
	refusal = Result{Outcome: Refused, Err: status.Error(codes.Unavailable, "the node is full"), RetryDelay: time.Second}
	limit   = Result{Outcome: Limited, Err: status.Error(codes.Unavailable, "it is limited"), RetryDelay: time.Second}
	broken  = Result{Outcome: Unconfirmed, Err: status.Error(codes.Unavailable, "the connection broke")}
)

// fakeNode is a node of a fakeCluster, whose mutex guards it.
type fakeNode struct {
	agentapi.Node
	isSilent, isDown, isDraining, isOverloaded, isRefusing bool
	clusterID, incarnationID                               uint64
	latency, probeDelay                                    time.Duration
	// results has the next results of Export. The last one repeats.
	results      []Result
	exportCount  int
	lastDeadline model.Time
}

// fakeCluster runs in the virtual time of testing/synctest.
type fakeCluster struct {
	t    *testing.T
	pool *Pool

	mutex sync.Mutex
	nodes []*fakeNode
	// routes maps the reachable addresses to their nodes. A dial of any other address hangs.
	routes                                    map[string]*fakeNode
	dialCount, probeCount, credentialsVersion int
	payloads                                  []string
	sessions                                  []*fakeSession
}

// newFakeCluster has a node for each of names, in the zone that is the name's first letter.
func newFakeCluster(t *testing.T, names ...string) *fakeCluster {
	c := &fakeCluster{t: t, routes: map[string]*fakeNode{}}
	for _, name := range names {
		node := &fakeNode{
			Node:      agentapi.Node{ID: model.NodeID(name), Zone: name[:1], Address: name + ":4317"},
			clusterID: testClusterID, incarnationID: testClusterID, latency: 40 * time.Millisecond, results: []Result{{}},
		}
		c.nodes, c.routes[node.Address] = append(c.nodes, node), node
	}
	return c
}

// startPool runs an agent's pool in zone "a", and lets it settle.
func (c *fakeCluster) startPool(endpoints ...string) *fakeCluster {
	c.pool = NewPool(Config{
		Endpoints: endpoints, Zone: "a", Dial: c.dial, Resolver: c, Logger: slog.New(slog.DiscardHandler),
		EncodeFrame: func([]byte) *frame.Frame { return new(frame.Frame) },
	})
	var running sync.WaitGroup
	running.Go(func() { c.pool.Run(c.t.Context()) })
	c.t.Cleanup(running.Wait)
	time.Sleep(20 * time.Second)
	return c
}

// LookupNetIP knows only the name "cluster".
func (c *fakeCluster) LookupNetIP(_ context.Context, _, name string) ([]netip.Addr, error) {
	if name != "cluster" {
		return nil, errors.New("no such host")
	}
	return []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")}, nil
}

// withNodes calls visit for each of nodes, or for all if there are none.
func (c *fakeCluster) withNodes(visit func(*fakeNode), nodes ...*fakeNode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		if len(nodes) == 0 || slices.Contains(nodes, node) {
			visit(node)
		}
	}
}

func (c *fakeCluster) countExports(nodes ...*fakeNode) (count int) {
	c.withNodes(func(node *fakeNode) { count += node.exportCount }, nodes...)
	return count
}

// getNode returns nil for an empty slot.
func (c *fakeCluster) getNode(slotIndex int) *fakeNode {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if connection := c.pool.connections[slotIndex]; connection != nil {
		return connection.session.(*fakeSession).node
	}
	return nil
}

// deliver sends a request with the default timeout of an SDK.
func (c *fakeCluster) deliver() (Result, time.Duration) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	start := time.Now()
	result := c.pool.Deliver(ctx, Request{MayRetry: func() bool { return true }})
	return result, time.Since(start)
}

// deliverConcurrently starts count requests, interval apart, and waits for them.
func (c *fakeCluster) deliverConcurrently(count int, interval time.Duration, check func(Result, time.Duration)) {
	var requests sync.WaitGroup
	for range count {
		requests.Go(func() { check(c.deliver()) })
		time.Sleep(interval)
	}
	requests.Wait()
}

func getClusterTime() model.Time { return model.Time(time.Now().Add(clockOffset).UnixMilli()) }

type fakeSession struct {
	*fakeCluster
	node               *fakeNode
	credentialsVersion int
	closed             chan struct{}
	closing            sync.Once
}

func (c *fakeCluster) dial(_ context.Context, address, _ string) (Session, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dialCount++
	node := c.routes[address]
	if node == nil {
		node = &fakeNode{isSilent: true}
	}
	session := &fakeSession{fakeCluster: c, node: node, closed: make(chan struct{})}
	session.credentialsVersion = c.credentialsVersion
	c.sessions = append(c.sessions, session)
	return session, nil
}

// closeSessions ends the connections to node, as the end of its process does.
func (c *fakeCluster) closeSessions(node *fakeNode) {
	c.withNodes(func(*fakeNode) {
		for _, session := range c.sessions {
			if session.node == node {
				session.Close()
			}
		}
	}, node)
	synctest.Wait()
}

func (s *fakeSession) copyNode() fakeNode {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *s.node
}

func (s *fakeSession) waitForAnswer(ctx context.Context, latency time.Duration) error {
	for node := s.copyNode(); !node.isDown; node = s.copyNode() {
		select {
		case <-time.After(latency):
			if !s.copyNode().isSilent {
				return nil
			}
		case <-s.closed:
			return broken.Err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return broken.Err
}

func (s *fakeSession) Export(ctx context.Context, payload Payload, arrivalDeadline model.Time) (result Result) {
	s.withNodes(func(node *fakeNode) {
		node.exportCount, node.lastDeadline, result = node.exportCount+1, arrivalDeadline, node.results[0]
		s.payloads = append(s.payloads, string(payload.Data))
		result.Arrival = getClusterTime()
		if node.isRefusing {
			result = refusal
		}
		if node.isDraining {
			result.LeaveRate = 1
		}
		node.results = node.results[min(1, len(node.results)-1):]
	}, s.node)
	if err := s.waitForAnswer(ctx, s.copyNode().latency); err != nil {
		return Result{Outcome: Unconfirmed, Err: err}
	}
	return result
}

func (s *fakeSession) Probe(ctx context.Context, _ model.Time) (agentapi.Topology, error) {
	if err := s.waitForAnswer(ctx, 5*time.Millisecond+s.copyNode().probeDelay); err != nil {
		return agentapi.Topology{}, err
	}
	self := s.copyNode()
	s.withNodes(func(*fakeNode) { s.probeCount++ }, s.node)
	topology := agentapi.Topology{
		ClusterID: self.clusterID, Time: getClusterTime(), Window: testWindow, Self: self.Node,
		IsAvailable: !self.isDraining && !self.isRefusing, IsOverloaded: self.isOverloaded, FrameVersion: 1,
		IncarnationID: self.incarnationID,
	}
	s.withNodes(func(node *fakeNode) {
		if !node.isDraining && !node.isRefusing && self.clusterID == testClusterID &&
			node.incarnationID == self.incarnationID {
			topology.Nodes = append(topology.Nodes, node.Node)
		}
	})
	// Like a node, this lists the agent's zone first.
	rand.Shuffle(len(topology.Nodes), reflect.Swapper(topology.Nodes))
	slices.SortStableFunc(topology.Nodes, func(a, b agentapi.Node) int {
		return cmp.Compare(min(a.Zone, "b"), min(b.Zone, "b"))
	})
	return topology, host.Sleep(ctx, 5*time.Millisecond)
}

func (s *fakeSession) HasOldCredentials() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.credentialsVersion != s.fakeCluster.credentialsVersion
}

func (s *fakeSession) WaitForEnd(ctx context.Context) { _ = notify.Wait(ctx, s.closed) }

func (s *fakeSession) Close() { s.closing.Do(func() { close(s.closed) }) }
