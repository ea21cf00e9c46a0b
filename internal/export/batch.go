package export

import (
	"context"
	"errors"
	"fmt"
	"slices"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/model"
	"flowdedup/internal/otlp"
)

// The resource attributes that the export adds.
const (
	fingerprintKey = "flowdedup.fingerprint"
	bucketKey      = "flowdedup.bucket"
	roleKey        = "flowdedup.role"
)

const (
	// batchSize is the size of the stored traces after which the cursor is committed.
	batchSize = 1 << 20
	// maxPartSize divides large traces, and maxRequestSize is below gRPC's default limit of 4 MiB.
	maxPartSize    = 256 << 10
	maxRequestSize = 3 << 20
)

var errBatchFull = errors.New("the batch is full")

// sendPrefix delivers the first of additions, at least one if there are any, and returns their number.
func (w *worker) sendPrefix(ctx context.Context, additions []selectedAddition) (traceCount int, err error) {
	keys := make([]model.TraceKey, len(additions))
	for index, addition := range additions {
		keys[index] = addition.Member.Trace
	}
	var parts []*tracepb.TracesData
	size := 0
	err = w.config.Client.VisitTraceData(ctx, w.id, keys, func(data []byte) error {
		annotated, err := annotateTrace(data, &additions[traceCount])
		parts, size, traceCount = append(parts, annotated...), size+len(data), traceCount+1
		if err == nil && size >= batchSize {
			return errBatchFull
		}
		return err
	})
	if err != nil && !errors.Is(err, errBatchFull) || traceCount == 0 {
		return 0, err
	}
	if err := w.sendParts(ctx, parts); err != nil {
		return 0, err
	}
	w.sentTraces.Add(float64(traceCount))
	return traceCount, nil
}

// annotateTrace splits data into parts and adds the flowdedup attributes to every resource.
func annotateTrace(data []byte, addition *selectedAddition) (parts []*tracepb.TracesData, err error) {
	role := "linked"
	if addition.isRepresentative {
		role = "representative"
	}
	attributes := []*commonpb.KeyValue{
		newAttribute(fingerprintKey, addition.Member.Record.Fingerprint.String()),
		newAttribute(bucketKey, addition.Member.Record.Bucket.String()),
		newAttribute(roleKey, role),
	}
	isReplaced := func(attribute *commonpb.KeyValue) bool {
		return slices.Contains([]string{fingerprintKey, bucketKey, roleKey}, attribute.GetKey())
	}
	encodedParts, err := otlp.SplitTrace(data, maxPartSize)
	for _, encoded := range encodedParts {
		part := new(tracepb.TracesData)
		if err := proto.Unmarshal(encoded, part); err != nil {
			return nil, fmt.Errorf("decode a stored trace: %w", err)
		}
		for _, resourceSpans := range part.GetResourceSpans() {
			if resourceSpans.GetResource() == nil {
				resourceSpans.Resource = new(resourcepb.Resource)
			}
			resource := resourceSpans.GetResource()
			resource.Attributes = append(slices.DeleteFunc(resource.Attributes, isReplaced), attributes...)
		}
		parts = append(parts, part)
	}
	return parts, err
}

// sendParts sends parts as one request, or in halves if that is too large or the backend rejects its
// content. A single rejected part is counted and skipped, since OTLP forbids sending it again.
func (s *Service) sendParts(ctx context.Context, parts []*tracepb.TracesData) error {
	request := new(exportRequest)
	for _, part := range parts {
		request.ResourceSpans = append(request.ResourceSpans, part.GetResourceSpans()...)
	}
	if len(parts) == 1 || proto.Size(request) <= maxRequestSize {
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

func newAttribute(key, value string) *commonpb.KeyValue {
	text := &commonpb.AnyValue_StringValue{StringValue: value}
	return &commonpb.KeyValue{Key: key, Value: &commonpb.AnyValue{Value: text}}
}
