package assembly

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
	"flowdedup/internal/testkit/simhost"
)

// testCluster runs services in a synctest bubble. It stands in for metadata, streams and registry.
type testCluster struct {
	t        *testing.T
	history  *history
	expected *expectation
	world    *simhost.World
	client   *Client
	nodes    map[model.NodeID]testNode
	// listingCount counts the calls of ListServices.
	listingCount atomic.Int32
	// memoryBudget, unless zero, is that of the nodes that start.
	memoryBudget int64

	mutex   sync.Mutex
	state   *state.State
	changed chan struct{}
	// cursors is indexed by shard and partition.
	cursors [][]model.Time
	// applied holds each shard's reports with content.
	applied [][]*model.Report
	// counters has the traffic counters of each shard.
	counters []testCounters
	// reads holds the partitions of each call of ReadIndexes.
	reads       [][]model.Partition
	submitCount int
	// oldestRead is the lowest epoch that ReadIndexes has returned since it was last zero.
	oldestRead   model.Epoch
	discardCount int
	// checkpointTimeAfterDiscard is State.CheckpointTime after the last discard, or zero.
	checkpointTimeAfterDiscard model.Time
	// cursorAtDiscard is State.Cursor at the last discard. The spans of windows that opened earlier can count as late.
	cursorAtDiscard model.Time
	// downShards refuse reports. If losesReplies is true, every second reply is an error.
	downShards   []model.Shard
	losesReplies bool
	// areReadsFailing makes ReadIndexes fail.
	areReadsFailing bool
}

type testNode struct {
	*Service
	stop func()
}

func runCluster(t *testing.T, h *history, runTest func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, history: h, expected: h.computeExpectation(), world: simhost.NewWorld(1),
			nodes: map[model.NodeID]testNode{}, counters: make([]testCounters, h.settings.ShardCount),
			changed: make(chan struct{}), applied: make([][]*model.Report, h.settings.ShardCount),
			state: &state.State{
				FormatVersion: model.LatestFormatVersion, Version6From: h.version6From,
				ClusterID: 7, Settings: h.settings, Identity: h.identity, Frontier: h.settings.GetEpoch(h.settings.Origin) - 1,
				Members:     map[model.NodeID]*state.Member{"a": {Address: "a:1"}, "b": {Address: "b:1"}, "c": {Address: "c:1"}},
				Checkpoints: make([]state.CheckpointCopies, h.settings.PartitionCount),
				Streams:     map[model.StreamID]*state.Stream{1: {ID: 1}},
			},
		}
		for range h.settings.ShardCount {
			c.cursors = append(c.cursors, slices.Repeat([]model.Time{h.settings.Origin}, h.settings.PartitionCount))
		}
		c.assignAll(state.Assignment{Owner: "a"})
		peers := transport.New(c.world.GetMachine("client").Start().Network, slog.New(slog.DiscardHandler))
		t.Cleanup(peers.Close)
		c.client = NewClient(c, peers)
		runTest(t, c)
	})
}

func (c *testCluster) startNode(name string, maxOutputSize int) *Service {
	machine, logger := c.world.GetMachine(name).Start(), slog.New(slog.DiscardHandler)
	peers := transport.New(machine.Network, logger)
	listener, err := machine.Network.Listen(name + ":1")
	require.NoError(c.t, err)
	service, err := New(Config{
		Disk: machine.Disk, Directory: "/checkpoints", Node: model.NodeID(name), View: c, Indexes: c, Registry: c,
		Transport: peers, MemoryBudget: cmp.Or(c.memoryBudget, 256<<10), Logger: logger,
		CheckSpace: func() error { return nil }, Metrics: prometheus.NewRegistry(),
	})
	require.NoError(c.t, err)
	service.maxOutputSize = maxOutputSize
	ctx, cancel := context.WithCancel(c.t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { peers.Serve(listener) })
	tasks.Go(func() {
		err = service.Run(ctx)
		peers.Close()
	})
	stop := func() {
		cancel()
		tasks.Wait()
		require.NoError(c.t, err)
	}
	c.t.Cleanup(stop)
	c.nodes[model.NodeID(name)] = testNode{service, stop}
	return service
}

func (c *testCluster) GetState() *state.State {
	state, _ := c.WatchState()
	return state
}

func (c *testCluster) WatchState() (*state.State, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state, c.changed
}

