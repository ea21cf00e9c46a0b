package model_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestIntervalsEndAtTheBucketEnd(t *testing.T) {
	settings := model.Settings{Bucket: 7 * time.Second, ReportInterval: 5 * time.Second}
	require.Equal(t, model.TimeRange{From: 7000, To: 12000}, settings.GetInterval(11999))
	require.Equal(t, model.TimeRange{From: 12000, To: 14000}, settings.GetInterval(12000))
}

func TestEpochsHaveBothRulesForOneWindow(t *testing.T) {
	settings := model.Settings{Window: 3 * time.Second, EpochLength: time.Second}
	first, second := &model.IdentityRules{}, &model.IdentityRules{From: 10_500}
	history := model.IdentityHistory{first, second}
	require.Equal(t, model.EpochRules{Current: first}, history.GetEpochRules(settings, 9))
	for epoch := model.Epoch(10); epoch <= 13; epoch++ {
		require.Equal(t, model.EpochRules{Current: second, Previous: first}, history.GetEpochRules(settings, epoch))
	}
	require.Equal(t, model.EpochRules{Current: second}, history.GetEpochRules(settings, 14))
}

func TestHistogramMergeKeepsBinsSorted(t *testing.T) {
	histogram := model.Histogram{{Index: 5, Count: 1}}
	histogram.Merge(model.Histogram{{Index: 2, Count: 3}, {Index: 5, Count: 4}, {Index: 9, Count: 1}})
	require.Equal(t, model.Histogram{{Index: 2, Count: 3}, {Index: 5, Count: 5}, {Index: 9, Count: 1}}, histogram)
}

func TestTraceIDText(t *testing.T) {
	var id model.TraceID
	require.NoError(t, id.UnmarshalText([]byte("000102030405060708090A0B0C0D0E0f")))
	require.Equal(t, "000102030405060708090a0b0c0d0e0f", id.String())
	require.ErrorContains(t, id.UnmarshalText([]byte("0102")), `trace ID "0102" is not 32 hex digits`)
}
