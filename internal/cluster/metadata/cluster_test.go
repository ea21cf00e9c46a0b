package metadata

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

const (
	testShardCount = 2
	recordPath     = "/data/" + bootstrap.RecordFileName
	locationPath   = "/data/" + bootstrap.LocationFileName
)

// testCluster runs the metadata and consensus services of several nodes in virtual time.
type testCluster struct {
	*testing.T
	world *simhost.World
	nodes []*testNode
	// isInitialized is false until the first start of a node, which then calls CreateCluster like an operator.
	isInitialized bool
	restoreCount  int
}

type testNode struct {
	*Service
	cluster  *testCluster
	server   *simhost.Machine
	self     state.Member
	settings model.Settings
	seeds    []string
	editHost func(*host.Host)

	spanCount *atomic.Uint64
	// stop ends the process gracefully, and exited receives the result of Run.
	stop   func()
	exited chan error
}

// runClusterTest calls test with nodeCount nodes that have not been started.
func runClusterTest(t *testing.T, nodeCount int, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, world: simhost.NewWorld(1)}
		for index := range nodeCount {
			self := statetest.NewMember(index)
			c.nodes = append(c.nodes, &testNode{
				cluster: c, server: c.world.GetMachine(self.Machine), self: *self, stop: func() {},
				seeds:    []string{"node0:1", "node1:1", "node2:1"},
				settings: model.Settings{Window: 2 * time.Second, PartitionCount: 8, ShardCount: testShardCount},
			})
		}
		defer func() {
			for _, node := range c.nodes {
				node.stop()
			}
			time.Sleep(time.Minute)
		}()
		test(c)
	})
}

func (n *testNode) start() {
	t := n.cluster
	n.self.Process.RunID++
	system := n.server.Start()
	if n.editHost != nil {
		n.editHost(&system)
	}
	logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", n.self.Process.Node)
	peers := transport.New(system.Network, logger)
	peers.SetOwnNode(n.getID())
	peers.SetOwnAddress(n.self.Address)
	listener, err := system.Network.Listen(n.self.Address)
	require.NoError(t, err)
	require.NoError(t, errors.Join(system.Disk.MkdirAll("/data", 0o700), host.SyncDirectory(system.Disk, "/")))
	groups, err := consensus.New(consensus.Config{
		Host: system, Directory: "/data/raft", Process: n.self.Process, Address: n.self.Address,
		Transport: peers, Logger: logger,
	})
	require.NoError(t, err)
	for shard := range model.Shard(testShardCount) {
		groups.OpenGroup(consensus.GetShardGroup(shard), newMachine())
	}
	service, err := New(bootstrap.Config{
		Host: system, Directory: "/data", Self: n.self, Seeds: n.seeds,
		Settings: n.settings, ExpectedNodeCount: len(t.nodes), Consensus: groups, Transport: peers, Logger: logger,
		NonWaitingDisk: system.Disk,
	})
	require.NoError(t, err)
	spanCount, exited := new(atomic.Uint64), make(chan error, 1)
	service.SetStatusSource(func() (status state.NodeStatus) {
		if state := service.GetState(); state.Version != 0 {
			status = statetest.BuildCurrentStatus(state, service.config.Self.Process.Node)
		}
		status.Counters.SpansAccepted = spanCount.Load()
		return status
	})

	stopTransport := startTask(func(ctx context.Context) {
		context.AfterFunc(ctx, peers.Close)
		peers.Serve(listener)
	})
	stopGroups := startTask(func(ctx context.Context) { logger.Info("consensus stopped", "error", groups.Run(ctx)) })
	stopService := startTask(func(ctx context.Context) { exited <- service.Run(ctx) })
	n.Service, n.spanCount, n.exited = service, spanCount, exited
	stopCreation := func() {}
	if !t.isInitialized {
		t.isInitialized = true
		stopCreation = startTask(func(ctx context.Context) { _ = createCluster(ctx, service) })
	}
	n.stop = func() {
		stopCreation()
		stopService()
		stopGroups()
		stopTransport()
	}
}

// createCluster repeats CreateCluster until its outcome is certain.
func createCluster(ctx context.Context, service *Service) error {
	for {
		err := service.Bootstrap.CreateCluster(ctx)
		isCertain := err == nil || errors.Is(err, bootstrap.ErrClusterExists) || errors.Is(err, control.ErrRejected)
		if isCertain || host.Sleep(ctx, state.RetryDelay) != nil {
			return err
		}
	}
}

// startTask runs task in a goroutine, and returns a function that cancels it and waits for it.
func startTask(task func(context.Context)) func() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (n *testNode) getID() model.NodeID { return n.self.Process.Node }

func (n *testNode) wipeDisk() {
	n.server.WipeDisk()
	n.self.Process.StoreID += 1000
}

// newContext returns a context for one operation.
func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	c.Cleanup(cancel)
	return ctx
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.start()
	}
	for _, node := range nodes {
		require.NoError(c, node.WaitUntilJoined(c.newContext()), node.getID())
	}
}

func (c *testCluster) crashNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.server.Crash()
	}
	for _, node := range nodes {
		node.stop()
	}
}

func (c *testCluster) waitUntil(description string, isReached func() bool) {
	c.Helper()
	for start := time.Now(); !isReached(); time.Sleep(100 * time.Millisecond) {
		require.Less(c, time.Since(start), 2*time.Minute, fmt.Sprint("waiting until ", description))
	}
}

// findLeader returns the metadata leader and the other nodes.
func (c *testCluster) findLeader() (leader *testNode, others []*testNode) {
	c.waitUntil("there is one leader", func() bool {
		others = nil
		for _, node := range c.nodes {
			if node.leader.Load() != nil {
				leader = node
			} else {
				others = append(others, node)
			}
		}
		return len(others) == len(c.nodes)-1
	})
	return leader, others
}

// requireProgress waits until the frontier of each of nodes has passed its current time.
func (c *testCluster) requireProgress(nodes ...*testNode) {
	c.Helper()
	for _, node := range nodes {
		require.NoError(c, node.WaitUntilJoined(c.newContext()), node.getID())
		epoch := node.GetState().Settings.GetEpoch(node.GetTime())
		c.waitUntil("the frontier advances", func() bool { return node.GetState().Frontier > epoch })
	}
}

func (c *testCluster) waitForExit(node *testNode) error {
	c.waitUntil("the process exits", func() bool { return len(node.exited) > 0 })
	node.stop()
	return <-node.exited
}

func (c *testCluster) openStream(writer, follower *testNode) *state.Stream {
	stream, err := writer.OpenStream(c.newContext(), follower.self.Process)
	require.NoError(c, err)
	require.Equal(c, stream, writer.GetState().Streams[stream.ID])
	return stream
}

// migrateFromFormatVersion4 stops c.nodes with a stored snapshot of that version as their last entry, and starts them.
func (c *testCluster) migrateFromFormatVersion4() {
	c.stopAtFormatVersion(model.FormatVersion4)
	c.startNodes(c.nodes...)
}

func (c *testCluster) stopAtFormatVersion(version model.FormatVersion) {
	leader, _ := c.findLeader()
	state := leader.machine.getState().Clone()
	state.Version, state.FormatVersion, state.ColdStartTime = state.Version+100, version, 0
	require.NoError(c, leader.proposeEntry(c.newContext(), &entry{Delta: encodeStoredSnapshot(state)}))
	c.crashNodes(c.nodes...)
}

const day = 24 * time.Hour
