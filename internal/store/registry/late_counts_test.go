package registry_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestSumsOfLateCountsEqualTheirBucketsAcrossAnUpgradeAndExpiry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const bucketCount, upgradeIndex, retainedCount = 200, 45, 110
		f := startFixture(t)
		f.EditState(func(state *state.State) { state.FormatVersion = model.FormatVersion3 })
		// The long name makes pages end within a bucket.
		services := []string{"", strings.Repeat("a", 100<<10), "b"}
		requireSums := func(from, to, end model.Time) {
			counts := map[string]uint64{}
			starts := model.TimeRange{From: origin + from*bucket, To: origin + to*bucket}
			require.NoError(t, f.Client.VisitLateCounts(t.Context(), 0, starts, func(page []*model.LateCount) error {
				for _, count := range page {
					counts[count.Service] += count.SpanCount
				}
				return nil
			}))
			var expected uint64
			for index := max(from, end-retainedCount); index < min(to, end); index++ {
				expected += uint64(1 + index)
			}
			for _, service := range services {
				require.Equal(t, expected, counts[service], "buckets %d to %d of %d", from, to, end)
			}
		}
		for index := range model.Time(bucketCount) {
			if index == upgradeIndex {
				f.EditState(func(state *state.State) { state.FormatVersion = model.LatestFormatVersion })
			}
			report, end := makeReport(origin+index*bucket, 0, 0, 1), index+1
			for _, service := range services {
				report.SpanCount += uint64(end)
				report.Late = append(report.Late, model.LateCount{Service: service, SpanCount: uint64(end)})
			}
			f.submitReport(report)
			f.sealBuckets(origin + end*bucket)
			require.NoError(t, f.getLeader().ExpireBuckets(t.Context(), origin+(end-retainedCount)*bucket))
			if from := rand.N(end); index%10 == 0 {
				requireSums(0, math.MaxInt32, end)
				requireSums(from, from+rand.N(end), end)
			}
		}
		require.GreaterOrEqual(t, f.countRows()["z"], 3*len(services))
		require.NoError(t, f.getLeader().ExpireBuckets(t.Context(), 2*origin))
		require.Zero(t, f.countRows()["z"])
	})
}

func TestLateCountsOfRepeatedServicesAndOfPrefixesStayApart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, expected, counts := startFixture(t), map[string]uint64{}, map[string]uint64{}
		for index, services := range [][]string{{"cart2", "b", "b"}, {"cart", "", "c", "b"}, {"cart2", "cart", "", ""}} {
			report := makeReport(origin+model.Time(index)*interval, 0, 0, 1)
			for _, service := range services {
				report.SpanCount = 2*report.SpanCount + 1
				report.Late = append(report.Late, model.LateCount{Service: service, SpanCount: report.SpanCount})
				expected[service] += report.SpanCount
			}
			f.submitReport(report)
		}
		starts := model.TimeRange{From: origin, To: origin + bucket}
		require.NoError(t, f.Client.VisitLateCounts(t.Context(), 0, starts, func(page []*model.LateCount) error {
			for _, count := range page {
				counts[count.Service] += count.SpanCount
			}
			return nil
		}))
		require.Equal(t, expected, counts)
	})
}
