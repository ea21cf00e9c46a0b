package query

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

// maxNoveltySize limits the memory, and so the time, for grouping large flows.
const maxNoveltySize = 16 << 20

// findCauses groups the first block of added, after its readPage, by what no flow of baseline has.
func (r *reader) findCauses(ctx context.Context, added *changeList, baseline model.TimeRange) ([]api.Cause, error) {
	keys := listNewestKeys(takePrefix(added.top.listItems(), rankedBlockSize))
	if len(keys) == 0 || baseline.From == baseline.To {
		return []api.Cause{}, nil
	}
	var analysis shape.NoveltyAnalysis
	var traceCounts []uint64
	totalSize := 0
	defer func() { r.freeMemory(totalSize) }()
	err := r.visitKeys(ctx, keys, registry.HeaderOnly, func(record *registry.Record) error {
		if totalSize > maxNoveltySize {
			return errScanDone
		}
		flow, err := new(shape.Decoder).Decode(record.Shape)
		if err != nil {
			return err
		}
		traceCounts = append(traceCounts, record.Counts.TraceCount)
		size := 4*len(record.Shape) + analysis.AddNewFlow(flow)
		totalSize += size
		return r.retainMemory(ctx, size)
	})
	if err != nil && !errors.Is(err, errScanDone) {
		return nil, err
	}
	if err := r.markKnownFeatures(ctx, &analysis, baseline); err != nil {
		return nil, err
	}
	var causes []api.Cause
	for _, novelty := range analysis.ListNovelties() {
		cause := api.Cause{
			Kind: string(novelty.Kind), Service: novelty.Label.Service, Name: novelty.Label.Name,
			Description: describeNovelty(novelty), FlowCount: len(novelty.Flows),
		}
		for _, index := range novelty.Flows {
			cause.Fingerprints = append(cause.Fingerprints, keys[index].Fingerprint)
			cause.TraceCount += traceCounts[index]
		}
		causes = append(causes, cause)
	}
	return causes, nil
}

// markKnownFeatures marks the features of analysis that an announced flow of baseline has.
func (r *reader) markKnownFeatures(
	ctx context.Context, analysis *shape.NoveltyAnalysis, baseline model.TimeRange,
) error {
	features := analysis.ListFeatures()
	markKnown := func(feature uint64) error {
		analysis.MarkKnown(feature)
		return nil
	}
	if r.state.AllowsFormat(model.FormatVersion4) {
		source := func(ctx context.Context, shard model.Shard, emit func([]uint64) error) error {
			return r.Registry.VisitKnownFeatures(ctx, shard, features, baseline, emit)
		}
		return scanShards(ctx, r, unorderedScan, source, markKnown)
	}
	return scanShapes(ctx, r, baseline, func(_ context.Context, flows decodedFlows) ([]uint64, error) {
		search := shape.NewFeatureSearch(features)
		for flow, decoded := range flows {
			if flow.IsAnnounced {
				search.AddFlow(decoded)
			}
		}
		return search.Found, nil
	}, markKnown)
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
