package records

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
)

// ComputeIfChanged is query.ComputeOnce if buckets are sealed, and otherwise calls compute. The result must depend only
// on key, and on the representatives and counts of buckets and of earlier ones. Groups can still grow.
func ComputeIfChanged[Result any](
	ctx context.Context, r *Reader, buckets model.TimeRange, key []any, compute func() (Result, error),
) (result Result, err error) {
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err != nil {
		return result, err
	}
	if !r.State.AllowsFormat(model.FormatVersion6) || !summary.IsSealed(model.TimeRange{To: buckets.To}) {
		return compute()
	}
	// Only expiry, declared losses and erasures change sealed buckets.
	key = append(key, buckets, summary.ExpiredBefore, summary.lossyRanges, r.State.Losses,
		r.State.Erasures.GetRevision())
	return query.ComputeOnce(&r.Request, key, compute)
}
