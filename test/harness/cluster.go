package harness

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/node/localcluster"
)

const (
	maxNodeCount     = (portBlockSize - 1) / localcluster.PortsPerNode
	failureLineCount = 60
)

// Options configure a cluster. Zero fields select 3 nodes, window 2s, bucket 5s and lookback 10s.
type Options struct {
	NodeCount                int
	Window, Bucket, Lookback time.Duration
	// Flags are passed to `flowdedup up`, and to `flowdedup serve` by AddNode.
	Flags []string
	// Executable, unless empty, replaces the binary of this source tree.
	Executable string
	// IsCPUIntensive reserves a whole core's share of the limit on concurrent clusters.
	IsCPUIntensive bool
}

// Cluster is a cluster that `flowdedup up` runs.
type Cluster struct {
	// Options has its defaults filled in.
	Options
	Nodes []*Node

	t      testing.TB
	config localcluster.Config
	up     *localcluster.Process
}

// Start returns a new cluster whose nodes all accept spans. It stops when t ends, and its logs are
// printed if t has failed.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := Prepare(t, options)
	cluster.startUp()
	return cluster
}

// Prepare is Start without running any node. Their data directories do not exist.
func Prepare(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.NodeCount = cmp.Or(options.NodeCount, localcluster.MinNodeCount)
	options.Window = cmp.Or(options.Window, 2*time.Second)
	options.Bucket = cmp.Or(options.Bucket, 5*time.Second)
	options.Lookback = cmp.Or(options.Lookback, 10*time.Second)
	slotCount := int64(1)
	if options.IsCPUIntensive {
		slotCount = clustersPerCore
	}
	require.NoError(t, environment.clusterSlots.Acquire(t.Context(), slotCount))
	t.Cleanup(func() { environment.clusterSlots.Release(slotCount) })

	cluster := &Cluster{Options: options, t: t, config: localcluster.Config{
		Executable:    cmp.Or(options.Executable, GetBinary(t)),
		DataDirectory: t.TempDir(),
		NodeCount:     options.NodeCount,
		BasePort:      ReservePorts(t, maxNodeCount*localcluster.PortsPerNode),
		ServeFlags: append([]string{
			fmt.Sprint("--window=", options.Window),
			fmt.Sprint("--bucket=", options.Bucket),
			fmt.Sprint("--lookback=", options.Lookback),
		}, options.Flags...),
	}}
	for index := range options.NodeCount {
		cluster.Nodes = append(cluster.Nodes, newNode(t, cluster.config.DescribeNode(index)))
	}
	t.Cleanup(cluster.cleanUp)
	return cluster
}

// Restart stops `flowdedup up` with SIGTERM and runs it again on the same data directory. It
// replaces the elements of Nodes.
func (c *Cluster) Restart() {
	c.t.Helper()
	c.RestartWithNodeCount(len(c.Nodes))
}

// RestartWithNodeCount is Restart with nodeCount as the value of --nodes.
func (c *Cluster) RestartWithNodeCount(nodeCount int) {
	c.t.Helper()
	require.NoError(c.t, c.up.Stop())
	for _, node := range c.Nodes {
		node.Stop()
	}
	c.config.NodeCount = nodeCount
	c.startUp()
}

// AddNode starts a new node, and waits until it has joined the cluster and accepts spans.
func (c *Cluster) AddNode() *Node {
	c.t.Helper()
	node := newNode(c.t, c.config.DescribeNode(len(c.Nodes)))
	c.Nodes = append(c.Nodes, node)
	node.Restart()
	return node
}

// PrepareCopy returns a stopped cluster of this build with the same node IDs and options. It has other ports, and data
// directories that do not exist.
func (c *Cluster) PrepareCopy() *Cluster {
	c.t.Helper()
	copied := &Cluster{Options: c.Options, t: c.t, config: c.config}
	copied.config.Executable, copied.config.DataDirectory = GetBinary(c.t), c.t.TempDir()
	copied.config.BasePort = ReservePorts(c.t, maxNodeCount*localcluster.PortsPerNode)
	for index := range c.Nodes {
		copied.Nodes = append(copied.Nodes, newNode(c.t, copied.config.DescribeNode(index)))
	}
	c.t.Cleanup(copied.cleanUp)
	return copied
}

// StartNodes starts every node, none of which may be running, and waits until they accept spans.
func (c *Cluster) StartNodes() {
	c.t.Helper()
	for _, node := range c.Nodes {
		node.Start()
	}
	for _, node := range c.Nodes {
		node.WaitUntilReady()
	}
}

// GetLiveNode returns the first node that is running and not paused.
func (c *Cluster) GetLiveNode() *Node {
	c.t.Helper()
	for _, node := range c.Nodes {
		if node.IsRunning() && !node.isPaused {
			return node
		}
	}
	c.t.Fatal("every node is stopped or paused")
	return nil
}

func (c *Cluster) startUp() {
	c.t.Helper()
	var err error
	c.up, err = localcluster.StartProcess(append([]string{
		c.config.Executable, "up",
		"--data-dir=" + c.config.DataDirectory,
		fmt.Sprint("--nodes=", c.config.NodeCount),
		fmt.Sprint("--base-port=", c.config.BasePort),
	}, c.config.ServeFlags...), filepath.Join(c.config.DataDirectory, "up.log"))
	require.NoError(c.t, err)

	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	var manifest *localcluster.Manifest
	require.NoError(c.t, c.up.WaitUntil(ctx, func() bool {
		manifest, err = localcluster.ReadManifest(c.config.DataDirectory)
		// After Restart, the file of the previous run exists for a moment.
		return err == nil && manifest.Nodes[0].PID != c.Nodes[0].initialPID
	}), "flowdedup up did not write cluster.json")
	c.Nodes = nil
	for _, description := range manifest.Nodes {
		c.Nodes = append(c.Nodes, newNode(c.t, description))
	}
}

var raceReportPattern = regexp.MustCompile(`(?s)WARNING: DATA RACE.*?={18}`)

func (c *Cluster) cleanUp() {
	logFiles, _ := filepath.Glob(filepath.Join(c.config.DataDirectory, "*.log"))
	for _, logFile := range logFiles {
		// Nodes have the race detector if GOFLAGS has -race.
		log, _ := os.ReadFile(logFile)
		if report := raceReportPattern.Find(log); report != nil {
			c.t.Errorf("%s reports a data race:\n%s", filepath.Base(logFile), report)
		}
	}
	if c.t.Failed() {
		for _, logFile := range logFiles {
			c.t.Logf("last lines of %s:\n%s", filepath.Base(logFile), localcluster.ReadLogTail(logFile, failureLineCount))
		}
	}
	for _, node := range c.Nodes {
		node.Kill()
	}
	if c.up != nil {
		_ = c.up.Stop() // Its exit status after its nodes were killed is irrelevant.
	}
}
