package materialize_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/archivelink"
	"flowdedup/internal/store/materialize"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

// fixture runs the real registry and materializer over a pipeline.
type fixture struct {
	registrytest.Cluster
	t        *testing.T
	pipeline *pipeline
	reported model.Time
	metrics  []*prometheus.Registry
	// replicas has shard 0 of each process that was started.
	replicas []*registry.Shard
	// services has the materializer of each process that was started.
	services []*materialize.Service
	// lag is the time from the close of an interval's last window to its report.
	lag model.Time
	// shardDelay is the time between the reports to successive shards.
	shardDelay time.Duration
}

func startFixture(t *testing.T, seed uint64, p *pipeline) *fixture {
	f := &fixture{t: t, pipeline: p, reported: origin}
	p.view = f
	f.Start(t, seed, func(instance *consensustest.Instance, service *registry.Service) {
		f.EditState(func(state *state.State) { state.Settings.Lookback = p.lookback.Sub(0) })
		metrics := prometheus.NewRegistry()
		f.metrics, f.replicas = append(f.metrics, metrics), append(f.replicas, service.ListShards()[0])
		materializer := materialize.New(materialize.Config{
			ObserveTrace: p.observeTrace, ObserveKeptBytes: func(int) {},
			Registry: service, Shards: registry.NewClient(instance.Transport, f), Index: p, Streams: p,
			Metadata: f, Logger: instance.Logger, Metrics: metrics, MemoryBudget: p.memoryBudget,
			FlushExport: p.flushExport, ShapeIndexBudget: p.shapeIndexBudget,
			Disk: instance.Host.Disk, ScratchDirectory: "scratch", ArchiveLinks: archivelink.New(archivelink.Config{
				Archive: &archive{p}, Shards: registry.NewClient(instance.Transport, f), View: f, Logger: instance.Logger,
				Metrics: metrics,
			}),
		})
		f.services = append(f.services, materializer)
		instance.Go(materializer.Run)
	})
	return f
}

// reportInterval submits the claims of the next interval to every shard.
func (f *fixture) reportInterval() { f.reportPartitions(0, 1) }

// reportBacklog makes the claims of the next intervalCount intervals eligible at once.
func (f *fixture) reportBacklog(intervalCount int) {
	empty := &model.Report{Partitions: []model.Partition{1}, Range: model.TimeRange{From: f.reported}}
	for range intervalCount {
		f.reportPartitions(0)
	}
	empty.Range.To = f.reported
	for shard := range model.Shard(registrytest.ShardCount) {
		_, err := f.Client.SubmitReport(f.t.Context(), shard, empty)
		require.NoError(f.t, err)
	}
}

// reportBehindBlockedTrace reports each interval up to that of start, and then unblocks the pipeline.
func (f *fixture) reportBehindBlockedTrace(start model.Time) {
	for f.reported <= start {
		f.reportInterval()
		time.Sleep(time.Second)
	}
	close(f.pipeline.unblocked)
	f.waitUntilIdle()
}

func (f *fixture) reportPartitions(partitions ...model.Partition) {
	starts := model.TimeRange{From: f.reported, To: f.reported + interval}
	f.Time.Store(int64(starts.To + window + f.lag))
	for shard := range model.Shard(registrytest.ShardCount) {
		report := &model.Report{Partitions: partitions, Range: starts}
		for _, t := range f.pipeline.traces {
			if t.flow != 0 && starts.Contains(t.Start) && t.getFingerprint().GetShard(registrytest.ShardCount) == shard {
				report.Claims = append(report.Claims, model.Claim{
					Fingerprint: t.getFingerprint(), IsComplete: !t.isIncomplete, Trace: t.TraceKey, TraceCount: 1,
					HasExternalParent: t.hasExternalParent,
				})
			}
			if t.ruleMask != 0 && starts.Contains(t.Start) && t.GetKeptShard(registrytest.ShardCount) == shard {
				report.Matches = append(report.Matches, model.Match{Trace: t.TraceKey, Mask: t.ruleMask})
			}
		}
		time.Sleep(time.Duration(shard) * f.shardDelay)
		result, err := f.Client.SubmitReport(f.t.Context(), shard, report)
		require.NoError(f.t, err)
		require.Equal(f.t, slices.Repeat([]model.Time{starts.To}, len(partitions)), result.Cursors)
	}
	f.reported = starts.To
}

