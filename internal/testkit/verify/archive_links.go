package verify

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"flowdedup/internal/testkit/loadgen"
)

// MaxArchivedLinkDelay is the time within which a link into the archive is followed.
const MaxArchivedLinkDelay = 10 * time.Minute

// checkArchivedLinks reads the buckets again until their groups have the targets that the archive has. The later checks
// of the records then cover those members. The run must not exceed a bucket's budget of lookups.
func (v *verifier) checkArchivedLinks(ctx context.Context, archive *apiArchive, outcomes outcomeTable) {
	deadline := time.Now().Add(v.config.ArchivedLinkTimeout)
	for _, bucket := range v.listBuckets() {
		err := retryUntil(ctx, time.Until(deadline), func() error {
			if bucket.startMs < v.retainedFromMs || v.findLackingGroup(bucket, archive, outcomes, math.MaxInt64) == nil {
				return nil
			}
			readMs, _ := v.history.EstimateClusterTime()
			if err := v.readUnlessExpired(ctx, bucket, math.MaxInt); err != nil || bucket.startMs < v.retainedFromMs {
				return err
			}
			dueMs := readMs - clockToleranceMs - MaxArchivedLinkDelay.Milliseconds()
			if err := v.findLackingGroup(bucket, archive, outcomes, dueMs); err != nil && v.config.Deadline > 0 {
				v.violations.addViolation(RuleArchive, "%v, %s after its link", err, MaxArchivedLinkDelay)
				return nil
			}
			return v.findLackingGroup(bucket, archive, outcomes, math.MaxInt64)
		})
		if err != nil && !errors.Is(err, context.Canceled) {
			v.violations.addViolation(RuleArchive, "%v", err)
		}
		for _, record := range bucket.records {
			for _, target := range v.listArchivedTargets(record, archive, outcomes) {
				if findMember(record.members, target) >= 0 {
					v.ledger.Totals.ArchivedLinks++
				}
			}
		}
	}
}

// findLackingGroup returns an error that names a group of bucket without one of its archived targets. It
// considers a link if its source's window had closed and its record was stored by dueMs.
func (v *verifier) findLackingGroup(
	bucket *observedBucket, archive *apiArchive, outcomes outcomeTable, dueMs int64,
) error {
	for _, record := range bucket.records {
		for _, target := range v.listArchivedTargets(record, archive, outcomes) {
			source := outcomes[v.workload.GetLinkGroup(target).Source]
			linkMs := max(record.storedAtMs, source.firstOpening.Max+v.timing.window)
			if linkMs <= dueMs && findMember(record.members, target) < 0 {
				return fmt.Errorf("%s lacks the archived link target %s, which opened at %s", record.recordHeader,
					v.getTraceID(target), formatTime(outcomes[target].firstOpening.Max))
			}
		}
	}
	return nil
}

// listArchivedTargets returns the link targets of the members of record that certainly opened over a lookback before
// their source, and that the archive has whole.
func (v *verifier) listArchivedTargets(
	record *observedRecord, archive *apiArchive, outcomes outcomeTable,
) (targets []loadgen.TraceNumber) {
	if len(record.members) == 0 {
		return nil
	}
	group := v.workload.GetLinkGroup(record.members[0].trace)
	hasLinks := func(m member) bool { return m.trace == group.Source && m.spans&rootSpan != 0 }
	if !slices.ContainsFunc(record.members, hasLinks) {
		return nil
	}
	for trace := group.First; trace < group.Source; trace++ {
		target := outcomes[trace]
		if target.windowCount.Min > 0 &&
			outcomes[group.Source].firstOpening.Min-target.firstOpening.Max > v.timing.lookback &&
			archive.isComplete(Range{target.firstOpening.Min, v.endMs + v.timing.window}) {
			targets = append(targets, trace)
		}
	}
	return targets
}
