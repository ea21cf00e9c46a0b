package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

// nearestFlowRange is the time before a flow's first bucket in which its nearest flow is sought.
const nearestFlowRange = 24 * time.Hour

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
		nearest.record, err = r.findNearestFlow(ctx, target.flow, current)
	}
	if err != nil {
		return nil, err
	}
	difference, previous := &api.Difference{}, &shape.Shape{}
	if nearest.record != nil {
		if previous, err = r.decoder.Decode(nearest.record.Shape); err != nil {
			return nil, err
		}
		difference.Nearest = new(convertRecord(nearest.record, previous))
	}
	difference.Flow = convertRecord(target.record, current)
	difference.IsTruncated = current.IsTruncated() || previous.IsTruncated()
	for _, row := range shape.ComputeDifference(current, previous) {
		difference.Spans = append(difference.Spans, convertDifferenceRow(row))
	}
	return difference, nil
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

// findNearestFlow returns the complete flow at the least distance from target, the most frequent on a
// tie, or nil. Flows first seen before target are preferred to those that appeared with it.
func (r *reader) findNearestFlow(
	ctx context.Context, target *registry.Flow, targetShape *shape.Shape,
) (nearest *registry.Record, err error) {
	first := r.state.Settings.GetBucket(target.Runs[0].From)
	buckets := alignToBuckets(model.TimeRange{From: first.From.Add(-nearestFlowRange), To: first.To}, r.state.Settings)
	meter := shape.NewDistanceMeter(targetShape)
	var lowestCosts []int
	var tiedKeys []registry.RecordKey
	err = r.scanShapes(ctx, buckets, registry.WithoutCounts, func(candidate flowRecord, candidateShape *shape.Shape) {
		if !candidate.flow.IsComplete || candidate.flow.Fingerprint == target.Fingerprint {
			return
		}
		if distance, isRelated := meter.MeasureDistance(candidateShape); isRelated {
			costs := []int{0, distance, -r.getPresence(candidate.flow, buckets).bucketCount}
			if candidate.flow.FirstSeen >= target.FirstSeen {
				costs[0] = 1
			}
			if lowestCosts == nil || slices.Compare(costs, lowestCosts) < 0 {
				tiedKeys, lowestCosts = tiedKeys[:0], costs
			}
			if slices.Equal(costs, lowestCosts) {
				tiedKeys = append(tiedKeys, candidate.record.Key)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	err = r.visitKeys(ctx, tiedKeys, registry.HeaderOnly, func(record *registry.Record) error {
		if nearest == nil || record.Counts.TraceCount > nearest.Counts.TraceCount {
			nearest = record
		}
		return nil
	})
	return nearest, err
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
	case !slices.Equal(row.Current.Tags, row.Previous.Tags):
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
