package materialize_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/archivelink"
	"flowdedup/internal/stream"
)

// archive implements archivelink.Archive over the traces of a pipeline.
type archive struct{ *pipeline }

func (a *archive) GetUnreadableVersion() uint64 { return 0 }

func (a *archive) AttributeFailure(_ context.Context, _ model.TraceID, _ model.Time, err error) error {
	return err
}

func (a *archive) FindWindows(
	ctx context.Context, ids []model.TraceID, starts model.TimeRange,
) (map[model.TraceID][]assembly.Window, error) {
	if starts.To+window-1 > a.view.GetState().Archive.Cursor {
		panic("the search exceeds the archive's cursor")
	}
	windows := map[model.TraceID][]assembly.Window{}
	for _, id := range ids {
		windows[id] = slices.DeleteFunc(slices.Clone(a.windows[id]),
			func(found assembly.Window) bool { return !starts.Contains(found.Start) || found.Start < a.archiveFrom })
	}
	return windows, a.injectFault(ctx)
}

func (a *archive) FetchTraces(
	ctx context.Context, locations []stream.TraceLocation, maxSize int,
) ([]stream.FetchedTrace, error) {
	results := make([]stream.FetchedTrace, len(locations))
	for index, location := range locations {
		for _, position := range location.Positions {
			var fragment []byte
			if t := a.traces[position.Ordinal]; t.isLost {
				results[index].IsLost = true
			} else {
				fragment = t.encodeSpans()
			}
			results[index].Fragments, maxSize = append(results[index].Fragments, fragment), maxSize-a.traceSize
		}
	}
	if maxSize < 0 {
		return nil, stream.ErrTooLarge
	}
	return results, a.injectFault(ctx)
}

// setArchiveCursor enables the archive.
func (f *fixture) setArchiveCursor(cursor model.Time) {
	from := max(origin, f.pipeline.archiveFrom)
	f.EditState(func(current *state.State) { current.Archive = &state.Archive{From: from, Cursor: cursor} })
}

// followArchivedLinks lets the archive catch up, and runs until no work for it remains.
func (f *fixture) followArchivedLinks() {
	for range 3 {
		f.runUntil(f.reported - origin + 4*bucket)
		f.setArchiveCursor(f.GetState().Cursor.Truncate(bucket.Sub(0)))
		time.Sleep(20 * time.Second)
	}
}

func TestArchivedTargetsAndTheirLinksJoinAfterSealingAndOutliveTheirOwnBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const now = 20 * bucket
		superseded, meant := newTrace(1, 0, 0), newTrace(1, 4*bucket, 0, 2, 3, 4)
		earlier, later := newTrace(2, 1, 0), newTrace(3, 4*bucket+lookback, 0)
		tooLate, lost, stored := newTrace(4, 4*bucket+lookback+1, 0), newTrace(5, 0, 0), newTrace(6, 0, 4)
		lost.isLost, meant.copyCount = true, 4
		rare, other, source := newTrace(0, now, 2, 1, 5, 6, 7), newTrace(8, now, 6, 2), newTrace(9, 40*bucket, 0, 3)
		p := newPipeline(1, []*trace{superseded, meant, earlier, later, tooLate, lost, stored, rare, other, source})
		f := startFixture(t, 1, p)
		f.setArchiveCursor(origin)
		f.runUntil(now + 2*bucket)
		require.True(t, f.isSealed(origin+now))
		require.Len(t, f.readGroups()[rare.TraceKey].UnresolvedLinks, 4)

		p.traceSize = 6 << 20 // A fetch then has two positions.
		f.RestartReplicas()
		f.followArchivedLinks()
		f.runUntil(42 * bucket)
		f.EditState(func(current *state.State) { current.Expiry.Horizon = origin + now })
		f.WaitUntil("the earlier buckets expire", func() bool { return f.GetSummary(0).ExpiredBefore == origin+now })
		groups := f.readGroups()
		require.ElementsMatch(t, listKeys(rare, meant, stored, earlier, later, source), groups[rare.TraceKey].Members)
		require.Equal(t, listKeys(other, earlier), groups[other.TraceKey].Members)
	})
}

func TestLinksBeyondTheBudgetOfLookupsStayUnresolved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const now, budget = 4 * bucket, archivelink.MaxBucketLookups
		first, last := newTrace(10, 0, 0), newTrace(10+budget-1, 0, 0)
		large, small := newTrace(0, now, 2, listNumbers(10, budget)...), newTrace(1, now, 4, 10)
		otherShard, otherBucket := newTrace(2, now, 1), newTrace(3, now+bucket, 2, 10+budget-1)
		lateSource, unreached := newTrace(4, 20*bucket, 0, 2, 5), newTrace(5, 0, 0)
		traces := []*trace{first, last, large, small, otherShard, otherBucket, lateSource, unreached}
		f := startFixture(t, 1, newPipeline(1, traces))
		f.setArchiveCursor(origin)
		f.followArchivedLinks()
		f.runUntil(21 * bucket)
		f.followArchivedLinks()
		groups := f.readGroups()
		require.Equal(t, listKeys(large, first), groups[large.TraceKey].Members)
		require.Equal(t, listKeys(small, first), groups[small.TraceKey].Members)
		require.Equal(t, listKeys(otherShard, lateSource), groups[otherShard.TraceKey].Members)
		require.Equal(t, listKeys(otherBucket, last), groups[otherBucket.TraceKey].Members)
		require.Zero(t, f.getTotals().TruncatedCount)
	})
}

func TestLimitsOfGroupsApplyToArchivedMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		direct, indirect := newTrace(0, 4*bucket, 2, listNumbers(10, 1500)...), newTrace(1, 4*bucket, 1, 2)
		traces := []*trace{direct, indirect, newTrace(2, 1, 0, listNumbers(10, 1500)...)}
		for _, number := range listNumbers(10, 1500) {
			traces = append(traces, newTrace(number, 0, 0))
		}
		f := startFixture(t, 1, newPipeline(1, traces))
		f.setLimits(1200, 50)
		f.setArchiveCursor(origin)
		f.followArchivedLinks()
		groups := f.readGroups()
		require.Equal(t, 1200, groups[direct.TraceKey].MemberCount)
		require.Equal(t, 1050, groups[indirect.TraceKey].MemberCount)
		require.EqualValues(t, 2, f.getTotals().TruncatedCount)
	})
}

func TestGroupsCoverGuaranteedReachAndEveryArchivedTarget(t *testing.T) {
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				p := newPipeline(seed, generateTraces(random, 2+6*int(seed%2)))
				p.failureProbability = 0.04 * float64(seed%3)
				f := startFixture(t, seed, p)
				for f.setArchiveCursor(origin); f.reported < origin+randomDuration; {
					f.reportInterval()
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
					f.setArchiveCursor(f.releaseData().Truncate(bucket.Sub(0)))
					if random.IntN(20) == 0 {
						f.injectNodeFault(random)
					}
				}
				f.World.Heal()
				f.followArchivedLinks()
				f.checkReach()
				f.checkArchivedTargets()
			})
		})
	}
}

// checkArchivedTargets checks that no link is unresolved that means a window.
func (f *fixture) checkArchivedTargets() {
	for _, group := range f.readGroups() {
		members := makeSet(group.Members)
		for _, source := range f.pipeline.traces {
			for _, target := range source.links {
				if windows := f.pipeline.windows[target]; members[source.TraceKey] && len(windows) > 0 &&
					windows[0].Start <= source.Start+lookback {
					require.NotContains(f.t, group.UnresolvedLinks, target, "a link of %v", source.TraceKey)
				}
			}
		}
	}
}