func (c *testCluster) GetTime() model.Time {
	return c.history.settings.GetEpochStart(c.GetState().Frontier + 2)
}

// update publishes a new state. change may also modify the other fields that mutex guards.
func (c *testCluster) update(change func(state *state.State)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state = new(*c.state)
	c.state.Partitions = slices.Clone(c.state.Partitions)
	c.state.Checkpoints = slices.Clone(c.state.Checkpoints)
	change(c.state)
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *testCluster) assignAll(assignment state.Assignment) {
	c.update(func(current *state.State) {
		current.Partitions = slices.Repeat([]state.Assignment{assignment}, current.Settings.PartitionCount)
	})
}

// closeWindows advances the frontier until every window that opened before the given time has closed.
func (c *testCluster) closeWindows(before model.Time) {
	c.update(func(state *state.State) {
		state.Frontier = max(state.Frontier, state.Settings.GetEpoch(before.Add(state.Settings.Window))+1)
	})
	synctest.Wait()
}

// advanceCursor sets State.Reported from the shards, and State.Cursor to lag before it.
func (c *testCluster) advanceCursor(lag time.Duration) {
	c.update(func(state *state.State) {
		state.Reported = slices.Min(slices.Concat(c.cursors...))
		state.IndexWatermark, state.Cursor = state.GetIndexWatermark(), max(state.Cursor, state.Reported.Add(-lag))
		state.AdvanceIndexWatermark()
	})
}

// registerCheckpoint makes another node than its owner the standby of each partition, and waits until the metadata has
// a checkpoint at State.Reported.
func (c *testCluster) registerCheckpoint() {
	c.update(func(state *state.State) {
		for index, assignment := range state.Partitions {
			state.Checkpoints[index].Standby = map[model.NodeID]model.NodeID{"a": "b", "b": "c", "c": "a"}[assignment.Owner]
		}
	})
	current := c.GetState()
	end := current.Settings.GetCheckpointInterval(current.Reported).From
	if end <= current.Settings.Origin {
		return
	}
	for index, copies := range current.Checkpoints {
		for _, node := range []model.NodeID{current.Partitions[index].Owner, copies.Standby} {
			isComplete := func(synced state.CheckpointRange) bool {
				return int(synced.Partition) == index && synced.From <= current.GetCheckpointStart(end) && synced.To >= end
			}
			for attempt := 0; !slices.ContainsFunc(c.nodes[node].GetStatus().Checkpoints, isComplete); attempt++ {
				if attempt == 20 {
					// An owner that has replayed without a checkpoint lacks the oldest segments.
					require.Equal(c.t, c.checkpointTimeAfterDiscard, current.CheckpointTime)
					if current.CheckpointTime != 0 {
						require.Less(c.t, min(current.Cursor, end), c.cursorAtDiscard.Add(current.Settings.Window))
					}
					return
				}
				c.update(func(*state.State) {})
				time.Sleep(time.Second)
			}
		}
	}
	c.update(func(state *state.State) {
		state.CheckpointTime = end
		for index, copies := range state.Checkpoints {
			state.Checkpoints[index].Holders = []model.NodeID{state.Partitions[index].Owner, copies.Standby}
		}
		state.AdvanceIndexWatermark()
	})
}

func (c *testCluster) getDiscardCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.discardCount
}

func (c *testCluster) DiscardCheckpoints(_ context.Context, version state.CheckpointVersion) error {
	c.update(func(state *state.State) {
		if version == state.GetCheckpointVersion() {
			c.discardCount++
			c.checkpointTimeAfterDiscard = state.CheckpointTime
			c.cursorAtDiscard = state.Cursor
		}
	})
	return nil
}

// finish closes the remaining windows and compares the applied reports with the expectation.
func (c *testCluster) finish() {
	c.closeWindows(max(c.history.getEnd(), c.GetTime()))
	time.Sleep(5 * time.Minute)
	require.Equal(c.t, c.expected.totals, c.sumAppliedReports())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.GreaterOrEqual(c.t, slices.Min(slices.Concat(c.cursors...)), c.history.getEnd())
}

func (c *testCluster) sumAppliedReports() totals {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	actual := totals{}
	for _, report := range slices.Concat(c.applied...) {
		actual.addReport(report)
	}
	return actual
}

type testIndexes struct {
	history    *history
	partitions []model.Partition
}

