package stream_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/stream"
	"flowdedup/internal/testkit/simhost"
)

// settleTime is virtual time that is enough for any seal or repair.
const settleTime = 20 * time.Second

const maxFetchSize = 1 << 20

// testCluster is three stream services in virtual time.
type testCluster struct {
	t        *testing.T
	world    *simhost.World
	metadata *sharedState
	// writer's active stream is followed by follower, and its other stream by standby.
	writer, follower, standby *testNode
	// acknowledged holds the arrival time of each acknowledged request, which has one span.
	acknowledged map[model.TraceID]model.Time
	requestCount byte
}

type testNode struct {
	*simhost.Machine
	process model.Process
	zone    string
	service *stream.Service
	stop    func()
	// clockError is that of the node's catalog.
	clockError     atomic.Int64
	hasClosedPorts atomic.Bool
	// diskHook, unless nil, runs before each disk operation of the next process.
	diskHook errorfs.InjectorFunc
	// gate is that of the next process.
	gate *priority.Gate
	// checkCopySpace is that of the next process.
	checkCopySpace func(storedBytes int64, isRepair bool) error
}

func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, world: simhost.NewWorld(1), metadata: newSharedState(), acknowledged: map[model.TraceID]model.Time{},
		}
		nodes := map[model.NodeID]*testNode{}
		for _, id := range []model.NodeID{"a", "b", "c"} {
			nodes[id] = &testNode{Machine: c.world.GetMachine(string(id)), process: model.Process{Node: id}}
			c.startNode(nodes[id])
			defer func() { nodes[id].stop() }()
		}
		time.Sleep(time.Minute)
		followers := c.metadata.GetState().ListFollowers("a")
		c.writer, c.follower, c.standby = nodes["a"], nodes[followers[0].Process.Node], nodes[followers[1].Process.Node]
		test(t, c)
	})
}

func (c *testCluster) startNode(node *testNode) {
	node.process.RunID++
	id := node.process.Node
	machine, logger, address := node.Start(), slog.New(slog.DiscardHandler), node.String()+":1"
	c.metadata.updateState(func(current *state.State) {
		current.Members[id] = &state.Member{Process: node.process, Address: address, Machine: string(id), Zone: node.zone}
	})
	for streamID := range c.metadata.GetState().Streams {
		c.metadata.updateStream(streamID, func(_ *state.State, held *state.Stream) { setConfirmed(held, id, false) })
	}
	ctx, cancel := context.WithCancel(context.Background())
	peers := transport.New(machine.Network, logger)
	peers.SetOwnNode(id)
	listener, err := machine.Network.Listen(address)
	require.NoError(c.t, err)
	if node.diskHook != nil {
		machine.Disk = errorfs.Wrap(machine.Disk, node.diskHook)
	}
	batcher := host.NewReadBatcher()
	service, err := stream.New(stream.Config{
		Host: machine, Directory: "/streams", Process: node.process, Transport: peers, Logger: logger,
		Catalog:     catalog{sharedState: c.metadata, process: node.process, lifetime: ctx, clockError: &node.clockError},
		ReadBatcher: batcher, Gate: node.gate, CheckCopySpace: node.checkCopySpace,
		HasOpenPorts: func() bool { return !node.hasClosedPorts.Load() },
	})
	require.NoError(c.t, err)
	var running sync.WaitGroup
	running.Go(func() { peers.Serve(listener) })
	running.Go(func() { _ = batcher.Run(ctx) })
	running.Go(func() { _ = service.Run(ctx) })
	node.service, node.stop = service, func() {
		cancel()
		peers.Close()
		running.Wait()
	}
}

// crashNodes cuts the power of nodes at the same instant.
func crashNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.Crash()
	}
	for _, node := range nodes {
		node.stop()
	}
}

func (n *testNode) replaceDisk() {
	n.WipeDisk()
	n.process.StoreID++
}

// damageFiles flips a bit at offset in each of the node's files with the given extension.
func (n *testNode) damageFiles(t *testing.T, extension string, offset int64) {
	t.Helper()
	for _, file := range n.ListFiles() {
		if strings.HasSuffix(file.Path, extension) && offset < file.Size {
			require.NoError(t, n.FlipBit(file.Path, offset))
		}
	}
}

