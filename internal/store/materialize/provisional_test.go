package materialize_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestLinkToOldWindowWaitsWithoutHoldingStreams(t *testing.T) {
	// The source's bucket ends at 45 s, so the link waits until 90 s at most.
	for _, test := range []struct {
		earlier, later model.Time
		isJoined       bool
	}{{0, 50_001, false}, {0, 79_999, false}, {0, 80_000, true}, {29_999, 50_000, false}, {29_999, 50_001, true}} {
		t.Run(fmt.Sprintf("windows at %d and %d", test.earlier, test.later), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				earlier, later := newTrace(0, test.earlier, 1), newTrace(0, test.later, 0)
				connected := []*trace{newTrace(1, 40_000, 0, 0, 2), newTrace(2, 30_000, 0), newTrace(3, 44_000, 0, 1)}
				f := startFixture(t, 1, newPipeline(1, append(connected, earlier, later)))
				f.runUntil(60_000)
				require.Equal(t, f.reported, f.releaseData())
				f.RestartReplicas()
				f.runUntil(85_000)
				require.Equal(t, f.reported, f.getSealedTo())
				expected := listKeys(earlier)
				if test.isJoined {
					expected = append(expected, listKeys(connected...)...)
				}
				require.ElementsMatch(t, expected, f.readGroups()[earlier.TraceKey].Members)
				require.EqualValues(t, len(expected)-1, f.getTotals().LinkedCount)
			})
		})
	}
}

func TestPendingLinkIsUnreadableAndDelaysSealingUntilTheWaitLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, source := newTrace(0, 0, 1), newTrace(1, 60_000, 0, 0)
		f := startFixture(t, 1, newPipeline(1, []*trace{target, source}))
		f.runUntil(105_000)
		require.Equal(t, source.Start, f.getSealedTo())
		memberships, err := f.Client.FindTrace(t.Context(), source.ID)
		require.NoError(t, err)
		require.Empty(t, memberships)
		f.runUntil(60_000 + bucket + waitAfterBucket)
		require.Equal(t, f.reported, f.getSealedTo())
		require.Equal(t, listKeys(target, source), f.readGroups()[target.TraceKey].Members)
		memberships, err = f.Client.ListMemberships(t.Context(), source.ID)
		require.NoError(t, err)
		require.Len(t, memberships, 1, "the provisional group must be deleted")
	})
}

func TestFullProvisionalGroupLosesNoMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The traces behind source 11 fill the provisional group, and target 10 then opens a nearer window.
		joined := []*trace{newTrace(0, 0, 2), newTrace(1, 40_000, 0, 0), newTrace(2, 44_000, 0, 0), newTrace(3, 45_000, 0, 1)}
		dropped := []*trace{newTrace(10, 0, 4), newTrace(11, 40_000, 0, 10), newTrace(10, 70_000, 0)}
		f := startFixture(t, 1, newPipeline(1, slices.Concat(joined, dropped, makeSources(100, 1500, 40_000, 11))))
		f.setLimits(1000, 1000)
		f.maxReleaseDelay = bucket + waitAfterBucket
		f.runUntil(90_000)
		require.Equal(t, f.reported, f.getSealedTo())
		groups := f.readGroups()
		require.ElementsMatch(t, listKeys(joined...), groups[joined[0].TraceKey].Members)
		require.Equal(t, listKeys(dropped[0]), groups[dropped[0].TraceKey].Members)
		require.Zero(t, f.getTotals().TruncatedCount)
	})
}

func TestDroppedWindowIsRecognizedForOneLookback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored, dropped, source := newTrace(0, 0, 1), newTrace(0, 18_000, 0), newTrace(1, 18_000+window+lookback, 0, 0)
		f := startFixture(t, 1, newPipeline(1, []*trace{stored, dropped, source}))
		f.runUntil(7 * lookback)
		require.Equal(t, listKeys(stored), f.readGroups()[stored.TraceKey].Members)
	})
}
