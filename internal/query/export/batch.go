package export

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// The resource attributes that the export adds.
const (
	fingerprintKey = "flowdedup.fingerprint"
	bucketKey      = "flowdedup.bucket"
	roleKey        = "flowdedup.role"
)

const (
	// batchSize is the size of the stored traces after which the cursor is committed. It equals the
	// registry's page size, so that no trace is read twice.
	batchSize = 2 << 20
	// maxPartSize divides large traces, and maxRequestSize is below gRPC's default limit of 4 MiB.
	maxPartSize    = 256 << 10
	maxRequestSize = 3 << 20
)

var errBatchFull = errors.New("the batch is full")

// sendPrefix delivers the first of additions, at least one if there are any, and returns their number.
func (w *worker) sendPrefix(ctx context.Context, additions []registry.Addition) (traceCount int, err error) {
	keys := make([]model.TraceKey, len(additions))
	for index, addition := range additions {
		keys[index] = addition.Member.Trace
	}
	var parts [][]byte
	size := 0
	sendPending := func(ctx context.Context) error { return w.sendParts(ctx, parts) }
	addPart := func(part []byte) (err error) {
		// Only a large trace exceeds this size. The cursor cannot point into it, so a failed request is retried here.
		if size >= 2*batchSize {
			err = w.retryUntilSuccess(ctx, sendPending)
			parts, size = nil, 0
		}
		parts, size = append(parts, annotatePart(part, &additions[traceCount])), size+len(part)
		return err
	}
	err = w.config.Client.VisitTraceData(ctx, w.id, keys, func(trace otlp.StoredTrace) error {
		err := trace.VisitParts(maxPartSize, addPart)
		if traceCount++; err == nil && (size >= batchSize || trace.ReadAt != nil) {
			return errBatchFull
		}
		return err
	})
	if err != nil && !errors.Is(err, errBatchFull) || traceCount == 0 {
		return 0, err
	}
	if err := w.retryUntilSuccess(ctx, sendPending); err != nil {
		return 0, err
	}
	w.sentTraces.Add(float64(traceCount))
	return traceCount, nil
}

// annotatePart adds the flowdedup attributes to every resource of part.
func annotatePart(part []byte, addition *registry.Addition) []byte {
	role := "linked"
	if addition.IsRepresentative {
		role = "representative"
	}
	return otlp.SetResourceAttributes(part, []otlp.Tag{
		{Key: fingerprintKey, Value: addition.Member.Record.Fingerprint.String()},
		{Key: bucketKey, Value: addition.Member.Record.Bucket.String()},
		{Key: roleKey, Value: role},
		{Key: api.WindowStartKey, Value: addition.Member.Trace.Start.String()},
	})
}

// sendParts sends parts as one request, or in halves if that is too large or the backend rejects its
// content. A single rejected part is counted and skipped, since OTLP forbids sending it again.
func (s *Service) sendParts(ctx context.Context, parts [][]byte) error {
	if body := slices.Concat(parts...); len(parts) == 1 || len(body) <= maxRequestSize {
		// A request has the encoding of TracesData, and unknown fields are marshaled unchanged.
		request := new(exportRequest)
		request.ProtoReflect().SetUnknown(body)
		response, err := s.config.Backend.sendRequest(ctx, request)
		if !errors.Is(err, errContentRejected) {
			s.rejectedSpans.Add(float64(max(response.GetPartialSuccess().GetRejectedSpans(), 0)))
			return err
		}
		// A backend that rejects an empty request too is misconfigured, and no trace may be skipped for that.
		if _, err := s.config.Backend.sendRequest(ctx, new(exportRequest)); err != nil {
			return fmt.Errorf("send an empty request: %w", err)
		}
		if len(parts) == 1 {
			s.rejectedTraces.Inc()
			s.config.Logger.Warn("skipping a trace in the export", "error", err)
			return nil
		}
	}
	if err := s.sendParts(ctx, parts[:len(parts)/2]); err != nil {
		return err
	}
	return s.sendParts(ctx, parts[len(parts)/2:])
}
