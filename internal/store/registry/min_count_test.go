package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

func TestScanOmitsRareRecordsAndContinuesAfterEmptyPages(t *testing.T) {
	f := startFixture(t)
	report := makeReport(origin, 20, 0, 1)
	var expected []model.Fingerprint
	for _, index := range []int{9, 10, 19} {
		report.Claims[index].TraceCount, report.Claims[index].Durations[0].Count = 3, 3
		expected = append(expected, report.Claims[index].Fingerprint)
	}
	f.submitReport(report)
	f.storeClaims([]byte("spans"))
	requireFrequentRecords := func() {
		var actual []model.Fingerprint
		query := registry.RecordQuery{Bucket: origin, FirstPageSize: 1, MinTraceCount: 3}
		require.NoError(t, f.Client.VisitRecords(t.Context(), 0, query, func(records []*registry.Record) error {
			for _, record := range records {
				actual = append(actual, record.Key.Fingerprint)
			}
			return nil
		}))
		require.ElementsMatch(t, expected, actual)
	}
	requireFrequentRecords()
	f.sealBuckets(origin + bucket)
	requireFrequentRecords()
}
