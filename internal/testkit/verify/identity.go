package verify

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"flowdedup/internal/testkit/loadgen"
)

// apiIdentity holds the settings of flow identity, other than the tag keys, for the buckets from From on.
type apiIdentity struct {
	From               time.Time  `json:"from"`
	MaxSiblingCount    int        `json:"max_sibling_count"`
	DurationThresholds []duration `json:"duration_thresholds"`
}

// identityHistory is part of GET /api/v1/config. A server of format version 3 has only Retention.
type identityHistory struct {
	FormatVersion int      `json:"format_version"`
	Retention     duration `json:"retention"`
	// Applied is in ascending order of From.
	Applied []apiIdentity `json:"applied"`
}

func (c *apiClient) fetchIdentityHistory(ctx context.Context, timeout time.Duration) (identityHistory, error) {
	var history identityHistory
	if err := retryUntil(ctx, timeout, func() error { return c.getJSON(ctx, "/api/v1/config", &history) }); err != nil {
		return history, fmt.Errorf("read the settings of flow identity: %w", err)
	}
	return history, nil
}

// updateIdentities reads v.identities.Applied again, and keeps the entries of the buckets that have expired.
func (v *verifier) updateIdentities(ctx context.Context, timeout time.Duration) error {
	current, err := v.client.fetchIdentityHistory(ctx, timeout)
	if err == nil && len(current.Applied) > 0 {
		isListed := func(identity apiIdentity) bool { return !identity.From.Before(current.Applied[0].From) }
		v.identities.Applied = append(slices.DeleteFunc(v.identities.Applied, isListed), current.Applied...)
	}
	return err
}

func (h *identityHistory) findIdentity(bucketMs int64) apiIdentity {
	for _, identity := range slices.Backward(h.Applied) {
		if identity.From.UnixMilli() <= bucketMs {
			return identity
		}
	}
	return apiIdentity{}
}

// findThreshold returns the highest threshold at or below traceDuration, or 0.
func (i *apiIdentity) findThreshold(traceDuration time.Duration) (highest time.Duration) {
	for _, threshold := range i.DurationThresholds {
		if threshold.Duration <= traceDuration {
			highest = max(highest, threshold.Duration)
		}
	}
	return highest
}

// getTraceDuration returns the duration of trace if it has the given shape, and whether it has one.
func (v *verifier) getTraceDuration(trace loadgen.TraceNumber, traceShape shape) (longest time.Duration, _ bool) {
	for spans := uint64(traceShape.timedSpans); spans != 0; spans &= spans - 1 {
		longest = max(longest, v.workload.GetSpanDuration(trace, bits.TrailingZeros64(spans)))
	}
	return longest, traceShape.timedSpans != 0
}

// apiHistogram is a record's root_duration.
type apiHistogram struct {
	P50Seconds *float64 `json:"p50_seconds"`
	Bins       []apiBin `json:"bins"`
}

type apiBin struct {
	FromSeconds float64 `json:"from_seconds"`
	ToSeconds   float64 `json:"to_seconds"`
	Count       int64   `json:"count"`
}

// checkDurations checks the fields of a read that depend on the representative's duration and on its span kinds.
func (v *verifier) checkDurations(record *observedRecord, line *apiRecord, expected shape) {
	if expected.hasExternalParent && !line.HasExternalParent {
		v.addRecordViolation(RuleIdentity, record, "expected external_parent to be true")
	}
	record.hasParentFromRepeat = line.HasExternalParent && !expected.hasExternalParent
	histogram := &line.RootDuration
	traceDuration, hasDuration := v.getTraceDuration(record.members[0].trace, expected)
	if !hasDuration {
		if histogram.P50Seconds != nil || len(histogram.Bins) > 0 {
			v.addRecordViolation(RuleCounts, record, "it has no duration, but root_duration has a median or bins")
		}
		return
	}
	seconds, count, isCovered := float64(traceDuration)/float64(time.Second), int64(0), false
	for _, bin := range histogram.Bins {
		count, isCovered = count+bin.Count, isCovered || bin.FromSeconds <= seconds && seconds < bin.ToSeconds
	}
	if count != line.OccurrenceCount || !isCovered {
		v.addRecordViolation(RuleCounts, record, "root_duration has the bins %v, expected %d traces including one of %s",
			histogram.Bins, line.OccurrenceCount, traceDuration)
	}
}
