package verify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWholeCardNumberMayBeMasked(t *testing.T) {
	const expected = "txn_cc4111111111111111 4111111111111112"
	for stored, isEqual := range map[string]bool{
		expected: true,
		"txn_cc**************** 4111111111111112": true,
		"txn_cc4111111111111111 ****************": false,
		"txn_cc************1111 4111111111111112": false,
		"txn_****************** 4111111111111112": false,
		"txn_cc****************_4111111111111112": false,
		"txn_cc****************":                  false,
	} {
		require.Equal(t, isEqual, equalsApartFromMasking([]byte(stored), []byte(expected)), stored)
	}
}

func TestSpooledDeliveryMustOpenAWindow(t *testing.T) {
	for isSpooled, expected := range map[bool]int64{false: 0, true: 1} {
		deliveries := []delivery{{spans: 1, arrival: Range{100, 200}, isSpooled: isSpooled}}
		result := timing{window: 10, lookback: 20, bucket: 1000}.computeOutcome(deliveries, nil)
		require.Equal(t, expected, result.windowCount.Min)
	}
}