func (x testIndexes) GetSlices(epoch model.Epoch, partitionIndex int) []stream.Slice {
	return x.history.indexes[epoch][x.partitions[partitionIndex]]
}

// GetSize returns a size for which a step uses several workers.
func (testIndexes) GetSize() int { return 2 * bytesPerWorker }

func (testIndexes) Release() {}

func (c *testCluster) ReadIndexes(_ context.Context, first, last model.Epoch, ids []model.Partition) (Indexes, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	assert.LessOrEqual(c.t, last, c.state.Frontier)
	if c.areReadsFailing {
		return nil, errors.New("holders are down")
	}
	if first < c.state.GetIndexWatermark() {
		return nil, stream.ErrReleased
	}
	if last-first+1 == maxStepLength {
		return nil, stream.ErrTooLarge
	}
	c.reads, c.oldestRead = append(c.reads, ids), min(cmp.Or(c.oldestRead, first), first)
	return testIndexes{history: c.history, partitions: ids}, nil
}

func (c *testCluster) ListServices(
	_ context.Context, _ model.StreamID, _ model.Epoch, hashes []summary.ServiceHash,
) ([]summary.Service, error) {
	c.listingCount.Add(1)
	hashes = slices.Sorted(slices.Values(hashes))
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.history.services)), func(service summary.Service) bool {
		_, isRequested := slices.BinarySearch(hashes, service.Hash)
		return !isRequested
	}), nil
}

func (c *testCluster) SubmitReport(
	_ context.Context, shard model.Shard, report *model.Report,
) (result model.ReportResult, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.Contains(c.downShards, shard) {
		return result, errors.New("shard is down")
	}
	stored := c.cursors[shard]
	isNext := !slices.ContainsFunc(report.Partitions,
		func(id model.Partition) bool { return stored[id] != report.Range.From })
	if isNext && !report.IsEmpty() {
		c.checkReport(shard, report)
		applied := *report
		applied.Traffic, result.Traffic = c.applyTraffic(shard, &report.Traffic)
		c.applied[shard] = append(c.applied[shard], &applied)
	}
	for _, id := range report.Partitions {
		if isNext || report.IsEmpty() && report.Range.Contains(stored[id]) {
			stored[id] = report.Range.To
		}
		result.Cursors = append(result.Cursors, stored[id])
	}
	if c.submitCount++; c.losesReplies && c.submitCount%2 == 0 {
		return model.ReportResult{}, errors.New("reply was lost")
	}
	return result, nil
}

func (c *testCluster) checkReport(shard model.Shard, report *model.Report) {
	assert.Equal(c.t, c.history.settings.GetInterval(report.Range.From), report.Range)
	seen := map[model.Fingerprint]bool{}
	for _, claim := range report.Claims {
		assert.Equal(c.t, shard, claim.Fingerprint.GetShard(c.history.settings.ShardCount))
		seen[claim.Fingerprint] = true
	}
	assert.Len(c.t, report.Claims, len(seen))
	for _, late := range report.Late {
		assert.NotEmpty(c.t, late.SampleTraceIDs)
		for _, id := range late.SampleTraceIDs {
			isLate := c.expected.lateTraces[model.TraceKey{ID: id, Start: report.Range.From}]
			assert.True(c.t, isLate || slices.ContainsFunc(c.expected.windows[id], func(window Window) bool {
				return window.Start < c.cursorAtDiscard && report.Range.From < window.Start.Add(c.history.settings.Window)
			}))
		}
	}
}

// checkLookups compares every kind of lookup in timeRange with the expectation.
func (c *testCluster) checkLookups(timeRange model.TimeRange, pageSize int) {
	var ids, expectedTargets, actualTargets []model.TraceID
	var expectedWindows [][]Window
	for id, windows := range c.expected.windows {
		var selected []Window
		for _, window := range windows {
			if timeRange.Contains(window.Start) {
				selected, expectedTargets = append(selected, window), append(expectedTargets, window.LinkTargets...)
			}
		}
		ids, expectedWindows = append(ids, id), append(expectedWindows, selected)
	}
	actualWindows, err := c.client.LookupWindows(c.t.Context(), ids, timeRange)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedWindows, actualWindows)

	selectAll := func(model.TraceID) bool { return true }
	err = c.client.VisitLinkTargets(c.t.Context(), timeRange, selectAll, func(targets []model.TraceID) error {
		assert.LessOrEqual(c.t, len(targets), targetPageSize*c.history.settings.PartitionCount)
		actualTargets = append(actualTargets, targets...)
		return nil
	})
	require.NoError(c.t, err)
	slices.SortFunc(expectedTargets, model.TraceID.Compare)
	slices.SortFunc(actualTargets, model.TraceID.Compare)
	require.Equal(c.t, expectedTargets, actualTargets)
	c.checkIncomingLinks(timeRange, pageSize)
	c.checkNearestStarts(timeRange)
	c.checkLateTraces(timeRange)
	c.checkLocations(timeRange)
	c.checkLateSpans(timeRange)
}

