package query

import (
	"context"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

// maxAnalysisSize limits the memory of a cardinality analysis. Fingerprints are hashes and are scanned
// in order, so the flows before the limit are a uniform sample.
const maxAnalysisSize = 64 << 20

func (r *reader) getCardinalityReport(ctx context.Context) (any, error) {
	limit := r.parameters.getLimit(20, 10_000)
	bucket, err := r.openBucket(ctx)
	if err != nil {
		return nil, err
	}
	report, analysis := &api.CardinalityReport{Bucket: bucket.UTC()}, shape.NewCardinalityAnalysis()
	analysis.MaxSiblingCount = r.state.Identity.GetRules(bucket).MaxSiblingCount
	query := registry.RecordQuery{Bucket: bucket, Detail: registry.WithoutCounts}
	err = r.scanBucket(ctx, query, func(record *registry.Record) error {
		if !record.IsAnnounced() {
			return nil
		}
		if report.IsSampled = analysis.GetSize() > maxAnalysisSize; report.IsSampled {
			return errScanDone
		}
		flow, err := r.decoder.Decode(record.Shape)
		if err != nil {
			return err
		}
		oldSize := analysis.GetSize()
		analysis.AddFlow(flow)
		report.FlowCount++
		return r.retainMemory(ctx, analysis.GetSize()-oldSize)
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
	report.SuggestedTagKeys = suggestTagKeys(report, r.state.Identity.GetRules(maxTime).TagKeys)
	report.Services = ensureNotNil(takePrefix(report.Services, limit))
	report.Names = ensureNotNil(takePrefix(report.Names, limit))
	report.TagKeys = ensureNotNil(takePrefix(report.TagKeys, limit))
	return report, nil
}

// suggestTagKeys returns api.CardinalityReport.SuggestedTagKeys. It never removes the status, without which a failure
// would be dropped as a repeat.
func suggestTagKeys(report *api.CardinalityReport, keys []string) []string {
	otherExcess := report.Repetition.Limits[0].ExcessFlowCount
	if len(report.Names) > 0 {
		otherExcess = max(otherExcess, report.Names[0].ExcessFlowCount)
	}
	if len(report.TagKeys) == 0 || report.TagKeys[0].ExcessFlowCount <= otherExcess {
		return nil
	}
	index := slices.Index(keys, report.TagKeys[0].Key)
	if index < 0 || keys[index] == otlp.StatusCodeKey {
		return nil
	}
	return slices.Delete(slices.Clone(keys), index, index+1)
}

func convertRepetition(repetition shape.Repetition, limit int) api.Repetition {
	converted := api.Repetition{SuggestedMaxSiblingCount: repetition.SuggestedLimit, Operations: []api.RepeatedOperation{}}
	for index, excessCount := range repetition.ExcessFlowCounts {
		converted.Limits = append(converted.Limits,
			api.SiblingLimit{MaxSiblingCount: index + 1, ExcessFlowCount: excessCount})
	}
	for _, operation := range takePrefix(repetition.Operations, limit) {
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
