package verify

import (
	"context"
	"maps"
	"strings"
	"time"

	"flowdedup/internal/testkit/loadgen"
)

// mergedServices is the name under which the cluster counts late spans once it has too many service names.
const mergedServices = "(other services)"

// lateCount is a number of late spans, and of those among them whose status code is ERROR.
type lateCount struct{ spanCount, errorCount int64 }

// isOtherService reports whether the late spans of service belong to a flood or another client. The replay cannot
// predict those.
func (v *verifier) isOtherService(service string) bool {
	isExpected := v.config.HasOtherClients || strings.HasPrefix(service, loadgen.FloodService)
	return isExpected && service != mergedServices && !v.workload.HasService(service)
}

func (v *verifier) hasOtherLateSpans() bool {
	load := v.workload.GetConfig()
	return v.config.HasOtherClients || load.CanCauseLateSpans()
}

// readOtherLateSpans updates v.otherLateCounts for the retained buckets that start at fromMs or later.
func (v *verifier) readOtherLateSpans(ctx context.Context, fromMs int64) error {
	if !v.hasOtherLateSpans() {
		return nil
	}
	var report struct {
		Late []struct {
			Bucket     time.Time `json:"bucket"`
			Service    string    `json:"service"`
			Count      int64     `json:"count"`
			ErrorCount int64     `json:"error_count"`
		} `json:"late"`
	}
	if err := v.client.getJSON(ctx, "/api/v1/late?from="+formatTime(fromMs), &report); err != nil {
		return err
	}
	counts := map[int64]lateCount{}
	for _, late := range report.Late {
		if sum := counts[late.Bucket.UnixMilli()]; v.isOtherService(late.Service) {
			counts[late.Bucket.UnixMilli()] = lateCount{sum.spanCount + late.Count, sum.errorCount + late.ErrorCount}
		} else if late.Service == mergedServices {
			v.ledger.HasUnattributedLateSpans = true
		}
	}
	maps.Copy(v.otherLateCounts, counts)
	return nil
}

// fetchLateCounts returns the cluster's counters without the late spans of other services. errorCount is -1 if the
// server has no such counter.
func (v *verifier) fetchLateCounts(ctx context.Context, timeout time.Duration) (spanCount, errorCount int64, _ error) {
	statistics := struct {
		SpansLate          int64 `json:"spans_late"`
		SpansLateWithError int64 `json:"spans_late_with_error"`
	}{SpansLateWithError: -1}
	err := retryUntil(ctx, timeout, func() error {
		if err := v.client.getJSON(ctx, "/api/v1/stats", &statistics); err != nil {
			return err
		}
		return v.readOtherLateSpans(ctx, 0)
	})
	spanCount, errorCount = statistics.SpansLate, statistics.SpansLateWithError
	for _, other := range v.otherLateCounts {
		spanCount, errorCount = spanCount-other.spanCount, errorCount-other.errorCount
	}
	return spanCount, errorCount, err
}
