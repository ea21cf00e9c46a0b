package materialize_test

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
)

func TestCursorAdvancesWithinABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const intervalCount, claimsPerInterval = 3, 400
		var traces []*trace
		for number := range intervalCount * claimsPerInterval {
			traces = append(traces, newTrace(number, model.Time(number/claimsPerInterval)*interval, 2*(number+1)))
		}
		p, last := newPipeline(1, traces), traces[len(traces)-1]
		p.blockedID = last.ID
		f := startFixture(t, 1, p)
		f.reportBacklog(intervalCount)
		f.WaitUntil("the cursor is at the blocked interval", func() bool {
			return f.GetSummary(0).Progress.CompleteCursor == last.Start
		})
	})
}

func TestIncompleteShapesWaitForABacklogOfCompleteFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		early, incomplete, blocked := newTrace(0, 0, 2), newTrace(1, interval, 4), newTrace(2, 2*interval, 6)
		early.isIncomplete, incomplete.isIncomplete = true, true
		p := newPipeline(1, []*trace{early, incomplete, blocked})
		p.blockedID = blocked.ID
		f := startFixture(t, 1, p)
		f.reportBacklog(3)
		time.Sleep(5 * time.Second)
		require.Equal(t, listKeys(early), slices.Collect(maps.Keys(f.readGroups())))
		close(p.unblocked)
		f.runUntil(4 * interval)
		require.Contains(t, f.readGroups(), incomplete.TraceKey)
	})
}

func TestOnlyABacklogIsFetchedInConcurrentBatches(t *testing.T) {
	for name, test := range map[string]struct {
		lag                model.Time
		memoryBudget       int64
		expectedFetchCount int
	}{
		"on schedule":         {memoryBudget: 128 << 20},
		"behind":              {lag: 2 * interval, memoryBudget: 128 << 20, expectedFetchCount: 1},
		"behind, with 64 MiB": {lag: 2 * interval, memoryBudget: 64 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				blocked, next := newTrace(0, 0, 2), newTrace(1, 1, 4)
				p := newPipeline(1, []*trace{blocked, next})
				p.blockedID, p.memoryBudget = blocked.ID, test.memoryBudget
				p.windows[blocked.ID][0].SpanCount = 200_000 // This fills a batch.
				f := startFixture(t, 1, p)
				f.lag = test.lag
				f.reportInterval()
				time.Sleep(10 * time.Second)
				p.mutex.Lock()
				defer p.mutex.Unlock()
				require.Equal(t, test.expectedFetchCount, p.fetchCount)
			})
		})
	}
}

// startBacklog makes intervalCount intervals eligible at once. Each has flowCount complete flows and as many incomplete
// shapes in shard 0.
func startBacklog(t *testing.T, intervalCount, flowCount int) *fixture {
	var traces []*trace
	for number := range intervalCount * 2 * flowCount {
		traces = append(traces, newTrace(number, model.Time(number/(2*flowCount))*interval, 2*(number+1)))
		traces[number].isIncomplete = number%2 == 0
	}
	f := startFixture(t, 1, newPipeline(1, traces))
	f.reportBacklog(intervalCount)
	f.WaitUntil("all shapes are stored", func() bool { return int(f.getTotals().IncompleteCount) == len(traces)/2 })
	return f
}

func TestBacklogFetchesEachIntervalOnceForEachQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startBacklog(t, 8, 20)
		require.Equal(t, 2*8, f.pipeline.fetchCallCount)
		require.Equal(t, 20, f.pipeline.maxFetchSize)
	})
}

func TestIncompleteShapesAreStoredAfterTheCompleteFlowsOfTheirInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount = 20
		f := startBacklog(t, 4, flowCount)
		additions, err := f.Client.ListAdditions(t.Context(), 0, 0)
		require.NoError(t, err)
		require.Len(t, additions, 4*2*flowCount)
		groups, counts := f.readGroups(), map[bool]int{}
		for index, addition := range additions {
			trace := addition.Member.Trace
			isComplete, intervalIndex := groups[trace].IsComplete, int((trace.Start-origin)/interval)
			require.Equal(t, counts[isComplete]/flowCount, intervalIndex, "addition %d is out of order", index)
			if counts[isComplete]++; !isComplete {
				require.GreaterOrEqual(t, counts[true], (intervalIndex+1)*flowCount, "addition %d", index)
			}
		}
	})
}

func TestFetchWaitsOnlyBrieflyForADelayedShard(t *testing.T) {
	const claimsPerShard = 20
	for delay, expectedSize := range map[model.Time]int{interval / 100: 2 * claimsPerShard, interval / 4: claimsPerShard} {
		synctest.Test(t, func(t *testing.T) {
			var traces []*trace
			for number := range 2 * claimsPerShard {
				traces = append(traces, newTrace(number, 0, number+1))
			}
			f := startFixture(t, 1, newPipeline(1, traces))
			f.WaitUntil("one node leads both shards", func() bool {
				first, second := f.Nodes[0].GetStatus(consensus.GetShardGroup(0)), f.Nodes[0].GetStatus(consensus.GetShardGroup(1))
				return first.IsSettled && second.IsSettled
			})
			f.GetSummary(1) // The client learns the leader of the delayed shard before it reports.
			f.shardDelay = delay.Sub(0)
			f.runUntil(4 * interval)
			require.Equal(t, expectedSize, f.pipeline.maxFetchSize)
		})
	}
}

func TestOldIncompleteShapesDoNotDelayCompleteFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shape, flow := newTrace(0, 0, 2), newTrace(1, 3*interval, 4)
		shape.isIncomplete = true
		p := newPipeline(1, []*trace{shape, flow})
		p.blockedID = shape.ID
		f := startFixture(t, 1, p)
		f.reportBacklog(3)
		time.Sleep(time.Second)
		f.reportInterval()
		f.WaitUntil("the flow is stored", func() bool { return f.GetSummary(0).Progress.CompleteCursor == f.reported })
	})
}