// checkLateTraces covers the windows that opened in starts and whose first late span must have arrived.
func (c *testCluster) checkLateTraces(starts model.TimeRange) {
	var traces, expected []model.TraceKey
	for id, windows := range c.expected.windows {
		for _, window := range windows {
			trace := model.TraceKey{ID: id, Start: window.Start}
			if window.Start >= starts.From && window.Start.Add(getTraceGap(c.history.settings)) < starts.To {
				if traces = append(traces, trace); c.expected.hasLateSpans[trace] {
					expected = append(expected, trace)
				}
			}
		}
	}
	actual, err := c.client.SelectLateTraces(c.t.Context(), traces, starts.To)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, actual)
}

// checkNearestStarts resolves the links of the recoverable windows that opened in starts.
func (c *testCluster) checkNearestStarts(starts model.TimeRange) {
	settings := c.history.settings
	starts.From = max(starts.From, c.GetState().Cursor.Add(-settings.Lookback))
	arrivals := model.TimeRange{From: starts.From, To: starts.To.Add(settings.Window) - 1}
	links, expected := []Link{}, []model.Time{}
	for _, source := range slices.Concat(slices.Collect(maps.Values(c.expected.windows))...) {
		for index := 0; index < len(source.LinkTargets) && starts.Contains(source.Start); index++ {
			link, nearest := Link{Target: source.LinkTargets[index], SourceStart: source.Start}, model.Time(0)
			for _, target := range c.expected.windows[link.Target] {
				if target.Start < arrivals.To && source.Start.Sub(target.Start).Abs() < source.Start.Sub(nearest).Abs() {
					nearest = target.Start
				}
			}
			links, expected = append(links, link), append(expected, nearest)
		}
	}
	actual, err := runLookup(c.t.Context(), c.client, nearestMethod, lookupRequest[Link]{Range: arrivals, Queries: links},
		Link.getPartition, decodeValue[model.Time])
	require.NoError(c.t, err)
	for index, link := range links {
		// An engine may or may not have released a window before this time.
		knownFrom := min(link.SourceStart.Add(-settings.Lookback), getRetainedFrom(c.GetState()))
		if expected[index] >= knownFrom || expected[index] == 0 {
			require.Equal(c.t, expected[index], actual[index])
		}
	}
}

func (c *testCluster) checkIncomingLinks(arrivals model.TimeRange, pageSize int) {
	var queries []LinkQuery
	expected, actual := map[model.TraceID][]IncomingLink{}, map[model.TraceID][]IncomingLink{}
	for target, links := range c.expected.incomingLinks {
		queries, expected[target] = append(queries, LinkQuery{Target: target}), nil
		for _, link := range links {
			if arrivals.Contains(link.Arrival) {
				expected[target] = append(expected[target], link)
			}
		}
	}
	for len(queries) > 0 {
		pages, err := c.client.ListIncomingLinks(c.t.Context(), queries, arrivals, pageSize)
		require.NoError(c.t, err)
		var unfinished []LinkQuery
		for index, page := range pages {
			target := queries[index].Target
			require.LessOrEqual(c.t, len(page.Links), pageSize)
			if actual[target] = append(actual[target], page.Links...); page.Next != nil {
				unfinished = append(unfinished, LinkQuery{Target: target, Next: *page.Next})
			}
		}
		queries = unfinished
	}
	require.Equal(c.t, expected, actual)

	ends, err := c.client.SampleLinks(c.t.Context(), arrivals, maxPageSize)
	require.NoError(c.t, err)
	for link := range slices.Chunk(ends, 2) {
		require.Equal(c.t, actual[link[0]][0].Source, link[1])
		actual[link[0]] = actual[link[0]][1:]
	}
	require.Empty(c.t, slices.Concat(slices.Collect(maps.Values(actual))...))
}
