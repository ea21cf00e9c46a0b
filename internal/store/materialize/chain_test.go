package materialize_test

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestStoredChainTakesNoIndexLookupForEachLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 2500
		traces := []*trace{newTrace(0, 0, 2)}
		for number := 1; number < length; number++ {
			traces = append(traces, newTrace(number, 0, 0, number-1))
		}
		second := newTrace(length, bucket, 4, length-1)
		f := startFixture(t, 1, newPipeline(1, append(traces, second)))
		f.setLimits(2*length, 2*length)
		f.runUntil(bucket)

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f.runUntil(2 * bucket)
		runtime.ReadMemStats(&after)
		require.Equal(t, length+1, f.readGroups()[second.TraceKey].MemberCount)
		// An index lookup decodes a list of 256 members, and allocates about 70 kB.
		require.Less(t, (after.TotalAlloc-before.TotalAlloc)/length, uint64(50_000))
	})
}

func TestBacklogOfChainsTakesNoRoundTripForEachLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chainCount, length, chainDuration = 6, 1500, 2 * bucket
		var traces []*trace
		for number := range chainCount * length {
			offset := model.Time(number) * chainDuration / length
			if number%length == 0 {
				traces = append(traces, newTrace(number, offset, 2*(number+1)))
			} else {
				traces = append(traces, newTrace(number, offset, 0, number-1))
			}
		}
		p := newPipeline(1, traces)
		f := startFixture(t, 1, p)
		f.reportBacklog(int(chainCount * chainDuration / interval))
		f.waitUntilIdle()

		groups := f.readGroups()
		for chain := range slices.Chunk(traces, length) {
			require.Equal(t, listKeys(chain...), groups[chain[0].TraceKey].Members)
		}
		// A level that misses the cache takes at least two calls.
		require.Less(t, p.callCount, length/2)
	})
}
