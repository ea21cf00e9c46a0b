package resources

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/notify"
)

func TestLargeReadRestoresAllProcessorsBeforeTheNextSample(t *testing.T) {
	const limit = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(limit))
	synctest.Test(t, func(t *testing.T) {
		largeReads := notify.NewSignal()
		go ScaleProcessors(t.Context(), nil, largeReads)
		synctest.Wait()
		runtime.GOMAXPROCS(1)
		largeReads.NotifyOne()
		synctest.Wait()
		require.Equal(t, limit, runtime.GOMAXPROCS(0))
	})
}

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	policy := processorPolicy{limit: 12}
	policy.raiseCount(policy.limit)
	addSamples := func(usedCores ...float64) (counts []int) {
		for _, cores := range usedCores {
			counts = append(counts, policy.addSample(cores, 0))
		}
		return counts
	}
	getSteadyCount := func(usedCores float64) int { return addSamples(slices.Repeat([]float64{usedCores}, 30)...)[29] }
	require.Equal(t, 2, getSteadyCount(0), "idle")
	require.Equal(t, 1, getSteadyCount(0.3), "light load")
	require.Equal(t, []int{1, 1, 1}, addSamples(1, 1, 0.3), "short burst")
	require.Equal(t, []int{1, 2, 4, 8, 12}, addSamples(1, 1, 2, 4, 8), "saturation")
	require.Equal(t, 3, getSteadyCount(2), "moderate load")
	require.Equal(t, 12, policy.addSample(2, maxScanDelay), "queued scans")
}
