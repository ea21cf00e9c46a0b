package records

import (
	"cmp"
	"context"
	"errors"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/store/registry"
)

// readSamplingProbability returns api.FlowHistory.SamplingProbability. keys has at most one record, of whose
// representative it reads the first part.
func (r *Reader) readSamplingProbability(ctx context.Context, keys []registry.RecordKey) (float64, error) {
	probability := 1.0
	readPart := func(part []byte) (err error) {
		probability, err = otlp.GetSamplingProbability(part)
		return cmp.Or(err, query.ErrScanDone)
	}
	err := r.Registry.VisitRepresentatives(ctx, keys, func(_ int, _ model.Time, trace stored.Trace) error {
		return trace.VisitStoredParts(MaxPartSize, readPart)
	})
	if errors.Is(err, query.ErrScanDone) {
		return probability, nil
	}
	return probability, err
}
