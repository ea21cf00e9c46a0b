package registry

import (
	"maps"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestFlowCountsEqualSeparateSums(t *testing.T) {
	var actual flowCounts
	expected, random := map[RecordKey]Counts{}, rand.New(rand.NewPCG(rand.Uint64(), 0))
	for round := range 20 {
		for range 10 {
			claims := make([]storedClaim, random.IntN(claimBatchSize))
			for index := range claims {
				claim := &claims[index]
				claim.Record = RecordKey{Bucket: model.Time(random.IntN(5)), Fingerprint: [16]byte{15: byte(random.IntN(50))}}
				claim.counts = drawCounts(random)
				expected[claim.Record] = sumCounts(expected[claim.Record], claim.counts)
			}
			actual.findOrAddEntries(claims)
			for _, claim := range claims {
				actual.addCounts(&actual.entries[claim.entryIndex], &claim.counts)
			}
		}
		requireEqualCounts(t, expected, &actual)
		actual.markClean()
		removed := model.Time(round % 6)
		actual.retainEntries(func(entry *countsEntry, _ countsUsage) bool { return entry.record.Bucket != removed })
		maps.DeleteFunc(expected, func(record RecordKey, _ Counts) bool { return record.Bucket == removed })
		requireEqualCounts(t, expected, &actual)
	}
	actual.retainEntries(func(*countsEntry, countsUsage) bool { return false })
	require.Zero(t, cap(actual.entries)+cap(actual.blocks)+len(actual.slots)+len(actual.carries))
}

func requireEqualCounts(t *testing.T, expected map[RecordKey]Counts, actual *flowCounts) {
	var total, dirty countsUsage
	for record, sum := range expected {
		var counts Counts
		entry := actual.findEntry(record)
		actual.readCounts(entry, &counts)
		require.Equal(t, sum, counts)
		size := countsEntrySize
		if bins := sum.Durations; len(bins) > 0 {
			size += binBlockSize * int(bins[len(bins)-1].Index/binsPerBlock-bins[0].Index/binsPerBlock+1)
		}
		total = countsUsage{total.flowCount + 1, total.size + size}
		if entry.isDirty {
			dirty = countsUsage{dirty.flowCount + 1, dirty.size + size}
		}
	}
	require.Equal(t, total, actual.total)
	require.Equal(t, dirty, actual.dirty)
}

func getMemorySize(f *flowCounts) int {
	return 4*cap(f.slots) + cap(f.entries)*int(unsafe.Sizeof(countsEntry{})) + cap(f.blocks)*binBlockSize
}
