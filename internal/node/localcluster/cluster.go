package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/query/api"
)

// Cluster is a running local cluster. It does not restart a node that exits.
type Cluster struct {
	Manifest
	// Processes is parallel to Nodes.
	Processes     []*Process
	dataDirectory string
	lock          io.Closer
}

// Start starts the nodes, waits until each accepts spans, and writes cluster.json.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if config.NodeCount < MinNodeCount {
		return nil, fmt.Errorf("the node count is %d, but a cluster needs at least %d", config.NodeCount, MinNodeCount)
	}
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(config.DataDirectory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s, which another cluster may be using: %w", config.DataDirectory, err)
	}
	cluster := &Cluster{dataDirectory: config.DataDirectory, lock: lock}
	cluster.removeManifest()
	if err := cluster.startNodes(ctx, config); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

// CountExistingNodes returns the number of nodes that an earlier run started in DataDirectory.
func (c Config) CountExistingNodes() int {
	for count := 0; ; count++ {
		if _, err := os.Stat(c.DescribeNode(count).LogFile); err != nil {
			return count
		}
	}
}

func (c *Cluster) startNodes(ctx context.Context, config Config) error {
	if err := checkPorts(ctx, config); err != nil {
		return err
	}
	existingCount, isNew := config.CountExistingNodes(), true
	for index := range config.NodeCount {
		node := config.DescribeNode(index)
		if _, err := os.Stat(filepath.Join(node.DataDirectory, recordName)); err != nil {
			node = config.describeNode(index, max(MinNodeCount, existingCount)) // The founders may have been removed.
		} else {
			isNew = false
		}
		process, err := StartProcess(node.Argv, node.LogFile)
		if err != nil {
			return fmt.Errorf("start %s: %w", node.ID, err)
		}
		node.PID = process.Pid
		c.Nodes, c.Processes = append(c.Nodes, node), append(c.Processes, process)
	}
	if err := c.waitUntilReady(ctx, isNew); err != nil {
		return err
	}
	return writeManifest(c.dataDirectory, c.Manifest)
}

// waitUntilReady creates the cluster if isNew, and drops the nodes that it has removed. It fails as soon as any other
// node exits, because the rest may wait for that node.
func (c *Cluster) waitUntilReady(ctx context.Context, isNew bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.WatchExits(ctx, func(node Node, process *Process) {
		if !process.isRemoved() {
			cancel(fmt.Errorf("start %s: %s", node.ID, process.DescribeExit()))
		}
	})
	if isNew {
		if err := c.Nodes[0].createCluster(ctx); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	var nodes []Node
	var processes []*Process
	for index, node := range c.Nodes {
		process := c.Processes[index]
		if process.WaitUntil(ctx, func() bool { return node.IsReady(ctx) }) == nil {
			nodes, processes = append(nodes, node), append(processes, process)
		} else if ctx.Err() != nil || !process.isRemoved() {
			<-ctx.Done()
			return context.Cause(ctx)
		}
	}
	if len(nodes) == 0 {
		return fmt.Errorf("every node in %s was removed from the cluster", c.dataDirectory)
	}
	c.Nodes, c.Processes = nodes, processes
	return nil
}

// createCluster also succeeds if the response to an earlier attempt was lost, and with a release of format version 5 or
// earlier, which lacks the route and creates its cluster by itself.
func (n Node) createCluster(ctx context.Context) error {
	client := api.NewClient(n.API)
	if n.tls != nil {
		client = api.NewTLSClient(n.API, n.tls, "")
	}
	err := client.CreateCluster(ctx, nil)
	failure, hasAnswered := errors.AsType[*api.Error](err)
	if hasAnswered && (failure.StatusCode == http.StatusConflict || failure.StatusCode == http.StatusMethodNotAllowed) {
		return nil
	}
	return err
}

// WatchExits calls report, on another goroutine, for each node that exits before ctx ends.
func (c *Cluster) WatchExits(ctx context.Context, report func(Node, *Process)) {
	for index, process := range c.Processes {
		node := c.Nodes[index]
		go func() {
			select {
			case <-process.Done():
				report(node, process)
			case <-ctx.Done():
			}
		}()
	}
}

// Stop shuts every node down and waits for it. The first nodes stop last, because they usually hold
// the metadata quorum that the others need to seal their streams.
func (c *Cluster) Stop() {
	split := min(MinNodeCount, len(c.Processes))
	for _, processes := range [][]*Process{c.Processes[split:], c.Processes[:split]} {
		var stopping sync.WaitGroup
		for _, process := range processes {
			stopping.Go(func() { _ = process.Stop() }) // The node's log has the cause of a failure.
		}
		stopping.Wait()
	}
	_ = c.lock.Close()
}

func (c *Cluster) removeManifest() { _ = os.Remove(filepath.Join(c.dataDirectory, manifestName)) }

// checkPorts ensures that no other program can answer the readiness probes.
func checkPorts(ctx context.Context, config Config) error {
	for index := range config.NodeCount {
		for _, address := range config.listAddresses(index) {
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
			if err != nil {
				return fmt.Errorf("%w; select other ports with --base-port", err)
			}
			_ = listener.Close()
		}
	}
	return nil
}
