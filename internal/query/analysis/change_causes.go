package analysis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// maxNoveltySize limits the memory, and so the time, for grouping large flows. It applies separately to those with a
// truncated shape and to the others.
const maxNoveltySize = 16 << 20

// maxBaselineSpanCount limits the spans that a request reads from the representatives of its baseline.
const maxBaselineSpanCount = 1_000_000

// findCauses groups flows by what no flow of baseline has. They include subsets, because a superset can be new too.
func (r *reader) findCauses(
	ctx context.Context, flows []records.Presence, current, baseline model.TimeRange,
) ([]api.Cause, error) {
	if len(flows) == 0 || baseline.From == baseline.To {
		return []api.Cause{}, nil
	}
	var analysis shape.NoveltyAnalysis
	analysed, size, err := r.addNewFlows(ctx, &analysis, flows)
	defer r.FreeMemory(size)
	if err != nil {
		return nil, err
	}
	if err := r.scanKnownFeatures(ctx, analysis.ListFeatures(), baseline, analysis.MarkKnown); err != nil {
		return nil, err
	}
	omissions := analysis.NewOmissionFilter()
	keys := listNewestKeys(analysed)
	if err := r.compareRepresentatives(ctx, &analysis, omissions, keys, baseline); err != nil {
		return nil, err
	}
	traceCounts, err := r.countTraces(ctx, analysed, current)
	if err != nil {
		return nil, err
	}
	causes := []api.Cause{}
	for _, novelty := range analysis.ListNovelties() {
		cause := api.Cause{
			Kind: string(novelty.Kind), Service: novelty.Label.Service, Name: novelty.Label.Name,
			Description: describeNovelty(novelty), FlowCount: len(novelty.Flows),
		}
		for _, index := range novelty.Flows {
			cause.Fingerprints = append(cause.Fingerprints, keys[index].Fingerprint)
			cause.TraceCount += traceCounts[keys[index].Fingerprint]
		}
		causes = append(causes, cause)
	}
	slices.SortStableFunc(causes, compareCauses)
	return causes, nil
}

// compareCauses puts failures first, and then the causes with more traces.
func compareCauses(left, right api.Cause) int {
	getRank := func(cause api.Cause) int {
		if cause.Kind == string(shape.ErrorNovelty) {
			return 0
		}
		return 1
	}
	return cmp.Or(getRank(left)-getRank(right), cmp.Compare(right.TraceCount, left.TraceCount))
}

// compareRepresentatives completes analysis with what the stored shapes lack. keys is parallel to its flows.
func (r *reader) compareRepresentatives(
	ctx context.Context, analysis *shape.NoveltyAnalysis, omissions shape.OmissionFilter, keys []registry.RecordKey,
	baseline model.TimeRange,
) error {
	spanCount, err := r.countOmittingSpans(ctx, omissions, baseline)
	if err != nil {
		return err
	}
	if spanCount > maxBaselineSpanCount {
		defer analysis.OmitCauses(omissions)
		omissions = nil
	}
	if err := r.markOmittedFeatures(ctx, analysis, omissions, baseline); err != nil {
		return err
	}
	return r.compareAmbiguousFlows(ctx, analysis, omissions, keys, baseline)
}

// countOmittingSpans sums the spans of the flows of baseline that omissions matches.
func (r *reader) countOmittingSpans(
	ctx context.Context, omissions shape.OmissionFilter, baseline model.TimeRange,
) (total int, err error) {
	if len(omissions) == 0 {
		return 0, nil
	}
	listCounts := func(_ context.Context, flows records.DecodedFlows) (counts []int, _ error) {
		for flow, stored := range flows {
			if flow.IsKnownBefore(baseline.To) && omissions.MatchesShape(stored) {
				counts = append(counts, stored.SpanCount)
			}
		}
		return counts, nil
	}
	err = records.ScanShapes(ctx, &r.Reader, baseline, listCounts, func(count int) error {
		total += count
		return nil
	})
	return total, err
}

