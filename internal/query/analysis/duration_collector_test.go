package analysis

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

func TestEachComparedRecordIsReadOnceInBoundedBatches(t *testing.T) {
	const flowCount = 20_000
	collector := &durationCollector{starts: []model.Time{30, 20, 10}, currentCount: 2}
	stored := map[registry.RecordKey]*registry.Record{}
	for bucketIndex, start := range collector.starts {
		for flow := range uint64(flowCount) {
			// Every second flow has too few traces in the baseline.
			count := uint64(12) + flow%2
			record := &registry.Record{Counts: registry.Counts{TraceCount: count}}
			record.Counts.Durations.Add(200, count)
			record.Key.Bucket = start
			binary.BigEndian.PutUint64(record.Key.Fingerprint[:], flow)
			stored[record.Key] = record
			collector.addRecord(model.MixBits(flow), record, bucketIndex)
		}
	}
	readCount, visitedCount := 0, 0
	readCounts := func(keys []registry.RecordKey) (records []*registry.Record, _ error) {
		require.Less(t, len(keys), comparedBatchSize+len(collector.starts))
		for _, key := range keys {
			records, readCount = append(records, stored[key]), readCount+1
		}
		return records, nil
	}
	require.NoError(t, collector.visitComparisons(readCounts, func(comparison *registry.FlowDurations) error {
		visitedCount++
		require.Equal(t, []uint64{26, 13}, []uint64{comparison.Current.GetCount(), comparison.Baseline.GetCount()})
		require.Equal(t, model.Time(30), comparison.Shown.Key.Bucket)
		return nil
	}))
	require.Equal(t, []int{flowCount / 2, 3 * flowCount / 2}, []int{visitedCount, readCount})
}
