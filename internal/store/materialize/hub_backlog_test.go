package materialize_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestHubDelaysNoEarlierBucketOfItsBacklog(t *testing.T) {
	require.NoError(t, checkBucketBeforeHubIsSealed(t, 100, 2*bucket))
	require.NoError(t, checkBucketBeforeHubIsSealed(t, 30_000, 2*bucket))
}

func TestStoredHubDelaysNoBucketBeforeItsSources(t *testing.T) {
	require.NoError(t, checkBucketBeforeHubIsSealed(t, 100, 0))
	require.NoError(t, checkBucketBeforeHubIsSealed(t, 30_000, 0))
}

// checkBucketBeforeHubIsSealed reports two buckets at once. The second has sourceCount sources of a hub that opens at
// hubOffset.
func checkBucketBeforeHubIsSealed(t *testing.T, sourceCount int, hubOffset model.Time) (failure error) {
	synctest.Test(t, func(t *testing.T) {
		unlinked, hub := newTrace(0, bucket, 2), newTrace(1, hubOffset, 4)
		p := newPipeline(1, append(makeSources(2, sourceCount, 2*bucket, 1), unlinked, hub))
		p.callDelay, p.scanDelay = 4*time.Second, 10*time.Second
		f := startFixture(t, 1, p)
		f.setLimits(100_000, 100_000)
		// The next two buckets are stored during the scan of this one.
		f.reportBacklog(int(bucket / interval))
		time.Sleep(time.Second)
		f.reportBacklog(int(2 * bucket / interval))
		f.reportUntilDeadline(origin + bucket)
		if !f.isSealed(origin + bucket) {
			failure = fmt.Errorf("at the deadline of the bucket before the hub, sealing has reached %s", f.getSealedTo())
		}
	})
	return failure
}
