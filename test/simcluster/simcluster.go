// Package simcluster runs three whole nodes on simulated machines, inside testing/synctest.
package simcluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node"
	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
)

// Cluster is a cluster of the nodes a, b and c.
type Cluster struct {
	// Client calls node a.
	Client   *api.Client
	World    *simhost.World
	Machines []*simhost.Machine
	// Hosts is parallel to Machines.
	Hosts []host.Host
	// DiskBudget applies from the next StartNodes on.
	DiskBudget int64
	// ArchiveRetention applies from the next StartNodes on, if Hosts have an archive.
	ArchiveRetention time.Duration
	// Zones maps the name of a node to its zone, and applies from the node's next start on.
	Zones map[string]string
	// StopNodes shuts the running nodes down and waits for them.
	StopNodes func()
	// Exits, unless nil, receives the errors with which nodes exit, which then do not fail the test.
	Exits chan error

	t        *testing.T
	settings model.Settings
	nodes    []*node.Node
	// wasStarted is true from the first StartNodes on.
	wasStarted bool
	// stops is parallel to nodes. Each waits until its node has shut down.
	stops []func()
}

// New returns a cluster with empty disks, whose nodes StartNodes starts. They stop when t ends, and t fails if one of
// them exits with an error.
func New(t *testing.T, settings model.Settings) *Cluster {
	world := simhost.NewWorld(1)
	c := &Cluster{t: t, settings: settings, Client: api.NewClient("a:4380"), DiskBudget: 1 << 30, StopNodes: func() {}}
	c.World = world
	network := world.GetMachine("client").Start().Network
	c.Client.HTTPClient = &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return network.Dial(ctx, address)
		},
	}}
	for _, name := range []string{"a", "b", "c"} {
		machine := world.GetMachine(name)
		c.Machines, c.Hosts = append(c.Machines, machine), append(c.Hosts, machine.Start())
	}
	t.Cleanup(func() { c.StopNodes() })
	return c
}

// StartNodes starts the nodes without waiting for them. The first call creates the cluster, unless the disks have one.
func (c *Cluster) StartNodes() {
	c.nodes, c.stops = make([]*node.Node, len(c.Machines)), make([]func(), len(c.Machines))
	c.StopNodes = func() {
		var stopping sync.WaitGroup
		for _, stop := range c.stops {
			stopping.Go(stop)
		}
		stopping.Wait()
	}
	for index := range c.Machines {
		c.startNode(index)
	}
	if !c.wasStarted {
		c.wasStarted = true
		client := c.NewClient(0)
		var creation sync.WaitGroup
		creation.Go(func() { _ = client.CreateCluster(c.t.Context(), nil) }) // After a failure, no node becomes ready.
		c.t.Cleanup(creation.Wait)
	}
}

// RestartNode shuts the node at index down, and starts it again without waiting for it.
func (c *Cluster) RestartNode(index int) {
	c.stops[index]()
	c.startNode(index)
}

// AddNode starts a node on a new machine without waiting for it.
func (c *Cluster) AddNode(name string) {
	machine := c.World.GetMachine(name)
	c.Machines, c.Hosts = append(c.Machines, machine), append(c.Hosts, machine.Start())
	c.nodes, c.stops = append(c.nodes, nil), append(c.stops, nil)
	c.startNode(len(c.nodes) - 1)
}

// RestoreDirectory is `flowdedup restore` for the stopped node at index.
func (c *Cluster) RestoreDirectory(index int, incarnation string) {
	require.NoError(c.t, node.RestoreDirectory(c.Hosts[index].Disk, "/data", incarnation))
}

// StopNode shuts the node at index down.
func (c *Cluster) StopNode(index int) { c.stops[index]() }

func (c *Cluster) startNode(index int) {
	name := c.Machines[index].String()
	started := node.New(node.Config{
		Host: c.Hosts[index], ID: model.NodeID(name), Machine: name, Directory: "/data", IsInsecure: true,
		Listen: node.Addresses{
			OTLPGRPC: name + ":4317", OTLPHTTP: name + ":4318", API: name + ":4380", Peer: name + ":4383",
		},
		Seeds:        []string{"a:4383", "b:4383", "c:4383"},
		Settings:     c.settings,
		Zone:         c.Zones[name],
		MemoryBudget: 1 << 30, DiskBudget: c.DiskBudget, Metrics: prometheus.NewRegistry(),
		ArchiveRetention: c.ArchiveRetention,
		Logger:           slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name),
	})
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := started.Run(ctx); err != nil && c.Exits != nil {
			c.Exits <- err
		} else {
			assert.NoError(c.t, err)
		}
	})
	c.nodes[index], c.stops[index] = started, func() {
		cancel()
		running.Wait()
	}
}

// NewClient returns a client that calls the node at index.
func (c *Cluster) NewClient(index int) *api.Client {
	client := api.NewClient(c.Machines[index].String() + ":4380")
	client.HTTPClient = c.Client.HTTPClient
	return client
}

// WaitUntilReady waits until every node accepts spans.
func (c *Cluster) WaitUntilReady() {
	for _, started := range c.nodes {
		harness.WaitUntil(c.t, func(context.Context) error { return started.CheckReadiness() })
	}
}

// SendSpans sends spans in one request, and returns its arrival time.
func (c *Cluster) SendSpans(spans ...harness.Span) time.Time {
	return c.SendSpansTo(0, spans...)
}

// SendSpansTo is SendSpans for the node at index.
func (c *Cluster) SendSpansTo(index int, spans ...harness.Span) time.Time {
	arrival, err := c.TrySendSpansTo(index, spans...)
	require.NoError(c.t, err)
	return arrival
}

// TrySendSpansTo is SendSpansTo for a request that may fail.
func (c *Cluster) TrySendSpansTo(index int, spans ...harness.Span) (time.Time, error) {
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(harness.BuildTraces(spans...))
	require.NoError(c.t, err)
	address := c.Machines[index].String() + ":4318"
	return localcluster.PostTraces(c.t.Context(), c.Client.HTTPClient.Do, address, body)
}

// WaitUntilSealed waits until the bucket of arrival is sealed, and returns every bucket that has traces.
func (c *Cluster) WaitUntilSealed(arrival time.Time) (buckets []api.Bucket) {
	isSealed := func(b api.Bucket) bool { return b.End.After(arrival) && b.State == api.BucketSealed }
	harness.WaitUntil(c.t, func(ctx context.Context) (err error) {
		if buckets, err = c.Client.ListBuckets(ctx); err == nil && !slices.ContainsFunc(buckets, isSealed) {
			return fmt.Errorf("the bucket of %s is not sealed", arrival)
		}
		return err
	})
	return slices.DeleteFunc(buckets, func(b api.Bucket) bool { return b.TraceCount == 0 })
}

// ReadRecords returns the records of source by the name of their root span.
func (c *Cluster) ReadRecords(source api.Bucket) map[string]*api.Record {
	require.False(c.t, source.MayHaveLostSpans)
	records := map[string]*api.Record{}
	for record, err := range c.Client.ListRepresentatives(c.t.Context(), source.Start, nil) {
		require.NoError(c.t, err)
		require.NotContains(c.t, records, record.RootName)
		records[record.RootName] = record
	}
	return records
}
