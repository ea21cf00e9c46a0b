package materialize_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestLinkToOldWindowJoinsUnlessAnotherOpenedBeforeItsSource(t *testing.T) {
	// The source opens at 40 s.
	for _, test := range []struct {
		earlier, later model.Time
		isJoined       bool
	}{{0, 28_000, false}, {0, 40_000, false}, {0, 40_001, true}, {0, 50_001, true}, {28_000, 40_000, false}} {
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
				if test.isJoined && test.later <= connected[0].Start+lookback {
					expected = append(expected, later.TraceKey)
				}
				require.ElementsMatch(t, expected, f.readGroups()[earlier.TraceKey].Members)
				require.EqualValues(t, len(expected)-1, f.getTotals().LinkedCount)
			})
		})
	}
}

func TestLinkToOldWindowDelaysNeitherSealingNorRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, source := newTrace(0, 0, 1), newTrace(1, 60_000, 0, 0)
		f := startFixture(t, 1, newPipeline(1, []*trace{target, source}))
		f.runUntil(60_000 + bucket)
		require.Equal(t, f.reported, f.getSealedTo())
		require.Equal(t, f.reported, f.releaseData())
		require.Equal(t, listKeys(target, source), f.readGroups()[target.TraceKey].Members)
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