func encodeRequest(t *testing.T, id model.TraceID) []byte {
	t.Helper()
	traces := ptrace.NewTraces()
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID(id))
	span.SetSpanID(pcommon.SpanID{1})
	// The blocks of an epoch share templates, and several of them define one.
	span.SetName(fmt.Sprint("operation ", id[0]%2))
	span.SetStartTimestamp(1)
	span.SetEndTimestamp(2)
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	return request
}

func (c *testCluster) appendPayload(payload otlp.Payload, batch *summary.Batch) (model.Time, error) {
	commit, arrival, err := c.writer.service.StartAppend(payload, batch)
	if err != nil {
		return 0, err
	}
	return arrival, commit.WaitForCommit(c.t.Context())
}

func (c *testCluster) appendRequest() error {
	c.requestCount++
	id := model.TraceID{c.requestCount}
	request := encodeRequest(c.t, id)
	var batch summary.Batch
	rules := c.writer.service.GetRules()
	payload := otlp.Payload{Compression: otlp.Columns, Dictionary: c.writer.service.GetDictionary(rules)}
	var err error
	_, payload.Data, err = new(otlp.Scanner).ScanAndEncode(request, rules, &batch, payload.Dictionary, make([]byte, 1000))
	require.NoError(c.t, err)
	if payload.Data == nil || c.requestCount%5 == 0 {
		payload = otlp.Payload{Data: request}
	}
	arrival, err := c.appendPayload(payload, &batch)
	if err == nil {
		c.acknowledged[id] = arrival
	}
	return err
}

// appendRequests appends several blocks to each of several epochs. The last one is left unpublished.
func (c *testCluster) appendRequests() {
	for range 12 {
		time.Sleep(210 * time.Millisecond)
		require.NoError(c.t, c.appendRequest())
	}
}

// readLocations returns the logged requests as reader finds them, with their arrival times.
func (c *testCluster) readLocations(reader *testNode) ([]stream.TraceLocation, map[model.TraceID]model.Time) {
	state := c.metadata.GetState()
	first, last := state.Settings.GetEpoch(state.Cursor), state.Settings.GetEpoch(c.metadata.GetTime())
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	indexes, err := reader.service.ReadIndexes(ctx, first, last, []model.Partition{0, 1, 2, 3})
	require.NoError(c.t, err)
	var locations []stream.TraceLocation
	arrivals := map[model.TraceID]model.Time{}
	for epoch := first; epoch <= last; epoch++ {
		for partition := range state.Settings.PartitionCount {
			for _, slice := range indexes.GetSlices(epoch, partition) {
				for _, run := range (summary.Section{Runs: slice.Runs, Layout: summary.SingleLabel}).IterateRuns() {
					id, position := *run.GetTraceID(), model.Position{Epoch: epoch, Stream: slice.Stream, Ordinal: run.GetOrdinal()}
					require.EqualValues(c.t, partition, id.GetPartition(state.Settings.PartitionCount))
					require.NotContains(c.t, arrivals, id, "request is logged twice")
					arrivals[id] = state.Settings.GetEpochStart(epoch) + model.Time(run.GetArrivalOffset())
					locations = append(locations, stream.TraceLocation{ID: id, Positions: []model.Position{position}})
				}
			}
		}
	}
	return locations, arrivals
}

// requireAcknowledgedSummaries checks that the indexes list exactly the acknowledged requests.
func (c *testCluster) requireAcknowledgedSummaries(reader *testNode) []stream.TraceLocation {
	locations, arrivals := c.readLocations(reader)
	require.Equal(c.t, c.acknowledged, arrivals)
	return locations
}

// requireAcknowledgedRequests checks that reader finds exactly the acknowledged requests.
func (c *testCluster) requireAcknowledgedRequests(reader *testNode) {
	locations := c.requireAcknowledgedSummaries(reader)
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	traces, err := reader.service.FetchTraces(ctx, locations, maxFetchSize)
	require.NoError(c.t, err)
	for index, location := range locations {
		expected, err := new(otlp.Extractor).ExtractTraces(encodeRequest(c.t, location.ID), []model.TraceID{location.ID})
		require.NoError(c.t, err)
		require.EqualExportedValues(c.t, stream.FetchedTrace{Fragments: expected, Tables: [][]byte{{}}}, traces[index])
	}
	require.Empty(c.t, c.metadata.GetState().Losses)
}