// releaseData sets the metadata's cursor to the lowest cursor of the shards, and returns it.
func (f *fixture) releaseData() model.Time {
	cursor := min(f.GetSummary(0).Progress.Cursor, f.GetSummary(1).Progress.Cursor)
	require.GreaterOrEqual(f.t, cursor, f.GetState().Cursor)
	f.EditState(func(state *state.State) { state.Cursor = cursor })
	return cursor
}

func (f *fixture) getSealedTo() model.Time {
	return min(f.GetSummary(0).GetSealedTo(), f.GetSummary(1).GetSealedTo())
}

// isSealed reports whether the bucket that begins at start is sealed.
func (f *fixture) isSealed(start model.Time) bool {
	for shard := range model.Shard(registrytest.ShardCount) {
		if end, exceptions := f.GetSummary(shard).GetSealedRange(); end < start+bucket || slices.Contains(exceptions, start) {
			return false
		}
	}
	return true
}

// reportUntilDeadline reports in real time, until the deadline of the bucket that begins at start.
func (f *fixture) reportUntilDeadline(start model.Time) {
	for f.reported < (start + bucket).Add(2*time.Minute) {
		f.reportInterval()
		time.Sleep(interval.Sub(0))
	}
}

func (f *fixture) waitUntilIdle() {
	// The link cursor stops only at every fourth interval of a bucket.
	expected := f.reported - f.reported%bucket%(4*interval)
	isIdle := func(shard model.Shard) bool {
		state := f.GetSummary(shard)
		return state.LinkCursor == expected && slices.Min(state.QueueHeads[:]) >= expected && state.UnjudgedFrom == 0
	}
	f.WaitUntil("the eligible work is finished", func() bool { return f.releaseData() > 0 && isIdle(0) && isIdle(1) })
	f.releaseData()
}

// runUntil reports and finishes each interval before origin+offset.
func (f *fixture) runUntil(offset model.Time) {
	for f.reported < origin+offset {
		f.reportInterval()
		f.waitUntilIdle()
	}
}

func (f *fixture) setLimits(maxGroupTraces, maxBucketLinkedTraces int) {
	f.EditState(func(state *state.State) {
		state.Limits.MaxGroupTraces, state.Limits.MaxBucketLinkedTraces = maxGroupTraces, maxBucketLinkedTraces
	})
}

// readGroups returns the groups by representative. It checks that each has distinct members with
// their own spans, and lists exactly the link targets that it lacks.
func (f *fixture) readGroups() map[model.TraceKey]registrytest.Group {
	inputs := map[model.TraceKey]*trace{}
	for _, t := range f.pipeline.traces {
		inputs[t.TraceKey] = t
	}
	groups := map[model.TraceKey]registrytest.Group{}
	for _, group := range f.ReadGroups(registry.WithTraces) {
		require.Equal(f.t, group.Representative, group.Members[0])
		require.Len(f.t, makeSet(group.Members), group.MemberCount)
		expectedLinks := map[model.TraceID]bool{}
		for index, member := range group.Members {
			expected, err := new(stored.Merger).MergeFragments([][]byte{inputs[member].encodeSpans()})
			require.NoError(f.t, err)
			var actual []byte
			require.NoError(f.t, stored.Trace{Data: group.Traces[index]}.VisitParts(
				math.MaxInt, registrytest.CollectPages(&actual)))
			require.Equal(f.t, expected, actual)
			for _, target := range inputs[member].links {
				expectedLinks[target] = true
			}
		}
		for _, member := range group.Members {
			delete(expectedLinks, member.ID)
		}
		require.Len(f.t, group.UnresolvedLinks, len(expectedLinks))
		require.Equal(f.t, expectedLinks, makeSet(group.UnresolvedLinks))
		groups[group.Representative] = group
	}
	return groups
}

func (f *fixture) getTotals() registry.Totals {
	totals := f.GetSummary(0).Totals
	totals.Add(f.GetSummary(1).Totals)
	return totals
}

func makeSet[Item comparable](items []Item) map[Item]bool {
	set := map[Item]bool{}
	for _, item := range items {
		set[item] = true
	}
	return set
}
