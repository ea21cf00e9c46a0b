package materialize_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/metadata"
	"flowdedup/internal/model"
)

func TestCursorAdvancesWithinABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const intervalCount, claimsPerInterval = 3, 400
		var traces []*trace
		reports := make([]model.Report, intervalCount+1)
		for number := range intervalCount * claimsPerInterval {
			offset, report := model.Time(number/claimsPerInterval)*interval, &reports[number/claimsPerInterval]
			added := newTrace(number, offset, 2*(number+1))
			traces = append(traces, added)
			report.Partitions = []model.Partition{0}
			report.Range = model.TimeRange{From: added.Start, To: added.Start + interval}
			report.Claims = append(report.Claims,
				model.Claim{Fingerprint: added.getFingerprint(), IsComplete: true, Trace: added.TraceKey, TraceCount: 1})
		}
		// The other partition's report makes all intervals eligible at once.
		reports[intervalCount] = model.Report{
			Partitions: []model.Partition{1}, Range: model.TimeRange{From: origin, To: origin + intervalCount*interval},
		}
		p, last := newPipeline(1, traces), traces[len(traces)-1]
		p.blockedID = last.ID
		f := startFixture(t, 1, p)
		for _, report := range reports {
			_, err := f.Client.SubmitReport(t.Context(), 0, &report)
			require.NoError(t, err)
		}
		f.WaitUntil("the cursor is at the blocked interval", func() bool {
			return f.GetSummary(0).Progress.CompleteCursor == last.Start
		})
	})
}

func TestDeferredIncompleteShapesAreStoredAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		complete, incomplete := newTrace(0, 0, 2), newTrace(1, 0, 4)
		incomplete.isIncomplete = true
		f := startFixture(t, 1, newPipeline(1, []*trace{complete, incomplete}))
		f.EditState(func(state *metadata.State) { state.DefersIncompleteShapes = true })
		for range 3 {
			f.reportInterval()
			f.WaitUntil("the complete flow is stored", func() bool {
				return f.GetSummary(0).Progress.CompleteCursor == f.reported
			})
			time.Sleep(time.Second)
		}
		require.Len(t, f.readGroups(), 1)
		f.EditState(func(state *metadata.State) { state.DefersIncompleteShapes = false })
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

func TestOnlyFewIncompleteShapesShareTheFetchOfCompleteFlows(t *testing.T) {
	for shapeCount, expectedFetchSize := range map[int]int{2: 3, 10: 10} {
		synctest.Test(t, func(t *testing.T) {
			var traces []*trace
			for number := range 1 + shapeCount {
				traces = append(traces, newTrace(number, 0, 2*(number+1)))
				traces[number].isIncomplete = number > 0
			}
			f := startFixture(t, 1, newPipeline(1, traces))
			f.runUntil(4 * interval)
			require.EqualValues(t, shapeCount, f.getTotals().IncompleteCount)
			require.Equal(t, expectedFetchSize, f.pipeline.maxFetchSize)
		})
	}
}
