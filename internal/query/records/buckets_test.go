package records

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestBucketsAfterAnUnsealedOneCanBeSealed(t *testing.T) {
	summary := &StoreSummary{SealedTo: 4500, UnsealedStarts: []model.Time{2000, 1000}}
	for times, expected := range map[model.TimeRange]struct{ all, any bool }{
		{From: 0, To: 1000}: {true, true}, {From: 0, To: 4000}: {false, true}, {From: 1000, To: 3000}: {},
		{From: 1000, To: 4000}: {false, true}, {From: 3000, To: 4000}: {true, true}, {From: 4000, To: 5000}: {},
	} {
		require.Equal(t, expected.all, summary.IsSealed(times), times)
		require.Equal(t, expected.any, summary.HasSealedBucket(times, model.Settings{Bucket: time.Second}), times)
	}
}
