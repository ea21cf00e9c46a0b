package analysis

import (
	"context"
	"maps"
	"slices"
	"strings"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// maxListedLabels limits the missing or new spans of one entry of api.Changes.
const maxListedLabels = 20

// describeSubsets adds the supersets, the missing spans and the traces in current to page, which has subsets.
func (r *reader) describeSubsets(
	ctx context.Context, page []api.ChangedFlow, current model.TimeRange,
) ([]api.SubsetFlow, error) {
	subsets := make([]api.SubsetFlow, len(page))
	counted := map[model.Fingerprint]records.Presence{}
	for index, changed := range page {
		subsets[index] = api.SubsetFlow{ChangedFlow: changed, MissingSpans: []api.SpanLabel{}}
		key := getRecordKey(&changed.Flow)
		counted[key.Fingerprint] = records.Presence{Newest: key, BucketCount: changed.BucketCount}
		superset, err := r.findSuperset(ctx, &subsets[index].Flow, current)
		if err != nil {
			return nil, err
		}
		if superset == nil {
			continue
		}
		found := r.GetPresence(superset, current)
		if found.BucketCount > 0 {
			counted[superset.Fingerprint] = found
		} else {
			found = r.GetPresence(superset, model.TimeRange{To: query.MaxTime})
		}
		if err := r.setMissingSpans(ctx, &subsets[index], found.Newest); err != nil {
			return nil, err
		}
	}
	traceCounts, err := r.countTraces(ctx, slices.Collect(maps.Values(counted)), current)
	for index := range subsets {
		subset := &subsets[index]
		subset.TraceCount, subset.SupersetTraceCount = traceCounts[subset.Fingerprint], traceCounts[*subset.SubsetOf]
	}
	return subsets, err
}

func getRecordKey(flow *api.Flow) registry.RecordKey {
	return registry.RecordKey{Bucket: model.Time(flow.Bucket.UnixMilli()), Fingerprint: flow.Fingerprint}
}

// findSuperset gives subset, a record of a flow, the SubsetOf of that flow's verdict. It returns the shape that this
// names, or nil if it has expired.
func (r *reader) findSuperset(ctx context.Context, subset *api.Flow, current model.TimeRange) (*registry.Flow, error) {
	defer r.RecordProgress()
	if subset.SubsetOf != nil {
		return r.Registry.GetFlow(ctx, *subset.SubsetOf)
	}
	flow, err := r.Registry.GetFlow(ctx, subset.Fingerprint)
	if err != nil {
		return nil, err
	}
	if flow == nil || r.GetPresence(flow, current).BucketCount == 0 {
		return nil, registry.ErrExpired
	}
	verdicts, err := r.readRangeVerdicts(ctx, []registry.Flow{*flow}, current)
	if err != nil {
		return nil, err
	}
	if verdicts[0].Novelty != registry.SubsetFlow {
		return nil, registry.ErrExpired
	}
	subset.SubsetOf = &verdicts[0].SubsetOf
	return r.Registry.GetFlow(ctx, *subset.SubsetOf)
}

// setMissingSpans compares subset with the record at superset. It sets nothing if one is too large for one shape.
func (r *reader) setMissingSpans(ctx context.Context, subset *api.SubsetFlow, superset registry.RecordKey) error {
	keys := []registry.RecordKey{superset, getRecordKey(&subset.Flow)}
	records, err := r.LookUpRecords(ctx, keys, registry.WithoutCounts)
	if err != nil {
		return err
	}
	shapes := make([]*shape.Shape, len(records))
	for index, record := range records {
		shapes[index], err = r.readWholeShape(ctx, record)
		if shapes[index] == nil || err != nil {
			return err
		}
	}
	missing := shapes[0].SubtractLabels(shapes[1])
	for _, label := range missing {
		subset.MissingSpanCount += label.Count
	}
	subset.MissingSpans, err = r.convertLabels(ctx, missing)
	return err
}

// readWholeShape returns the shape of record without its size limit, or nil if the trace is too large for one shape.
func (r *reader) readWholeShape(ctx context.Context, record *registry.Record) (*shape.Shape, error) {
	stored, err := new(shape.Decoder).Decode(record.Shape)
	if err != nil || !stored.IsTruncated() {
		return stored, err
	}
	return r.readCompletedShape(ctx, record.Key, stored)
}

// convertLabels returns the first maxListedLabels of labels, and retains their memory.
func (r *reader) convertLabels(ctx context.Context, labels []shape.LabelCount) ([]api.SpanLabel, error) {
	converted, size := []api.SpanLabel{}, 0
	for _, label := range query.TakePrefix(labels, maxListedLabels) {
		span := api.SpanLabel{
			Service: strings.Clone(label.Service), Name: strings.Clone(label.Name), Tags: formatTags(label.Tags),
			Count: label.Count,
		}
		converted = append(converted, span)
		size += query.EntryMemory + query.NameCopyCount*(len(span.Service)+len(span.Name)+len(strings.Join(span.Tags, "")))
	}
	return converted, r.RetainMemory(ctx, size)
}
