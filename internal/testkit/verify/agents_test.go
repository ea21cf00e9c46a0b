package verify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpooledDeliveryMustOpenAWindow(t *testing.T) {
	for isSpooled, expected := range map[bool]int64{false: 0, true: 1} {
		deliveries := []delivery{{spans: 1, arrival: Range{100, 200}, isSpooled: isSpooled}}
		result := timing{window: 10, lookback: 20, bucket: 1000}.computeOutcome(deliveries, nil)
		require.Equal(t, expected, result.windowCount.Min)
	}
}
