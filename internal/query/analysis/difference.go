package analysis

import (
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// maxTimedSpanCount is the size of a representative above which a difference omits its durations.
const maxTimedSpanCount = 20_000

func (r *reader) getDifference(ctx context.Context) (any, error) {
	target, err := r.ReadNewestRecord(ctx, "fingerprint")
	if err != nil {
		return nil, err
	}
	current, err := new(shape.Decoder).Decode(target.Record.Shape)
	if err != nil {
		return nil, err
	}
	var nearest records.FlowRecord
	if r.Parameters.GetText("against") != "" {
		nearest, err = r.ReadNewestRecord(ctx, "against")
	} else {
		nearest.Record, err = r.findNearestFlow(ctx, target, current)
	}
	if err != nil {
		return nil, err
	}
	difference, previous := &api.Difference{}, &shape.Shape{}
	difference.Flow, err = r.DescribeRecord(ctx, target.Record)
	if err != nil {
		return nil, err
	}
	if nearest.Record != nil {
		difference.Nearest = new(api.Flow)
		*difference.Nearest, err = r.DescribeRecord(ctx, nearest.Record)
		if err != nil {
			return nil, err
		}
		previous, err = r.Decoder.Decode(nearest.Record.Shape)
		if err != nil {
			return nil, err
		}
	}
	difference.IsTruncated = current.IsTruncated() || previous.IsTruncated()
	hasDurations, err := r.loadSpanDurations(ctx, target.Record, current)
	if err != nil {
		return nil, err
	}
	hasPreviousDurations, err := r.loadSpanDurations(ctx, nearest.Record, previous)
	// Identities are comparable only under the same rules.
	if getRules := r.State.Identity.GetRules; !hasDurations || !hasPreviousDurations ||
		getRules(target.Record.Key.Bucket) != getRules(nearest.Record.Key.Bucket) {
		for _, labels := range [][]shape.Label{current.Labels, previous.Labels} {
			for index := range labels {
				labels[index].Identity = 0
			}
		}
	}
	for _, row := range shape.ComputeDifference(current, previous) {
		span := convertDifferenceRow(row)
		if hasDurations && row.Current != nil && row.Duration >= 0 {
			span.DurationSeconds = new(query.ConvertToSeconds(row.Duration))
		}
		if hasPreviousDurations && row.Previous != nil && row.PreviousDuration >= 0 {
			span.PreviousDurationSeconds = new(query.ConvertToSeconds(row.PreviousDuration))
		}
		difference.Spans = append(difference.Spans, span)
	}
	return difference, err
}

// loadSpanDurations sets the durations in stored, the shape of record, from its representative, and reports whether
// it could. record may be nil.
func (r *reader) loadSpanDurations(ctx context.Context, record *registry.Record, stored *shape.Shape) (bool, error) {
	if record == nil || record.SpanCount > maxTimedSpanCount {
		return false, nil
	}
	builder, err := r.loadBuilder(ctx, record, r.State.Identity.GetRules(record.Representative.Start))
	defer r.FreeMemory(getBuilderMemory(record))
	return err == nil && builder.CopyDurations(stored), err
}

// getBuilderMemory is bounded, because a shape.Builder trims its spans.
func getBuilderMemory(record *registry.Record) int {
	return min(record.SpanCount*query.RecordMemory/4, 64<<20)
}

// loadBuilder returns a builder with the representative of record. It retains getBuilderMemory(record), also if it
// fails.
func (r *reader) loadBuilder(
	ctx context.Context, record *registry.Record, rules *model.IdentityRules,
) (*shape.Builder, error) {
	builder := new(shape.Builder)
	return builder, r.loadSpans(ctx, record, rules, builder.AddSpans)
}

// loadSpans is loadBuilder for any receiver of the parts.
func (r *reader) loadSpans(
	ctx context.Context, record *registry.Record, rules *model.IdentityRules,
	addSpans func(part []byte, rules *model.IdentityRules) error,
) error {
	if err := r.RetainMemory(ctx, getBuilderMemory(record)); err != nil {
		return err
	}
	trace, err := r.ReadRepresentative(ctx, record)
	if err != nil {
		return err
	}
	return trace.VisitParts(records.MaxPartSize, func(part []byte) error {
		r.RecordProgress()
		return addSpans(part, rules)
	})
}

func convertDifferenceRow(row shape.DifferenceRow) api.SpanDifference {
	label := cmp.Or(row.Current, row.Previous)
	span := api.SpanDifference{
		Change: api.SpanUnchanged, Depth: row.Depth, Service: label.Service, Name: label.Name,
		Tags: formatTags(label.Tags), PreviousTags: []string{},
	}
	switch {
	case row.Previous == nil:
		span.Change = api.SpanAdded
	case row.Current == nil:
		span.Change = api.SpanRemoved
	case !slices.Equal(row.Current.Tags, row.Previous.Tags) || row.Current.Identity != row.Previous.Identity:
		span.Change, span.PreviousTags = api.SpanChanged, formatTags(row.Previous.Tags)
	}
	return span
}

func formatTags(tags []otlp.Tag) []string {
	texts := make([]string, len(tags))
	for index, tag := range tags {
		texts[index] = tag.Key + "=" + tag.Value
	}
	return texts
}
