package resources

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneProcessorServesOnlyALightLoad(t *testing.T) {
	for name, test := range map[string]struct {
		usedCores           float64
		scanDelay           time.Duration
		hasBackgroundWork   bool
		expectedSampleCount int
	}{
		"burst of requests":  {usedCores: 0.3, scanDelay: maxScanDelay, expectedSampleCount: 0},
		"saturation":         {usedCores: 1, expectedSampleCount: exitSampleCount - 1},
		"disk-bound storing": {usedCores: 0.3, hasBackgroundWork: true, expectedSampleCount: exitSampleCount - 1},
		"idle":               {expectedSampleCount: entrySampleCount - 1},
	} {
		var policy singleProcessorPolicy
		for index := range 4 * entrySampleCount {
			isAssembling := index%entrySampleCount == 0
			require.Equal(t, index >= entrySampleCount-1, policy.addSample(0.3, 0, isAssembling))
		}
		for index := range 4 * entrySampleCount {
			isSingle := policy.addSample(test.usedCores, test.scanDelay, test.hasBackgroundWork)
			require.Equal(t, index < test.expectedSampleCount, isSingle, "%s, sample %d", name, index)
		}
	}
}
