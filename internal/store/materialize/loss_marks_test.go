package materialize_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestMemberThatALostSpanCouldHaveMadeLateMarksTheBucket(t *testing.T) {
	const memberOffset = 4*bucket - 1
	for distance, expected := range map[model.Time]bool{window + lookback - 1: true, window + lookback + 1: false} {
		synctest.Test(t, func(t *testing.T) {
			member, representative := newTrace(0, memberOffset, 2), newTrace(1, memberOffset+lookback/2, 4, 0)
			f := startFixture(t, 1, newPipeline(1, []*trace{member, representative}))
			lostAt := member.Start - distance
			f.EditState(func(state *state.State) { state.Losses = []model.TimeRange{{From: lostAt, To: lostAt + 1}} })
			f.runUntil(memberOffset + lookback + bucket)
			buckets := f.GetSummary(0).Buckets
			require.Len(t, buckets, 2)
			require.Equal(t, expected, buckets[1].MayHaveLostSpans)
		})
	}
}
