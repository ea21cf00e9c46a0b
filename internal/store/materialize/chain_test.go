package materialize_test

import (
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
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
