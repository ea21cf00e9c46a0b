package materialize_test

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

func (f *fixture) pinTrace(pinned *trace) bool {
	isPinned, err := f.Client.PinTrace(f.t.Context(), pinned.TraceKey, registry.FromLogs)
	require.NoError(f.t, err)
	return isPinned
}

// readKeptGroups returns the members of the stored records of label.
func (f *fixture) readKeptGroups(label string) map[model.TraceKey][]model.TraceKey {
	groups := map[model.TraceKey][]model.TraceKey{}
	query := registry.KeptQuery{Label: label, Before: model.TraceKey{Start: math.MaxInt64}, Limit: math.MaxInt}
	for shard := range model.Shard(registrytest.ShardCount) {
		traces, err := f.Client.ListKeptTraces(f.t.Context(), shard, query)
		require.NoError(f.t, err)
		for _, kept := range traces {
			keys := []registry.RecordKey{registry.GetKeptKey(f.GetState().Settings, kept)}
			records, err := f.Client.GetRecords(f.t.Context(), keys, registry.WithTraces)
			require.NoError(f.t, err)
			require.NotNil(f.t, records[0])
			groups[kept] = f.ReadGroup(records[0]).Members
		}
	}
	return groups
}

func TestPinnedTraceIsStoredOnceWithItsGroupAndChangesNoFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow, target, pinned := newTrace(0, 0, 2), newTrace(1, bucket-1, 0), newTrace(2, bucket, 0, 1)
		open, source := newTrace(3, 2*bucket+1, 0), newTrace(4, 9*bucket, 0, 2)
		p := newPipeline(1, []*trace{flow, target, pinned, open, source})
		p.observeTrace = func(_ model.Fingerprint, start model.Time, _ int, _ func() []byte, _, _ bool) {
			assert.Equal(t, flow.Start, start, "a service is charged for a kept trace")
		}
		f := startFixture(t, 1, p)
		f.runUntil(2 * bucket)
		expectedTotals := f.getTotals()
		for _, requested := range []*trace{pinned, pinned, open} {
			require.True(t, f.pinTrace(requested))
		}
		f.RestartReplicas()
		f.runUntil(12 * bucket)
		require.False(t, f.pinTrace(target), "its spans are released")

		require.Equal(t, map[model.TraceKey][]model.TraceKey{
			pinned.TraceKey: {pinned.TraceKey, target.TraceKey, source.TraceKey}, open.TraceKey: {open.TraceKey},
		}, f.readKeptGroups(registry.PinnedLabel))
		expectedTotals.KeptCount = 4
		require.Equal(t, expectedTotals, f.getTotals())
		require.Len(t, f.readGroups(), 1)

		f.EditState(func(state *state.State) { state.Expiry.Horizon = origin + 2*bucket })
		f.WaitUntil("the bucket expires", func() bool {
			return min(f.GetSummary(0).ExpiredBefore, f.GetSummary(1).ExpiredBefore) == origin+2*bucket
		})
		require.Len(t, f.readKeptGroups(registry.PinnedLabel), 1)
		memberships, err := f.Client.FindTrace(t.Context(), pinned.ID, target.ID, open.ID)
		require.NoError(t, err)
		require.Len(t, memberships, 1)
		require.True(t, memberships[0].IsKept && !memberships[0].IsRepresentative)
	})
}

func TestPinnedLateSpansAreFoundInEveryBucketAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 1, newPipeline(1, nil))
		var expected []registry.LatePart
		for index := range 40 {
			part := registry.LatePart{Trace: newTrace(index%8, model.Time(index/8)*bucket, 0).TraceKey, Data: []byte{1}}
			if part.Trace.ID == makeID(3) {
				part.Data = make([]byte, 1<<20)
				expected = append(expected, part)
			}
			require.NoError(t, f.Client.PinLateSpans(t.Context(), part))
		}
		readParts := func() (parts []registry.LatePart) {
			require.NoError(t, f.Client.VisitLateParts(t.Context(), makeID(3), func(part registry.LatePart) error {
				parts = append(parts, part)
				return nil
			}))
			return parts
		}
		require.Equal(t, expected, readParts())
		f.runUntil(4 * bucket)
		f.EditState(func(state *state.State) { state.Expiry.Horizon = origin + 2*bucket })
		f.WaitUntil("two parts expire", func() bool { return len(readParts()) == 3 })
	})
}

