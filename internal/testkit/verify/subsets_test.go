package verify

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/testkit/loadgen"
)

// listSpanSets returns, by brute force, the contents of a window that opens at openingMs.
func listSpanSets(settings timing, deliveries []delivery, openingMs int64) map[loadgen.SpanSet]bool {
	sets := map[loadgen.SpanSet]bool{}
	for savedMask := range 1 << len(deliveries) {
		var spans loadgen.SpanSet
		isOpened, isPossible := false, true
		for index, current := range deliveries {
			gap, isSaved := openingMs-current.arrival.Min, savedMask>>index&1 == 1
			mayArrive := current.arrival.Max >= openingMs && current.arrival.Min < openingMs+settings.window
			isPossible = isPossible && (mayArrive || !isSaved) &&
				(!current.isAcknowledged || isSaved == mayArrive && (gap <= 0 || gap >= settings.getReopenGap()))
			if isSaved {
				spans, isOpened = spans|current.spans, isOpened || current.arrival.containsValue(openingMs)
			}
		}
		if isOpened && isPossible {
			sets[spans] = true
		}
	}
	return sets
}

func TestWindowsAllowExactlyThePossibleSpanSets(t *testing.T) {
	settings := timing{window: 4, lookback: 5, bucket: 16}
	rapid.Check(t, func(t *rapid.T) {
		var deliveries []delivery
		for index := range rapid.IntRange(1, 6).Draw(t, "count") {
			current := newAcknowledgedDelivery(loadgen.SpanSet(rapid.IntRange(1, 31).Draw(t, "spans")),
				rapid.Int64Range(100, 120).Draw(t, "time"))
			if current.isAcknowledged = index > 0 && rapid.Bool().Draw(t, "isAcknowledged"); !current.isAcknowledged {
				current.arrival.Max += rapid.Int64Range(0, 20).Draw(t, "delay")
			}
			deliveries = append(deliveries, current)
		}
		windows := settings.computeOutcome(deliveries, nil).windows
		expanded, _ := expandWindows(windows, maxExpansion)
		for openingMs := int64(95); openingMs < 145; openingMs++ {
			expected := listSpanSets(settings, deliveries, openingMs)
			for spans := range loadgen.SpanSet(32) {
				isMatch := func(w window) bool { return w.opening.containsValue(openingMs) && w.canHaveSpans(spans) }
				if slices.ContainsFunc(windows, isMatch) != expected[spans] ||
					slices.ContainsFunc(expanded, isMatch) != expected[spans] {
					t.Fatalf("the span set %b at %d: expected it to be possible: %t", spans, openingMs, expected[spans])
				}
			}
		}
	})
}

func TestTraceWithManyUnknownAttemptsIsNotExpanded(t *testing.T) {
	var deliveries []delivery
	for index := range int64(64) {
		deliveries = append(deliveries, delivery{spans: 1 << index, arrival: Range{100 + index, 300}})
	}
	windows := timing{window: 100, lookback: 20, bucket: 1000}.computeOutcome(deliveries, nil).windows
	require.LessOrEqual(t, len(windows), 4*64*64)
	r := replay{verifier: new(verifier)}
	_, isExpanded := r.expandWithinBudget(windows)
	require.False(t, isExpanded)

	windows = timing{window: 100, lookback: 20, bucket: 1000}.computeOutcome(deliveries[:12], nil).windows
	expanded, isExpanded := r.expandWithinBudget(windows)
	require.True(t, isExpanded)
	r.chargeExpansion(len(expanded), expansionBudget/shapeCost)
	_, isExpanded = r.expandWithinBudget(windows)
	require.False(t, isExpanded)
}

func TestSubsetsAddOnlyToRecordsWithTheirLabels(t *testing.T) {
	subsets := ExpectedSubsets{
		SpanLabels: map[loadgen.SpanSet][]uint64{0b0001: {1}, 0b0010: {2}, 0b0100: {3}, 0b1000: {4}},
		Windows: []ExpectedWindow{
			{Opening: Range{0, 15}, Spans: []loadgen.SpanSet{0b0010}, Optional: []loadgen.SpanSet{0b0001, 0b1100}},
		},
		Labels:      []uint64{1, 2, 3, 4},
		ReopenGapMs: 10,
	}
	for _, labels := range [][]uint64{{2}, {1, 2}, {2, 3, 4}, {1, 2, 3, 4}} {
		require.EqualValues(t, 2, subsets.countWindows(0, labels, 0), labels)
		require.Zero(t, subsets.countWindows(1000, labels, 0), labels)
	}
	for _, labels := range [][]uint64{nil, {1}, {2, 3}, {3, 4}, {2, 5}} {
		require.Zero(t, subsets.countWindows(0, labels, 0), labels)
	}
	require.Zero(t, subsets.countWindows(0, []uint64{1, 2}, rootSpan))
}

func TestUnexpandedTracesPassACorrectServerAndBoundItsCounts(t *testing.T) {
	t.Parallel()
	s := newUnknownOutcomeScenario(1)
	s.load.ShardCount, s.checks.isExpansionDisabled = 2, true
	ledgers, path := s.runShards(t), filepath.Join(t.TempDir(), "ledger")
	require.NoError(t, WriteLedger(path, ledgers[0]))
	var err error
	ledgers[0], err = ReadLedger(path)
	require.NoError(t, err)
	report, err := MergeLedgers(ledgers)
	require.NoError(t, err)
	require.NoError(t, report.GetError())

	stored := &ledgers[0].Stored[0]
	excessCount := countSubsets(ledgers, *stored, ledgers[0], 0) + 1
	stored.OccurrenceCount += excessCount
	report, err = MergeLedgers(ledgers)
	require.NoError(t, err)
	require.Contains(t, report.Violations, RuleCounts)

	stored.OccurrenceCount -= excessCount
	ledgers[0].ExpectedSubsets, ledgers[1].ExpectedSubsets = nil, nil
	report, err = MergeLedgers(ledgers)
	require.NoError(t, err)
	require.Contains(t, report.Violations, RuleCounts)
}
