package query

import (
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// maxTimedSpanCount is the size of a representative above which a difference omits its durations.
const maxTimedSpanCount = 20_000

func (r *reader) getDifference(ctx context.Context) (any, error) {
	target, err := r.readNewestRecord(ctx, "fingerprint")
	if err != nil {
		return nil, err
	}
	current, err := new(shape.Decoder).Decode(target.record.Shape)
	if err != nil {
		return nil, err
	}
	var nearest flowRecord
	if r.parameters.getText("against") != "" {
		nearest, err = r.readNewestRecord(ctx, "against")
	} else {
		nearest.record, err = r.findNearestFlow(ctx, target, current)
	}
	if err != nil {
		return nil, err
	}
	difference, previous := &api.Difference{}, &shape.Shape{}
	if difference.Flow, err = r.describeRecord(ctx, target.record); err != nil {
		return nil, err
	}
	if nearest.record != nil {
		difference.Nearest = new(api.Flow)
		if *difference.Nearest, err = r.describeRecord(ctx, nearest.record); err != nil {
			return nil, err
		}
		if previous, err = r.decoder.Decode(nearest.record.Shape); err != nil {
			return nil, err
		}
	}
	difference.IsTruncated = current.IsTruncated() || previous.IsTruncated()
	hasDurations, err := r.loadSpanDurations(ctx, target.record, current)
	if err != nil {
		return nil, err
	}
	hasPreviousDurations, err := r.loadSpanDurations(ctx, nearest.record, previous)
	// Identities are comparable only under the same rules.
	if getRules := r.state.Identity.GetRules; !hasDurations || !hasPreviousDurations ||
		getRules(target.record.Key.Bucket) != getRules(nearest.record.Key.Bucket) {
		for _, labels := range [][]shape.Label{current.Labels, previous.Labels} {
			for index := range labels {
				labels[index].Identity = 0
			}
		}
	}
	for _, row := range shape.ComputeDifference(current, previous) {
		span := convertDifferenceRow(row)
		if hasDurations && row.Current != nil && row.Duration >= 0 {
			span.DurationSeconds = new(convertToSeconds(row.Duration))
		}
		if hasPreviousDurations && row.Previous != nil && row.PreviousDuration >= 0 {
			span.PreviousDurationSeconds = new(convertToSeconds(row.PreviousDuration))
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
	builder, err := r.loadBuilder(ctx, record, r.state.Identity.GetRules(record.Representative.Start))
	defer r.freeMemory(getBuilderMemory(record))
	return err == nil && builder.CopyDurations(stored), err
}

// getBuilderMemory is bounded, because a shape.Builder trims its spans.
func getBuilderMemory(record *registry.Record) int {
	return min(record.SpanCount*recordMemory/4, 64<<20)
}

// loadBuilder returns a builder with the representative of record. It retains getBuilderMemory(record), also if it
// fails.
func (r *reader) loadBuilder(
	ctx context.Context, record *registry.Record, rules *model.IdentityRules,
) (*shape.Builder, error) {
	if err := r.retainMemory(ctx, getBuilderMemory(record)); err != nil {
		return nil, err
	}
	trace, err := r.readRepresentative(ctx, record)
	if err != nil {
		return nil, err
	}
	builder := new(shape.Builder)
	return builder, trace.VisitParts(maxPartSize, func(part []byte) error {
		r.recordProgress()
		return builder.AddSpans(part, rules)
	})
}

type flowRecord struct {
	flow   *registry.Flow
	record *registry.Record
}

// readNewestRecord returns the flow that the parameter name identifies, with its newest record.
func (r *reader) readNewestRecord(ctx context.Context, name string) (flowRecord, error) {
	flow, err := r.readFlow(ctx, name)
	if err != nil {
		return flowRecord{}, err
	}
	record, err := r.readRecord(ctx, r.getPresence(flow, model.TimeRange{To: maxTime}).newest)
	return flowRecord{flow: flow, record: record}, err
}

func (r *reader) readRecord(ctx context.Context, key registry.RecordKey) (*registry.Record, error) {
	records, err := r.lookUpRecords(ctx, []registry.RecordKey{key}, registry.HeaderOnly)
	if err != nil {
		return nil, err
	}
	return records[0], nil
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
