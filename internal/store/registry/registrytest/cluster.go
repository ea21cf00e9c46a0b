// Package registrytest runs the registry on simulated machines, with metadata that the test controls.
package registrytest

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/store/registry"
)

// The settings of a Cluster. Times are in milliseconds.
const (
	Origin         model.Time = 1_700_000_000_000
	Window         model.Time = 2000
	Bucket         model.Time = 5000
	Lookback       model.Time = 10_000
	Interval       model.Time = 1000
	ShardCount                = 2
	PartitionCount            = 2
	ReplicaCount              = 3
)

// Cluster has ReplicaCount nodes that hold every shard, and one more for Client. It implements state.View.
type Cluster struct {
	*consensustest.Cluster
	Client *registry.Client
	// LargeReads and ReadPool are shared by all nodes.
	LargeReads notify.Signal
	ReadPool   *readbudget.Pool
	// Time is the cluster time.
	Time  atomic.Int64
	t     testing.TB
	state atomic.Pointer[state.State]
}

// Group is a record with its whole lists.
type Group struct {
	*registry.Record
	Members         []model.TraceKey
	UnresolvedLinks []model.TraceID
	Traces          [][]byte
}

// Start starts the nodes, which stop when t ends. setup is called at every start of a node.
func (c *Cluster) Start(t testing.TB, seed uint64, setup func(*consensustest.Instance, *registry.Service)) {
	c.t = t
	c.Time.Store(int64(Origin))
	c.state.Store(&state.State{
		FormatVersion: model.LatestFormatVersion,
		Settings: model.Settings{
			Window: Window.Sub(0), Bucket: Bucket.Sub(0), Lookback: Lookback.Sub(0), ReportInterval: Interval.Sub(0),
			EpochLength: time.Second, PartitionCount: PartitionCount, ShardCount: ShardCount, Origin: Origin,
		},
		Identity: model.IdentityHistory{{}},
		Limits:   model.Limits{Retention: time.Hour, MaxGroupTraces: 100_000, MaxBucketLinkedTraces: 2_000_000},
		Members:  map[model.NodeID]*state.Member{}, Shards: make([]state.Group, ShardCount), Cursor: Origin,
		Frontier: math.MaxInt32,
	})
	peers, current := consensustest.ListPeers(0, 1, 2), c.GetState()
	for _, peer := range peers {
		current.Members[peer.Node] = &state.Member{Address: peer.Address}
		for shard := range current.Shards {
			current.Shards[shard].Desired = append(current.Shards[shard].Desired, peer.Node)
		}
	}
	c.LargeReads, c.ReadPool = notify.NewSignal(), readbudget.NewPool(32<<20)
	c.Cluster = consensustest.NewCluster(t, seed, ReplicaCount+1, func(instance *consensustest.Instance) {
		service := registry.New(registry.Config{
			Consensus: instance.Service, Transport: instance.Transport, Metadata: c, LargeReads: c.LargeReads,
			ReadPool: c.ReadPool,
		})
		for shard := range model.Shard(ShardCount) {
			instance.Service.SetPlacement(consensus.GetShardGroup(shard), consensus.Placement{Founders: peers, Desired: peers})
		}
		setup(instance, service)
	})
	c.Client = registry.NewClient(c.Nodes[ReplicaCount].GetInstance().Transport, c)
}

// GetState implements state.View.
func (c *Cluster) GetState() *state.State { return c.state.Load() }

// WatchState implements state.View. Its channel is never closed.
func (c *Cluster) WatchState() (*state.State, <-chan struct{}) { return c.GetState(), nil }

// GetTime implements state.View.
func (c *Cluster) GetTime() model.Time { return model.Time(c.Time.Load()) }

// EditState replaces the metadata with a copy that edit has changed.
func (c *Cluster) EditState(edit func(*state.State)) {
	state := *c.GetState()
	edit(&state)
	c.state.Store(&state)
}

// RestartReplicas cuts the power of every replica at once, and starts them again.
func (c *Cluster) RestartReplicas() {
	for _, node := range c.Nodes[:ReplicaCount] {
		node.Crash()
	}
	for _, node := range c.Nodes[:ReplicaCount] {
		node.Start()
	}
}

// GetSummary returns the summary of shard with all its buckets.
func (c *Cluster) GetSummary(shard model.Shard) *registry.ShardSummary {
	summary, err := c.Client.GetSummary(c.t.Context(), shard, model.TimeRange{To: math.MaxInt64})
	require.NoError(c.t, err)
	return summary
}

// ReadGroups returns the groups of every bucket and shard.
func (c *Cluster) ReadGroups(detail registry.Detail) (groups []Group) {
	for shard := range model.Shard(ShardCount) {
		for _, bucket := range c.GetSummary(shard).Buckets {
			query := registry.RecordQuery{Bucket: bucket.Start, Detail: detail, FirstPageSize: 25}
			require.NoError(c.t, c.Client.VisitRecords(c.t.Context(), shard, query, func(records []*registry.Record) error {
				for _, record := range records {
					groups = append(groups, c.ReadGroup(record))
				}
				return nil
			}))
		}
	}
	return groups
}

// ReadGroup reads the lists of record.
func (c *Cluster) ReadGroup(record *registry.Record) Group {
	ctx, group := c.t.Context(), Group{Record: record}
	require.NoError(c.t, c.Client.VisitMembers(ctx, record, CollectPages(&group.Members)))
	require.NoError(c.t, c.Client.VisitUnresolvedLinks(ctx, record, CollectPages(&group.UnresolvedLinks)))
	require.NoError(c.t, c.Client.VisitTraces(ctx, record, func(trace stored.Trace) error {
		group.Traces = append(group.Traces, c.ReadTrace(trace))
		return nil
	}))
	return group
}

// ReadTrace returns all bytes of trace.
func (c *Cluster) ReadTrace(trace stored.Trace) []byte {
	data := trace.Data
	for isComplete := trace.ReadAt == nil; !isComplete; {
		part, totalSize, err := trace.ReadAt(len(data))
		require.NoError(c.t, err)
		data = append(data, part...)
		isComplete = len(data) == totalSize
	}
	return data
}

// CollectPages returns a visitor that appends each page to items.
func CollectPages[Item any](items *[]Item) func([]Item) error {
	return func(page []Item) error {
		*items = append(*items, page...)
		return nil
	}
}

// LoseBlocks flips the same bits in the stored blocks of every replica: each interval bytes, if isSelected is true.
func (c *Cluster) LoseBlocks(interval int64, isSelected func() bool) {
	for _, file := range c.Nodes[0].Machine.ListFiles() {
		for offset := interval / 2; strings.HasSuffix(file.Path, ".rows") && offset < file.Size; offset += interval {
			if isSelected() {
				for _, node := range c.Nodes[:ReplicaCount] {
					require.NoError(c.t, node.Machine.FlipBit(file.Path, offset))
				}
			}
		}
	}
}
