package materialize_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// getMaxTraversalSize returns the lowest bound of the histogram traversal_entries that covers every traversal.
func (f *fixture) getMaxTraversalSize() (size float64) {
	for _, metrics := range f.metrics {
		families, err := metrics.Gather()
		require.NoError(f.t, err)
		for _, family := range families {
			if family.GetName() != "flowdedup_materialize_traversal_entries" {
				continue
			}
			histogram := family.GetMetric()[0].GetHistogram()
			for _, bin := range histogram.GetBucket() {
				if size = max(size, bin.GetUpperBound()); bin.GetCumulativeCount() == histogram.GetSampleCount() {
					break
				}
			}
		}
	}
	return size
}

func TestUnboundedGroupsTakeBoundedMemoryAndDelayNoRepresentative(t *testing.T) {
	const traceCount, groupLimit, probeCount = 300_000, 100_000, 10
	for name, listTargets := range map[string]func(number int) []int{
		"endless chain": func(number int) []int { return []int{number - 1} },
		"hub":           func(int) []int { return []int{0} },
		// Every 50th trace is a batch of 100 messages, which overlaps two of the other consumer.
		"two batch consumers": func(number int) (targets []int) {
			for message := max(number-100, 0); number%50 == 49 && message < number; message++ {
				targets = append(targets, message)
			}
			return targets
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				traces := []*trace{newTrace(0, 0, 2)}
				for number := 1; number < traceCount; number++ {
					traces = append(traces, newTrace(number, model.Time(number/100), 0, listTargets(number)...))
				}
				for index := range probeCount {
					traces = append(traces, newTrace(traceCount+index, model.Time(index)*interval, 4+2*index))
				}
				p := newPipeline(1, traces)
				p.blockedID = makeID(groupLimit / 2)
				f := startFixture(t, 1, p)
				for index := range uint64(probeCount) {
					f.reportInterval()
					f.WaitUntil("the probe is stored while the group is unfinished", func() bool {
						totals := f.getTotals()
						return totals.CompleteCount == index+2 && (f.reported < origin+bucket || totals.LinkedCount > 0)
					})
				}
				require.Less(t, f.getTotals().LinkedCount, uint64(groupLimit-1))
				close(p.unblocked)
				f.waitUntilIdle()
				require.EqualValues(t, groupLimit-1, f.getTotals().LinkedCount)
				require.EqualValues(t, 1, f.getTotals().TruncatedCount)
				require.LessOrEqual(t, f.getMaxTraversalSize(), float64(256<<10))
				require.LessOrEqual(t, p.fetchCount, groupLimit+probeCount)
				require.Less(t, p.callCount, groupLimit/20, "round trips must not be proportional to the depth")
			})
		})
	}
}
