package records

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// FlowVerdict has the fields of a flow's first record.
type FlowVerdict struct {
	Novelty  registry.Novelty
	SubsetOf model.Fingerprint
	// IsAbsent is true if that record has expired, or is a large trace that is not stored yet.
	IsAbsent bool
}

// ReadVerdicts returns the verdict of each of flows. It is safe for concurrent use.
func (r *Reader) ReadVerdicts(ctx context.Context, flows []registry.Flow) ([]FlowVerdict, error) {
	verdicts := make([]FlowVerdict, 0, len(flows))
	for batch := range slices.Chunk(flows, LookupBatchSize) {
		keys := make([]registry.RecordKey, len(batch))
		for index, flow := range batch {
			keys[index] = registry.RecordKey{Bucket: flow.FirstWhole, Fingerprint: flow.Fingerprint}
			if flow.FirstWhole == 0 || flow.FirstWhole == registry.NoWholeRecord {
				keys[index].Bucket = flow.FirstSeen
			}
		}
		records, err := r.Registry.GetRecords(ctx, keys, registry.WithoutShape)
		if err != nil {
			return nil, err
		}
		r.RecordProgress()
		for _, record := range records {
			verdict := FlowVerdict{IsAbsent: true}
			if record != nil {
				verdict = FlowVerdict{Novelty: record.Novelty, SubsetOf: record.SubsetOf}
			}
			verdicts = append(verdicts, verdict)
		}
	}
	return verdicts, nil
}

// ReadSubsetOf returns the api.Flow.SubsetOf of the first record of flow, or nil if that has expired.
func (r *Reader) ReadSubsetOf(ctx context.Context, flow *registry.Flow) (*model.Fingerprint, error) {
	verdicts, err := r.ReadVerdicts(ctx, []registry.Flow{*flow})
	if err != nil || verdicts[0].Novelty != registry.SubsetFlow {
		return nil, err
	}
	return &verdicts[0].SubsetOf, nil
}
