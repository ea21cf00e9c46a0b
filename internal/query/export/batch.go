package export

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// roleKey is a resource attribute that the export adds, like api.FingerprintKey.
const roleKey = "flowdedup.role"

const (
	// batchSize is the size of the stored traces after which the cursor is committed. It equals the
	// registry's page size, so that no trace is read twice.
	batchSize = 2 << 20
	// batchMemory is for a batch as read, annotated, concatenated and marshaled.
	batchMemory = 4 * batchSize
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
	size, hasSentParts := 0, false
	sendPending := func(ctx context.Context) error { return w.sendParts(ctx, parts) }
	addPart := func(part []byte) (err error) {
		// Only a large trace exceeds this size. The cursor cannot point into it, so a failed request is retried here.
		if size >= 2*batchSize {
			err = w.retryUntilSuccess(ctx, sendPending)
			parts, size, hasSentParts = nil, 0, true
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
	// Any other batch is read again after a failure, so that it holds no memory while the backend is down.
	if hasSentParts {
		err = w.retryUntilSuccess(ctx, sendPending)
	} else {
		err = sendPending(ctx)
	}
	if err != nil {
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
		{Key: api.FingerprintKey, Value: addition.Member.Record.Fingerprint.String()},
		{Key: api.BucketKey, Value: addition.Member.Record.Bucket.String()},
		{Key: roleKey, Value: role},
		{Key: api.WindowStartKey, Value: addition.Member.Trace.Start.String()},
	})
}

// isSuspect reports whether the content of a request may be the cause of err.
func (w *worker) isSuspect(err error) bool {
	// A trace can also make a backend crash, hang or close the connection.
	isOverdue := !w.failingSince.IsZero() && time.Since(w.failingSince) > maxRetryTime
	return errors.Is(err, errRejected) || err != nil && isOverdue && !isThrottled(err) && !errors.Is(err, context.Canceled)
}

// sendParts sends parts as one request, or in halves if that is too large or the backend rejects it. A single part
// that is the cause of a rejection is counted and skipped.
func (w *worker) sendParts(ctx context.Context, parts [][]byte) error {
	if body := slices.Concat(parts...); len(parts) == 1 || len(body) <= maxRequestSize {
		// A request has the encoding of TracesData, and unknown fields are marshaled unchanged.
		request := new(exportRequest)
		request.ProtoReflect().SetUnknown(body)
		err := w.sendSpans(ctx, request)
		if !w.isSuspect(err) {
			return err
		}
		if len(parts) == 1 {
			return w.resolveRejection(ctx, request, err)
		}
	}
	if err := w.sendParts(ctx, parts[:len(parts)/2]); err != nil {
		return err
	}
	return w.sendParts(ctx, parts[len(parts)/2:])
}

func (w *worker) sendSpans(ctx context.Context, request *exportRequest) error {
	response, err := w.config.Backend.sendRequest(ctx, request)
	w.rejectedSpans.Add(float64(max(response.GetPartialSuccess().GetRejectedSpans(), 0)))
	return err
}

// resolveRejection skips request if its content is the cause of rejection. It fails if the backend rejects other
// requests too, because no trace may be skipped for an outage or a wrong configuration.
func (w *worker) resolveRejection(ctx context.Context, request *exportRequest, rejection error) error {
	// The Collector accepts an empty request without running its pipeline, so that reveals no outage.
	isAmbiguous, probe := !errors.Is(rejection, errContentRejected), new(exportRequest)
	if isAmbiguous {
		probe = newProbeRequest()
	}
	if _, err := w.config.Backend.sendRequest(ctx, probe); err != nil {
		return fmt.Errorf("send a probe request: %w", err)
	}
	if isAmbiguous {
		// An outage may have ended just before the probe.
		if rejection = w.sendSpans(ctx, request); !w.isSuspect(rejection) {
			return rejection
		}
	}
	w.rejectedTraces.Inc()
	w.config.Logger.Warn("skipping a trace in the export", "error", rejection)
	return nil
}

// newProbeRequest returns a request with one span that every working backend accepts.
func newProbeRequest() *exportRequest {
	id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rand.Uint64()|1), rand.Uint64())
	now := uint64(time.Now().UnixNano())
	span := &tracepb.Span{TraceId: id, SpanId: id[:8], Name: "export probe", StartTimeUnixNano: now, EndTimeUnixNano: now}
	service := &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: "flowdedup"}}
	return &exportRequest{ResourceSpans: []*tracepb.ResourceSpans{{
		Resource:   &resourcepb.Resource{Attributes: []*commonpb.KeyValue{{Key: "service.name", Value: service}}},
		ScopeSpans: []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{span}}},
	}}}
}
