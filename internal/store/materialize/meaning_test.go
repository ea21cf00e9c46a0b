package materialize_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestLinkMeansTheLatestWindowAndTheNextWithinALookback(t *testing.T) {
	for _, test := range []struct {
		lookback, source, later  model.Time
		joinsEarlier, joinsLater bool
	}{
		{lookback, 1999, 12_000, true, false},
		{lookback, 2000, 12_000, true, true},
		{lookback, 6000, 12_000, true, true},
		{lookback, 7000, 13_999, true, true},
		{lookback, 10_000, 20_000, true, true},
		{lookback, 10_000, 20_001, true, false},
		{lookback, 12_000, 12_000, false, true},
		{lookback, 12_001, 12_000, false, true},
		// The later window opens after the source's bucket is sealed.
		{100_000, 60_000, 114_000, true, true},
		{150_000, 140_000, 266_000, true, true},
	} {
		t.Run(fmt.Sprintf("source at %d, later window at %d", test.source, test.later), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				earlier, later, source := newTrace(0, 0, 1), newTrace(0, test.later, 2), newTrace(1, test.source, 3, 0)
				p := newPipeline(1, []*trace{earlier, later, source})
				p.lookback = test.lookback
				f := startFixture(t, 1, p)
				f.runUntil(test.later + bucket)
				groups, expected := f.readGroups(), listKeys(source)
				for target, isJoined := range map[*trace]bool{earlier: test.joinsEarlier, later: test.joinsLater} {
					require.Equal(t, isJoined, makeSet(groups[target.TraceKey].Members)[source.TraceKey])
					if isJoined {
						expected = append(expected, target.TraceKey)
					}
				}
				require.ElementsMatch(t, expected, groups[source.TraceKey].Members)
			})
		})
	}
}

func TestLinkMeansTheLaterOfTwoStoredWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlier, later, source := newTrace(0, 0, 1), newTrace(0, 2*lookback, 2), newTrace(1, 5*lookback, 0, 0)
		f := startFixture(t, 1, newPipeline(1, []*trace{earlier, later, source}))
		f.runUntil(9 * lookback)
		groups := f.readGroups()
		require.Equal(t, listKeys(earlier), groups[earlier.TraceKey].Members)
		require.Equal(t, listKeys(later, source), groups[later.TraceKey].Members)
	})
}

func TestDirectLinksToOldWindowsComeFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := []*trace{newTrace(1, 0, 0), newTrace(2, 0, 0)}
		representative := newTrace(0, lookback, 1, 1, 2, 3)
		traces := append(makeSources(10, 2000, lookback, 3), representative, newTrace(3, lookback, 0))
		f := startFixture(t, 1, newPipeline(1, append(traces, old...)))
		f.setLimits(1200, 2000)
		f.runUntil(3 * lookback)
		group := f.readGroups()[representative.TraceKey]
		require.Equal(t, 1200, group.MemberCount)
		require.Subset(t, group.Members, listKeys(old...))
	})
}

func TestLinkToAnOldWindowKeepsItsReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Trace 2 is within reach over the link from 0 to 1, but not over 3 and 4, which reach 5 first.
		traces := []*trace{
			newTrace(0, 10_000, 1, 1), newTrace(1, 1000, 0, 5), newTrace(5, 6000, 0, 2), newTrace(2, 500, 0),
			newTrace(3, 15_000, 0, 0, 4), newTrace(4, 10_000, 0, 5),
		}
		f := startFixture(t, 1, newPipeline(1, traces))
		f.runUntil(3 * lookback)
		require.ElementsMatch(t, listKeys(traces...), f.readGroups()[traces[0].TraceKey].Members)
	})
}

func TestRepresentativeAheadOfTheLinkCursorGetsItsTargets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// One batch stores the claims at 9 s and 12.5 s, and is activated while the link cursor is at 10 s.
		blocked, source := newTrace(0, 8000, 2), newTrace(2, 12_500, 4, 1, 4)
		targets := []*trace{newTrace(1, 4000, 0), newTrace(4, 10_200, 0), newTrace(1, 16_500, 0), newTrace(4, 22_500, 0)}
		p := newPipeline(1, append([]*trace{blocked, source, newTrace(3, 9000, 6)}, targets...))
		p.blockedID = blocked.ID
		f := startFixture(t, 1, p)
		f.reportBehindBlockedTrace(source.Start)
		f.runUntil(3 * lookback)
		require.Equal(t, append(listKeys(source), listKeys(targets...)...), f.readGroups()[source.TraceKey].Members)
	})
}
