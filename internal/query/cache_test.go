package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

func TestCacheHoldsOnlySealedRecordsWithinItsLimit(t *testing.T) {
	const sealedEnd = 20
	encodedShape := make([]byte, 1<<20)
	newRecord := func(bucket model.Time, flow byte) *registry.Record {
		key := registry.RecordKey{Bucket: bucket, Fingerprint: model.Fingerprint{flow}}
		return &registry.Record{Key: key, Header: registry.Header{Shape: encodedShape}}
	}
	cache := recordCache{maxSize: maxCacheSize}
	replaced, sealed, open := newRecord(0, 1), newRecord(10, 1), newRecord(sealedEnd, 1)
	cache.addRecords([]*registry.Record{replaced, sealed, open}, sealedEnd)
	require.Equal(t, []*registry.Record{nil, sealed, nil},
		cache.getRecords([]registry.RecordKey{replaced.Key, sealed.Key, open.Key}, registry.WithoutCounts))
	require.Nil(t, cache.getRecords([]registry.RecordKey{sealed.Key}, registry.HeaderOnly)[0])
	sealed.Counts.TraceCount = 1
	require.Same(t, sealed, cache.getRecords([]registry.RecordKey{sealed.Key}, registry.HeaderOnly)[0])
	require.Equal(t, estimateRecordSize(sealed), cache.size)

	for flow := range byte(200) {
		cache.addRecords([]*registry.Record{newRecord(0, flow)}, sealedEnd)
	}
	require.Len(t, cache.records, maxCacheSize/estimateRecordSize(sealed))
}
