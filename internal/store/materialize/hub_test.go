package materialize_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

func TestFlowsThatLinkToOneHubShareTheirMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount = 3000
		hub := newTrace(0, 0, 0)
		traces := []*trace{hub}
		for number := 1; number <= flowCount; number++ {
			// The last flows come in a later step of the link cursor, and reuse the lists of the first.
			traces = append(traces, newTrace(number, model.Time(number/2000)*(bucket-1), number, 0))
		}
		p := newPipeline(1, traces)
		f := startFixture(t, 1, p)
		f.setLimits(100_000, 1)
		f.runUntil(bucket)

		require.EqualValues(t, flowCount*999+1, f.getTotals().LinkedCount)
		require.Less(t, f.GetSummary(0).NextSequence+f.GetSummary(1).NextSequence, uint64(2*flowCount))
		require.Less(t, f.GetSummary(0).LinkVersion, uint64(12), "the groups share a plan")
		memberships, err := f.Client.FindTrace(t.Context(), hub.ID)
		require.NoError(t, err)
		require.Len(t, memberships, 40, "each shard returns at most 20 groups")
		for _, number := range []int{1, 1500, flowCount} {
			key := registry.RecordKey{Bucket: origin, Fingerprint: traces[number].getFingerprint()}
			records, err := f.Client.GetRecords(t.Context(), []registry.RecordKey{key}, registry.HeaderOnly)
			require.NoError(t, err)
			group := f.ReadGroup(records[0])
			require.Equal(t, listKeys(traces[number], hub), group.Members[:2])
			require.GreaterOrEqual(t, len(makeSet(group.Members)), 1000)
			require.Len(t, makeSet(group.Members), group.MemberCount)
			require.Empty(t, group.UnresolvedLinks)
		}
	})
}

func TestSourcesOfAnOldHubTakeNoTaskForEachGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount, sourceCount = 800, 199
		traces := []*trace{newTrace(0, 0, 0)}
		for number := 1; number <= flowCount; number++ {
			traces = append(traces, newTrace(number, 0, 2*number, 0))
		}
		// The hub is more than a lookback older than these sources.
		p := newPipeline(1, append(traces, makeSources(10_000, sourceCount, lookback+window, 0)...))
		f := startFixture(t, 1, p)
		f.runUntil(lookback)
		before := f.GetSummary(0)
		require.EqualValues(t, flowCount*flowCount, before.Totals.LinkedCount)
		f.runUntil(3 * (lookback + window))

		after := f.GetSummary(0)
		require.EqualValues(t, flowCount*(flowCount+sourceCount), after.Totals.LinkedCount)
		require.Less(t, after.NextTaskNumber, uint64(50), "each task, list and index segment takes a number")
	})
}

func TestGroupsOfAHubThatExceedsAPlanShareEachPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount, sourceCount = 40, 4000
		traces := []*trace{newTrace(0, 0, 0)}
		for number := 1; number <= flowCount; number++ {
			traces = append(traces, newTrace(number, 0, 2*number, 0))
		}
		f := startFixture(t, 1, newPipeline(1, append(traces, makeSources(10_000, sourceCount, 1, 0)...)))
		f.runUntil(bucket)

		require.EqualValues(t, flowCount*(flowCount+sourceCount), f.getTotals().LinkedCount)
		require.Less(t, f.GetSummary(0).LinkVersion, uint64(flowCount/2))
	})
}