// reportMatches is reportInterval, in which every trace matches the rules of mask. Each report is sent twice.
func (f *fixture) reportMatches(mask uint32) {
	starts := model.TimeRange{From: f.reported, To: f.reported + interval}
	f.Time.Store(int64(starts.To + window))
	for shard := range model.Shard(registrytest.ShardCount) {
		for partition := range model.Partition(registrytest.PartitionCount) {
			report := &model.Report{Partitions: []model.Partition{partition}, Range: starts}
			for _, t := range f.pipeline.traces {
				if starts.Contains(t.Start) && t.GetKeptShard(registrytest.ShardCount) == shard &&
					t.ID.GetPartition(registrytest.PartitionCount) == partition {
					report.Matches = append(report.Matches, model.Match{Trace: t.TraceKey, Mask: mask})
				}
			}
			for range 2 {
				_, err := f.Client.SubmitReport(f.t.Context(), shard, report)
				require.NoError(f.t, err)
			}
		}
	}
	f.reported = starts.To
}

func (f *fixture) addKeepRules(limits ...int) {
	rules := &model.KeepRules{}
	for slot, limit := range limits {
		rule := &model.KeepRule{ID: uint64(slot), Name: strconv.Itoa(slot), Slot: slot, MaxPerSecond: limit}
		rules.Rules = append(rules.Rules, rule)
	}
	f.EditState(func(state *state.State) { state.KeepRules = rules })
}

func (f *fixture) getRuleCounts(id uint64) (sum registry.RuleCounts) {
	for shard := range model.Shard(registrytest.ShardCount) {
		counts, err := f.Client.GetRuleCounts(f.t.Context(), shard, []uint64{id})
		require.NoError(f.t, err)
		sum.Matched, sum.Kept = sum.Matched+counts[0].Matched, sum.Kept+counts[0].Kept
	}
	return sum
}

func TestRuleKeepsItsLimitOfEachSecondOverAllReportsAndATraceIsStoredOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var traces []*trace
		for number := range 60 {
			traces = append(traces, newTrace(number, model.Time(100*number), 0))
		}
		f := startFixture(t, 1, newPipeline(1, traces))
		f.addKeepRules(7, 100)
		require.True(t, f.pinTrace(traces[59]))
		for f.reported < origin+2*bucket {
			f.reportMatches(0b11)
			f.RestartReplicas()
		}
		f.waitUntilIdle()
		require.Equal(t, registry.RuleCounts{Matched: 60, Kept: 42}, f.getRuleCounts(0))
		require.Equal(t, registry.RuleCounts{Matched: 60, Kept: 60}, f.getRuleCounts(1))
		require.Len(t, f.readKeptGroups("0"), 42)
		require.Len(t, f.readKeptGroups("1"), 60)
		require.EqualValues(t, 60, f.getTotals().KeptCount)
	})
}

func TestMatchesCountAsOverTheLimitWhileStoringThemIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var traces []*trace
		for number := range 90 {
			traces = append(traces, newTrace(number, model.Time(2000*number), 0))
		}
		p := newPipeline(1, traces)
		p.blockedID = traces[0].ID
		f := startFixture(t, 1, p)
		f.addKeepRules(100)
		for f.reported < origin+180_000 {
			f.reportMatches(1)
			time.Sleep(interval.Sub(0))
		}
		close(p.unblocked)
		f.waitUntilIdle()
		counts := f.getRuleCounts(0)
		require.EqualValues(t, 90, counts.Matched)
		// The first match is kept, and those whose buckets were not near their deadline in the last round.
		require.InDelta(t, 41, counts.Kept, 3)
		require.Len(t, f.readKeptGroups("0"), int(counts.Kept))
	})
}

