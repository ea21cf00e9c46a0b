package analysis

import (
	"context"
	"encoding/json"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// maxAnalysisSize limits the memory of a cardinality analysis. Fingerprints are hashes and are scanned
// in order, so the flows before the limit are a uniform sample.
const maxAnalysisSize = 64 << 20

func (r *reader) getCardinalityReport(ctx context.Context) (any, error) {
	limit := r.Parameters.GetLimit(20, 10_000)
	bucket, err := r.OpenBucket(ctx)
	if err != nil {
		return nil, err
	}
	key := []any{"cardinality", limit, r.State.Identity.GetRules(query.MaxTime).TagKeys}
	buckets := r.State.Settings.GetBucket(bucket)
	return records.ComputeIfChanged(ctx, &r.Reader, buckets, key, func() (json.RawMessage, error) {
		report, err := r.buildCardinalityReport(ctx, bucket, limit)
		if err != nil {
			return nil, err
		}
		return json.Marshal(report)
	})
}

func (r *reader) buildCardinalityReport(
	ctx context.Context, bucket model.Time, limit int,
) (_ *api.CardinalityReport, err error) {
	report, analysis := &api.CardinalityReport{Bucket: bucket.UTC()}, shape.NewCardinalityAnalysis()
	analysis.MaxSiblingCount = r.State.Identity.GetRules(bucket).MaxSiblingCount
	recordQuery := registry.RecordQuery{Bucket: bucket, Detail: registry.WithoutCounts}
	err = r.ScanBucket(ctx, recordQuery, func(record *registry.Record) error {
		if !record.IsAnnounced() {
			return nil
		}
		report.IsSampled = analysis.GetSize() > maxAnalysisSize
		if report.IsSampled {
			return query.ErrScanDone
		}
		flow, err := r.Decoder.Decode(record.Shape)
		if err != nil {
			return err
		}
		oldSize := analysis.GetSize()
		analysis.AddFlow(flow)
		report.FlowCount++
		return r.RetainMemory(ctx, analysis.GetSize()-oldSize)
	})
	if err != nil {
		return nil, err
	}
	for _, cause := range analysis.ListCauses() {
		addCause(report, cause)
	}
	report.Repetition = convertRepetition(analysis.MeasureRepetition(), limit)
	if setup := &analysis.ConnectionSetup; setup.FlowCount > 0 {
		report.ConnectionSetup = &api.ConnectionSetup{
			FlowCount: setup.FlowCount, Names: setup.Names, SuggestedRule: setup.GetRule(),
		}
	}
	suggestForLargestCause(report, r.State.Identity.GetRules(query.MaxTime).TagKeys)
	report.Services = query.EnsureNotNil(query.TakePrefix(report.Services, limit))
	report.Names = query.EnsureNotNil(query.TakePrefix(report.Names, limit))
	report.TagKeys = query.EnsureNotNil(query.TakePrefix(report.TagKeys, limit))
	return report, nil
}

// suggestForLargestCause adds a suggestion for loops or for a tag key, if that is the largest cause. It does so only if
// that cause has most flows, or report has a suggestion for a smaller one. tagKeys are the cluster's.
func suggestForLargestCause(report *api.CardinalityReport, tagKeys []string) {
	loopExcess, templateExcess, tagExcess := report.Repetition.Limits[0].ExcessFlowCount, 0, 0
	if len(report.Names) > 0 {
		templateExcess = report.Names[0].ExcessFlowCount
	}
	// Without the status, a failure would be dropped as a repeat.
	keyIndex := -1
	if len(report.TagKeys) > 0 && report.TagKeys[0].Key != otlp.StatusCodeKey {
		keyIndex, tagExcess = slices.Index(tagKeys, report.TagKeys[0].Key), report.TagKeys[0].ExcessFlowCount
	}
	hasSuggestion := len(report.Names) > 0 || report.ConnectionSetup != nil ||
		report.Repetition.SuggestedMaxSiblingCount > 0
	switch {
	case !hasSuggestion && 2*tagExcess <= report.FlowCount:
	case keyIndex >= 0 && tagExcess > max(loopExcess, templateExcess):
		report.SuggestedTagKeys = slices.Delete(slices.Clone(tagKeys), keyIndex, keyIndex+1)
	case loopExcess > templateExcess:
		report.Repetition.SuggestedMaxSiblingCount = max(report.Repetition.SuggestedMaxSiblingCount, 1)
	}
}

func convertRepetition(repetition shape.Repetition, limit int) api.Repetition {
	converted := api.Repetition{SuggestedMaxSiblingCount: repetition.SuggestedLimit, Operations: []api.RepeatedOperation{}}
	for index, excessCount := range repetition.ExcessFlowCounts {
		converted.Limits = append(converted.Limits,
			api.SiblingLimit{MaxSiblingCount: index + 1, ExcessFlowCount: excessCount})
	}
	for _, operation := range query.TakePrefix(repetition.Operations, limit) {
		converted.Operations = append(converted.Operations, api.RepeatedOperation{
			Service: operation.Service, Name: operation.Name, FlowCount: operation.FlowCount, MaxCount: operation.MaxCount,
		})
	}
	return converted
}

func addCause(report *api.CardinalityReport, cause *shape.Cause) {
	cardinality := api.Cardinality{
		ValueCount: cause.ValueCount, FlowCount: cause.FlowCount, ExcessFlowCount: cause.ExcessFlowCount,
		Examples: cause.Examples,
	}
	switch cause.Kind {
	case shape.ServiceCause:
		report.Services = append(report.Services, api.ServiceCardinality{Service: cause.Service, Cardinality: cardinality})
	case shape.TemplateCause:
		report.Names = append(report.Names, api.NameCardinality{
			Service: cause.Service, Template: cause.Name, SuggestedRule: cause.Rule, Cardinality: cardinality,
		})
	case shape.TagCause:
		report.TagKeys = append(report.TagKeys, api.TagCardinality{Key: cause.Name, Cardinality: cardinality})
	}
}