// addNewFlows adds those of flows that fit in maxNoveltySize and in one shape to analysis, and returns them. It retains
// totalSize bytes, also if it fails.
func (r *reader) addNewFlows(
	ctx context.Context, analysis *shape.NoveltyAnalysis, flows []records.Presence,
) (analysed []records.Presence, totalSize int, err error) {
	completedSize := 0
	err = r.VisitKeys(ctx, listNewestKeys(flows), registry.HeaderOnly, func(record *registry.Record) error {
		current := flows[0]
		flows = flows[1:]
		if totalSize-completedSize > maxNoveltySize {
			return query.ErrScanDone
		}
		flow, err := new(shape.Decoder).Decode(record.Shape)
		if err != nil {
			return err
		}
		size, isTruncated := 4*len(record.Shape), flow.IsTruncated()
		if isTruncated {
			if completedSize > maxNoveltySize {
				return nil
			}
			flow, err = r.readCompletedShape(ctx, record.Key, flow)
			if flow == nil || err != nil {
				return err
			}
			size = flow.GetLabelSize()
		}
		size += analysis.AddNewFlow(flow)
		if isTruncated {
			completedSize += size
		}
		analysed, totalSize = append(analysed, current), totalSize+size
		return r.RetainMemory(ctx, size)
	})
	if errors.Is(err, query.ErrScanDone) {
		err = nil
	}
	return analysed, totalSize, err
}

// readCompletedShape returns nil if the representative of the record at key is too large for one shape.
func (r *reader) readCompletedShape(
	ctx context.Context, key registry.RecordKey, stored *shape.Shape,
) (completed *shape.Shape, err error) {
	err = r.VisitCompletedShapes(ctx, []registry.RecordKey{key}, []time.Duration{stored.DurationThreshold},
		func(_ int, whole *shape.Shape, isPart bool) {
			if !isPart {
				completed = new(*whole) // A copy does not keep the spans in memory.
			}
		})
	return completed, err
}

// countTraces returns the number of traces of each of flows in buckets.
func (r *reader) countTraces(
	ctx context.Context, flows []records.Presence, buckets model.TimeRange,
) (map[model.Fingerprint]uint64, error) {
	counts := map[model.Fingerprint]uint64{}
	// Each round reads one bucket of every flow, and reduces its presence to the earlier buckets.
	for flows = slices.Clone(flows); len(flows) > 0; r.RecordProgress() {
		newest, err := r.Registry.GetRecords(ctx, listNewestKeys(flows), registry.WithoutShape)
		if err != nil {
			return nil, err
		}
		for index, record := range newest {
			flow := &flows[index]
			flow.Newest.Bucket = flow.Newest.Bucket.Add(-r.State.Settings.Bucket)
			if record != nil {
				counts[flow.Newest.Fingerprint] += record.Counts.TraceCount
				flow.BucketCount--
			}
		}
		flows = slices.DeleteFunc(flows, func(flow records.Presence) bool {
			return flow.BucketCount == 0 || flow.Newest.Bucket < buckets.From
		})
	}
	return counts, nil
}

// compareAmbiguousFlows reads the representatives of the new flows whose shapes do not show how they differ from a
// flow of baseline. keys is parallel to the flows of analysis.
func (r *reader) compareAmbiguousFlows(
	ctx context.Context, analysis *shape.NoveltyAnalysis, omissions shape.OmissionFilter, keys []registry.RecordKey,
	baseline model.TimeRange,
) error {
	ambiguous := analysis.ListAmbiguousFlows()
	if len(ambiguous) == 0 {
		return nil
	}
	type pair struct {
		index int
		known registry.RecordKey
	}
	isSelected := func(_ *records.ShapedFlow, stored *shape.Shape) bool {
		return !stored.IsTruncated() || omissions.MatchesShape(stored)
	}
	listPairs := func(ctx context.Context, flows records.DecodedFlows) (pairs []pair, err error) {
		var hasher shape.Hasher
		err = r.VisitCompletedFlows(ctx, flows, isSelected, func(flow *records.ShapedFlow, whole *shape.Shape, isPart bool) {
			for _, index := range ambiguous[hasher.HashStructure(whole)] {
				if !isPart && flow.Fingerprint != keys[index].Fingerprint && len(pairs) < query.PageMemory/query.EntryMemory {
					pairs = append(pairs, pair{index, flow.Newest})
				}
			}
		})
		return pairs, err
	}
	known := map[int]registry.RecordKey{}
	err := records.ScanShapes(ctx, &r.Reader, baseline, listPairs, func(found pair) error {
		if found.known.Compare(known[found.index]) > 0 {
			known[found.index] = found.known
		}
		return nil
	})
	for index, key := range known {
		if err == nil {
			err = r.compareWholeFlows(ctx, analysis, index, []registry.RecordKey{keys[index], key})
		}
	}
	return err
}