// All records are in shard 0. The second flow is stored while the first kept group is being followed.
func TestGroupsOfFlowsPrecedeWaitingKeptGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, blocked := newTrace(0, 0, 0, 1), newTrace(2, 0, 0)
		kept := []*trace{slow, newTrace(3, 2*interval, 0, 2)}
		flows := []*trace{newTrace(4, 3*interval, 2, 5), newTrace(6, 4*interval, 4, 7)}
		slowTarget := newTrace(1, 0, 0)
		slowTarget.copyCount = 1
		p := newPipeline(1, slices.Concat(kept, flows, []*trace{slowTarget, blocked, newTrace(5, 0, 0), newTrace(7, 0, 0)}))
		p.blockedID, p.chunkDelay = blocked.ID, 15*time.Second
		f := startFixture(t, 1, p)
		for _, pinned := range kept {
			require.True(t, f.pinTrace(pinned))
		}
		for f.reported < origin+bucket {
			f.reportInterval()
			time.Sleep(10 * time.Second)
		}
		time.Sleep(time.Minute)
		groups := f.readGroups()
		for _, flow := range flows {
			require.Len(t, groups[flow.TraceKey].Members, 2, "the group of flow %d", flow.flow)
		}
		close(p.unblocked)
		f.waitUntilIdle()
		for _, members := range f.readKeptGroups(registry.PinnedLabel) {
			require.Len(t, members, 2)
		}
	})
}

// One trace a second matches a rule, and each shard needs 10 s for a group.
func TestSlowKeptGroupsDelayNoSealBeyondItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastBucket = 10 * bucket
		var traces []*trace
		for number := range int((lastBucket + bucket) / interval) {
			target := newTrace(1000+number, model.Time(number)*interval, 0)
			target.copyCount = 1
			traces = append(traces, newTrace(number, model.Time(number)*interval, 0, 1000+number), target)
		}
		p := newPipeline(1, traces)
		p.chunkDelay = 10 * time.Second
		f := startFixture(t, 1, p)
		f.addKeepRules(1)
		for f.reported < origin+lastBucket+bucket {
			f.reportMatches(1)
			time.Sleep(interval.Sub(0))
		}
		f.reportUntilDeadline(origin + lastBucket)
		require.True(t, f.isSealed(origin))
		require.True(t, f.isSealed(origin+lastBucket), "at the deadline, sealing has reached %s", f.getSealedTo())
		f.waitUntilIdle()
		counts, groups := f.getRuleCounts(0), f.readKeptGroups("0")
		require.EqualValues(t, len(traces), counts.Matched)
		require.Len(t, groups, int(counts.Kept))
		require.NotEmpty(t, groups)
	})
}

// All records are in shard 0. A flow's group takes 45 s, before the first admission or while its trace is fetched.
// The other matches need no time, and their bucket is not yet due.
func TestMatchesThatWaitForTheGroupOfAFlowAreKept(t *testing.T) {
	for _, flowStart := range []model.Time{0, bucket} {
		synctest.Test(t, func(t *testing.T) {
			const matchCount = 30
			var matches []*trace
			for index := range matchCount {
				match := newTrace(2+2*index, model.Time(100*index), 0)
				match.ruleMask = 1
				matches = append(matches, match)
			}
			slowTarget := newTrace(1, flowStart, 0)
			slowTarget.copyCount = 1
			p := newPipeline(1, append(matches, newTrace(0, flowStart, 2, 1), slowTarget))
			p.chunkDelay, p.blockedID = 45*time.Second, matches[0].ID
			time.AfterFunc(20*time.Second, func() { close(p.unblocked) })
			f := startFixture(t, 1, p)
			f.addKeepRules(100)
			f.reportUntilDeadline(origin)
			require.True(t, f.isSealed(origin))
			require.Equal(t, registry.RuleCounts{Matched: matchCount, Kept: matchCount}, f.getRuleCounts(0))
		})
	}
}
