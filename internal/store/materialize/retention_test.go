package materialize_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
)

// A node that is cut off from the metadata leader keeps its state while its clock runs on.
func TestShardExpiresOnlyWhatTheMetadataHasCommitted(t *testing.T) {
	for _, version := range []model.FormatVersion{model.FormatVersion4, model.FormatVersion5} {
		synctest.Test(t, func(t *testing.T) {
			stored := newTrace(0, 0, 2)
			f := startFixture(t, 1, newPipeline(1, []*trace{stored}))
			f.runUntil(4 * bucket)
			f.EditState(func(state *metadata.State) { state.FormatVersion, state.Time = version, f.GetTime() })
			retention, end := f.GetState().Limits.Retention, stored.Start+bucket
			f.Time.Add(2 * retention.Milliseconds())
			time.Sleep(2 * time.Minute)
			require.Len(t, f.readGroups(), 1)

			f.EditState(func(state *metadata.State) {
				if version == model.FormatVersion4 {
					state.Time = end.Add(retention)
				} else {
					state.Expiry.Horizon = end
				}
			})
			f.WaitUntil("the bucket expires", func() bool { return f.GetSummary(0).ExpiredBefore == end })
		})
	}
}
