// Package consensustest runs consensus services on simulated machines within one test. It works in
// real time and inside testing/synctest.
package consensustest

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// Cluster is a set of nodes. Its methods, and those of its nodes except GetInstance, belong to the
// test's goroutine.
type Cluster struct {
	World *simhost.World
	Nodes []*Node
	t     testing.TB
	setup func(*Instance)
}

// Node is a machine that runs at most one Instance.
type Node struct {
	consensus.Peer
	Machine *simhost.Machine
	// DiscardCount counts the replicas that the node has logged as discarded.
	DiscardCount atomic.Int32
	// HasUnreadableRows makes opening a file of attached rows for reading fail with EIO.
	HasUnreadableRows atomic.Bool
	cluster           *Cluster
	startCount        uint64
	instance          atomic.Pointer[Instance]
}

func (n *Node) countDiscard(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.MessageKey && strings.HasPrefix(attribute.Value.String(), "discarding a Raft replica") {
		n.DiscardCount.Add(1)
	}
	return attribute
}

// rowFaultDisk implements Node.HasUnreadableRows.
type rowFaultDisk struct {
	vfs.FS
	node *Node
}

func (d rowFaultDisk) Unwrap() vfs.FS { return d.FS }

func (d rowFaultDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if d.node.HasUnreadableRows.Load() && strings.HasSuffix(name, ".rows") {
		return nil, syscall.EIO
	}
	return d.FS.Open(name, options...)
}

// Instance is one run of a node. Config holds its host, process, transport and logger.
type Instance struct {
	consensus.Config
	Service  *consensus.Service
	lifetime context.Context
	cancel   context.CancelFunc
	tasks    *errgroup.Group
}

// NewCluster starts nodeCount nodes, and stops them when the test ends. setup is called at every start
// of a node, before its service runs, to open the groups.
func NewCluster(t testing.TB, seed uint64, nodeCount int, setup func(*Instance)) *Cluster {
	c := &Cluster{World: simhost.NewWorld(seed), t: t, setup: setup}
	for index := range nodeCount {
		peer := ListPeers(index)[0]
		node := &Node{Peer: peer, Machine: c.World.GetMachine(string(peer.Node)), cluster: c}
		c.Nodes = append(c.Nodes, node)
		t.Cleanup(node.Crash)
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	return c
}

// ListPeers returns the initial identities of the nodes at indexes.
func ListPeers(indexes ...int) (peers []consensus.Peer) {
	for _, index := range indexes {
		name := fmt.Sprint("node", index)
		peers = append(peers, consensus.Peer{Node: model.NodeID(name), StoreID: 1, Address: name + ":7000"})
	}
	return peers
}

// GetInstance returns the running instance, or nil.
func (n *Node) GetInstance() *Instance { return n.instance.Load() }

// Start starts the node unless it is running.
func (n *Node) Start() {
	if n.GetInstance() != nil {
		return
	}
	t, environment := n.cluster.t, n.Machine.Start()
	n.startCount++
	options := &slog.HandlerOptions{ReplaceAttr: n.countDiscard}
	logger := slog.New(slog.NewTextHandler(t.Output(), options)).With("node", n.Node)
	lifetime, cancel := context.WithCancel(context.Background())
	environment.Disk = host.NewSpaceWaitingDisk(lifetime, rowFaultDisk{environment.Disk, n}, logger)
	instance := &Instance{Config: consensus.Config{
		Host: environment, Directory: "/raft", Address: n.Address, Logger: logger, Metrics: prometheus.NewRegistry(),
		Process:   model.Process{Node: n.Node, StoreID: n.StoreID, RunID: n.startCount},
		Transport: transport.New(environment.Network, logger),
	}}
	listener, err := environment.Network.Listen(n.Address)
	require.NoError(t, err)
	instance.Service, err = consensus.New(instance.Config)
	require.NoError(t, err)
	if n.startCount%2 == 0 { // Every test with a restart thus covers both formats of the messages.
		instance.Service.EnableFormatVersion6()
	}
	instance.lifetime, instance.cancel = lifetime, cancel
	instance.tasks, instance.lifetime = errgroup.WithContext(instance.lifetime)
	n.cluster.setup(instance)
	instance.Go(instance.Service.Run)
	instance.Go(func(ctx context.Context) error {
		context.AfterFunc(ctx, instance.Transport.Close)
		instance.Transport.Serve(listener)
		return nil
	})
	n.instance.Store(instance)
}

// Go calls run in a goroutine, with a context that ends when the node crashes. An error stops the instance.
func (i *Instance) Go(run func(context.Context) error) {
	i.tasks.Go(func() error {
		if err := run(i.lifetime); i.lifetime.Err() == nil {
			return err
		}
		return nil
	})
}

// Crash cuts the node's power, if it is running. The test fails if the instance had stopped with an error.
func (n *Node) Crash() {
	if instance := n.instance.Swap(nil); instance != nil {
		n.Machine.Crash()
		instance.cancel()
		require.NoError(n.cluster.t, instance.tasks.Wait())
	}
}

// IsExiting reports whether a task of the running instance has failed.
func (n *Node) IsExiting() bool { return n.GetInstance().lifetime.Err() != nil }

// WaitForExit returns the error with which the running instance stops by itself. After a timeout it fails the test.
func (n *Node) WaitForExit() error {
	n.cluster.t.Helper()
	select {
	case <-n.GetInstance().lifetime.Done():
	case <-time.After(waitTimeout):
		n.cluster.t.Fatalf("timed out after %v waiting until %s exits", waitTimeout, n.Node)
	}
	defer n.Machine.Crash()
	defer n.instance.Store(nil)
	return n.GetInstance().tasks.Wait()
}

// WipeDisk crashes the node and gives it an empty disk with a new store ID.
func (n *Node) WipeDisk() {
	n.Crash()
	n.Machine.WipeDisk()
	n.StoreID++
}

// GetStatus returns the node's view of a group, which is zero without a running replica.
func (n *Node) GetStatus(id consensus.GroupID) consensus.GroupStatus {
	if instance := n.GetInstance(); instance != nil {
		for _, status := range instance.Service.ListStatuses() {
			if status.Group == id {
				return status
			}
		}
	}
	return consensus.GroupStatus{}
}

// WaitUntil polls condition. After a timeout it fails the test and logs the status of every replica.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if condition() {
			return
		}
	}
	for _, node := range c.Nodes {
		if instance := node.GetInstance(); instance != nil {
			c.t.Logf("%s: %+v", node.Node, instance.Service.ListStatuses())
		}
	}
	c.t.Fatalf("timed out after %v waiting until %s", waitTimeout, description)
}

// WaitForNode returns a node that satisfies condition.
func (c *Cluster) WaitForNode(description string, condition func(*Node) bool) (found *Node) {
	c.t.Helper()
	c.WaitUntil(description, func() bool {
		for _, found = range c.Nodes {
			if condition(found) {
				return true
			}
		}
		return false
	})
	return found
}
