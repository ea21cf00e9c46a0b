package registry

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestFlowCountsEqualSeparateSums(t *testing.T) {
	var actual flowCounts
	expected, random := map[RecordKey]Counts{}, rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		record, added := RecordKey{Bucket: model.Time(random.IntN(50))}, Counts{TraceCount: 2, ErrorCount: 1}
		for index := random.IntN(40); index < 40; index += 1 + random.IntN(40) {
			added.Durations = append(added.Durations, model.HistogramBin{Index: model.BinIndex(index), Count: 1})
		}
		sum, isKnown := expected[record]
		require.Equal(t, !isKnown, actual.addCounts(record, &added))
		sum.TraceCount, sum.ErrorCount = sum.TraceCount+2, sum.ErrorCount+1
		sum.Durations.Merge(added.Durations)
		expected[record] = sum
	}
	for record, sum := range expected {
		var counts Counts
		actual.readCounts(actual.findEntry(record, -1), &counts)
		require.Equal(t, sum, counts)
	}
}