// compareWholeFlows calls CompareWhole. keys has the records of the new flow at index and of the known flow.
func (r *reader) compareWholeFlows(
	ctx context.Context, analysis *shape.NoveltyAnalysis, index int, keys []registry.RecordKey,
) error {
	var shapes []*shape.Shape
	size := 0
	defer func() { r.FreeMemory(size) }()
	err := r.VisitKeys(ctx, keys, registry.HeaderOnly, func(record *registry.Record) error {
		stored, err := r.Decoder.Decode(record.Shape)
		if err != nil {
			return err
		}
		size += getBuilderMemory(record)
		builder, err := r.loadBuilder(ctx, record, r.State.Identity.GetRules(keys[0].Bucket))
		if err == nil {
			whole := builder.BuildWithIdentities(record.SpanCount)
			whole.DurationThreshold, shapes = stored.DurationThreshold, append(shapes, whole)
		}
		return err
	})
	if err == nil {
		analysis.CompareWhole(index, shapes[0], shapes[1])
	}
	return err
}

// scanKnownFeatures passes those of features that an announced flow of baseline has to visit.
func (r *reader) scanKnownFeatures(
	ctx context.Context, features []uint64, baseline model.TimeRange, visit func(feature uint64),
) error {
	source := func(ctx context.Context, shard model.Shard, emit func([]uint64) error) error {
		return r.Registry.VisitKnownFeatures(ctx, shard, features, baseline, emit)
	}
	key := []any{"features", slices.Sorted(slices.Values(features))}
	known, err := records.ComputeIfChanged(ctx, &r.Reader, baseline, key, func() ([]uint64, error) {
		isKnown := map[uint64]bool{}
		err := query.ScanShards(ctx, &r.Request, query.UnorderedScan, source, func(feature uint64) error {
			isKnown[feature] = true
			return nil
		})
		return slices.Collect(maps.Keys(isKnown)), err
	})
	for _, feature := range known {
		visit(feature)
	}
	return err
}

// markOmittedFeatures marks the features of the spans that the shapes which omissions matches lack.
func (r *reader) markOmittedFeatures(
	ctx context.Context, analysis *shape.NoveltyAnalysis, omissions shape.OmissionFilter, baseline model.TimeRange,
) error {
	if len(omissions) == 0 {
		return nil
	}
	features := analysis.ListUnknownFeatures()
	isSelected := func(flow *records.ShapedFlow, stored *shape.Shape) bool {
		return flow.IsKnownBefore(baseline.To) && omissions.MatchesShape(stored)
	}
	findFeatures := func(ctx context.Context, flows records.DecodedFlows) ([]uint64, error) {
		search := shape.NewFeatureSearch(features)
		err := r.VisitCompletedFlows(ctx, flows, isSelected, func(_ *records.ShapedFlow, whole *shape.Shape, isPart bool) {
			if isPart {
				search.AddPart(whole)
			} else {
				search.AddFlow(whole)
			}
		})
		return search.Found, err
	}
	return records.ScanShapes(ctx, &r.Reader, baseline, findFeatures, func(feature uint64) error {
		analysis.MarkKnown(feature)
		return nil
	})
}

func describeNovelty(novelty *shape.Novelty) string {
	span := fmt.Sprintf("%q in %s", novelty.Label.Name, novelty.Label.Service)
	if len(novelty.Label.Tags) > 0 {
		span += " (" + strings.Join(formatTags(novelty.Label.Tags), " ") + ")"
	}
	switch novelty.Kind {
	case shape.ErrorNovelty:
		return span + " fails"
	case shape.SpanNovelty:
		return span + " is a new span"
	case shape.CallNovelty:
		return fmt.Sprintf("%s has the new parent %q in %s", span, novelty.Parent.Name, novelty.Parent.Service)
	case shape.DurationNovelty:
		if novelty.Threshold == 0 {
			return span + " stays below every duration threshold"
		}
		return fmt.Sprintf("%s is in the duration band from %s", span, novelty.Threshold)
	case shape.RepetitionNovelty:
		return span + " repeats known spans another number of times"
	default:
		return span + " has a new combination of known spans"
	}
}
