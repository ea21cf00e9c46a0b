package verify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/testkit/loadgen"
)

func newAcknowledgedDelivery(spans loadgen.SpanSet, arrivalMs int64) delivery {
	return delivery{spans: spans, arrival: Range{arrivalMs, arrivalMs}, isAcknowledged: true}
}

func TestExactOutcomeAtTheEdges(t *testing.T) {
	result := timing{window: 10, lookback: 20, bucket: 1000}.computeOutcome([]delivery{
		newAcknowledgedDelivery(0b00001, 100),
		newAcknowledgedDelivery(0b00010, 109),
		newAcknowledgedDelivery(0b00110, 110),
		newAcknowledgedDelivery(0b01000, 139),
		newAcknowledgedDelivery(0b10000, 169),
	}, nil)
	require.Equal(t, []window{{Range{100, 100}, 0b00011, nil}, {Range{169, 169}, 0b10000, nil}}, result.windows)
	require.Equal(t, Range{3, 3}, result.lateSpans)
}

func TestPromptRetryIsAmbiguousOnlyAtABucketBoundary(t *testing.T) {
	settings := timing{window: 10, lookback: 200, bucket: 1000}
	for failureMs, expectedCertainCount := range map[int64]int{500: 1, 999: 0} {
		result := settings.computeOutcome([]delivery{
			{spans: 0b01, arrival: Range{failureMs, failureMs + 100}},
			newAcknowledgedDelivery(0b01, failureMs+2),
			newAcknowledgedDelivery(0b10, failureMs+5),
		}, nil)
		require.Equal(t, expectedCertainCount, result.certainCount)
		require.Equal(t, Range{1, 1}, result.windowCount)
		require.Equal(t, Range{0, 1}, result.lateSpans)
	}
}

func TestWindowCountIsPolynomialInTheUnknownAttempts(t *testing.T) {
	const attemptCount, maxWindowCount = 12, 12 * 12 * 12
	settings := timing{window: 10, lookback: 20, bucket: 1000}
	// Each span has an acknowledged retry. Only a save delay above window + lookback lets its first attempt open a window.
	countWindows := func(maxSaveDelayMs int64) int {
		var deliveries []delivery
		for index := range attemptCount {
			deliveries = append(deliveries,
				delivery{spans: 1 << index, arrival: Range{100, 100 + maxSaveDelayMs}}, newAcknowledgedDelivery(1<<index, 101))
		}
		return len(settings.computeOutcome(deliveries, nil).windows)
	}
	require.LessOrEqual(t, countWindows(5), attemptCount)
	require.LessOrEqual(t, countWindows(100), maxWindowCount)
}

// The outcome of uncertain deliveries must include the exact outcome of every way in which they can have been saved.
func TestUncertainOutcomeIncludesEveryExecution(t *testing.T) {
	settings := timing{window: 4, lookback: 5, bucket: 16}
	rapid.Check(t, func(t *rapid.T) {
		var recorded, saved []delivery
		for range rapid.IntRange(1, 6).Draw(t, "count") {
			spanIndex := rapid.IntRange(0, 3).Draw(t, "span")
			actual := newAcknowledgedDelivery(1<<spanIndex, rapid.Int64Range(100, 140).Draw(t, "time"))
			kind := rapid.SampledFrom([]string{"acknowledged", "saved", "not saved"}).Draw(t, "kind")
			if kind != "not saved" {
				saved = append(saved, actual)
			}
			if kind != "acknowledged" {
				slack := Range{rapid.Int64Range(-5, 0).Draw(t, "before"), rapid.Int64Range(0, 20).Draw(t, "after")}
				actual = delivery{spans: actual.spans, arrival: actual.arrival.addRange(slack)}
			}
			recorded = append(recorded, actual)
		}
		bounds, exact := settings.computeOutcome(recorded, nil), settings.computeOutcome(saved, nil)
		require.True(t, bounds.windowCount.containsValue(exact.windowCount.Min))
		require.True(t, bounds.lateSpans.containsValue(exact.lateSpans.Min))
		for _, actual := range exact.windows {
			require.True(t, slices.ContainsFunc(bounds.windows, func(possible window) bool {
				return possible.canHaveSpans(actual.spans) && possible.opening.containsValue(actual.opening.Min)
			}))
		}
		for index, certain := range bounds.windows[:bounds.certainCount] {
			actual := exact.windows[index]
			require.Equal(t, certain.spans, actual.spans)
			require.Equal(t, settings.getBucketStart(certain.opening.Min), settings.getBucketStart(actual.opening.Min))
		}
	})
}

func TestLinkMeansTheLatestKnownWindowAndTheNext(t *testing.T) {
	settings := timing{window: 30_000, lookback: 300_000, bucket: 600_000}
	computeOutcome := func(arrivals ...int64) *outcome {
		var deliveries []delivery
		for index, arrival := range arrivals {
			deliveries = append(deliveries, delivery{spans: 1 << index, arrival: Range{arrival, arrival}, isAcknowledged: true})
		}
		return new(settings.computeOutcome(deliveries, nil))
	}
	for _, test := range []struct {
		earlier, source, later int64
		expectedSpans          int
	}{
		{0, 99_999, 400_000, 0b01},
		{0, 100_000, 400_000, 0b11},
		{0, 399_999, 400_000, 0b11},
		{0, 400_000, 400_000, 0b10},
		{0, 730_000, 400_000, 0b10},
		{0, 730_001, 400_000, 0b11},
		{300_000, 0, 645_000, 0b01},
	} {
		windows, isKnown := settings.listLinkedWindows(computeOutcome(test.source), computeOutcome(test.earlier, test.later))
		require.True(t, isKnown)
		require.EqualValues(t, test.expectedSpans, uniteSpans(windows), test)
		require.Equal(t, test.expectedSpans&0b10 != 0, member{spans: 0b10}.isAmong(windows), test)
		require.False(t, member{spans: 0b11}.isAmong(windows), test)
	}
}
