package compatibility

import (
	"context"
	"fmt"
	"io/fs"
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

const (
	window   = 2 * time.Second
	bucket   = 10 * time.Second
	lookback = 30 * time.Second
)

// cluster runs three nodes on simulated machines, inside testing/synctest.
type cluster struct {
	t        *testing.T
	client   *api.Client
	machines []*simhost.Machine
	// hosts is parallel to machines.
	hosts []host.Host
	// stopNodes shuts the running nodes down and waits for them.
	stopNodes func()
}

// startCluster starts the nodes with the disks in archive, or with empty disks if archive is nil.
// They stop when t ends.
func startCluster(t *testing.T, archive fs.FS) *cluster {
	world := simhost.NewWorld(1)
	c := &cluster{t: t, client: api.NewClient("a:4380")}
	network := world.GetMachine("client").Start().Network
	c.client.HTTPClient = &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return network.Dial(ctx, address)
		},
	}}
	for _, name := range []string{"a", "b", "c"} {
		machine := world.GetMachine(name)
		system := machine.Start()
		if archive != nil {
			extractDisk(t, archive, name, system.Disk)
		}
		c.machines, c.hosts = append(c.machines, machine), append(c.hosts, system)
	}
	t.Cleanup(func() { c.stopNodes() })
	c.startNodes()
	return c
}

// startNodes returns once every node accepts spans.
func (c *cluster) startNodes() {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	c.stopNodes = func() {
		cancel()
		running.Wait()
	}
	nodes := make([]*node.Node, len(c.machines))
	for index, machine := range c.machines {
		name := machine.String()
		nodes[index] = node.New(node.Config{
			Host: c.hosts[index], ID: model.NodeID(name), Machine: name, Directory: "/data", IsInsecure: true,
			Listen: node.Addresses{
				OTLPGRPC: name + ":4317", OTLPHTTP: name + ":4318", API: name + ":4380", Peer: name + ":4383",
			},
			Seeds:        []string{"a:4383", "b:4383", "c:4383"},
			Settings:     model.Settings{Window: window, Bucket: bucket, Lookback: lookback, ShardCount: 2},
			MemoryBudget: 1 << 30, DiskBudget: 1 << 30, Metrics: prometheus.NewRegistry(),
			Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name),
		})
		running.Go(func() { assert.NoError(c.t, nodes[index].Run(ctx)) })
	}
	for _, started := range nodes {
		harness.WaitUntil(c.t, func(context.Context) error { return started.CheckReadiness() })
	}
}

// sendSpans sends spans in one request, and returns its arrival time.
func (c *cluster) sendSpans(spans ...harness.Span) time.Time {
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(harness.BuildTraces(spans...))
	require.NoError(c.t, err)
	arrival, err := localcluster.PostTraces(c.t.Context(), c.client.HTTPClient.Do, "a:4318", body)
	require.NoError(c.t, err)
	return arrival
}

// waitUntilSealed waits until the bucket of arrival is sealed, and returns every bucket that has traces.
func (c *cluster) waitUntilSealed(arrival time.Time) (buckets []api.Bucket) {
	isSealed := func(b api.Bucket) bool { return b.End.After(arrival) && b.State == api.BucketSealed }
	harness.WaitUntil(c.t, func(ctx context.Context) (err error) {
		if buckets, err = c.client.ListBuckets(ctx); err == nil && !slices.ContainsFunc(buckets, isSealed) {
			return fmt.Errorf("the bucket of %s is not sealed", arrival)
		}
		return err
	})
	return slices.DeleteFunc(buckets, func(b api.Bucket) bool { return b.TraceCount == 0 })
}

// readRecords returns the records of source by the name of their root span.
func (c *cluster) readRecords(source api.Bucket) map[string]*api.Record {
	require.False(c.t, source.MayHaveLostSpans)
	records := map[string]*api.Record{}
	for record, err := range c.client.ListRepresentatives(c.t.Context(), source.Start, nil) {
		require.NoError(c.t, err)
		require.NotContains(c.t, records, record.RootName)
		records[record.RootName] = record
	}
	return records
}
