package ingest

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/status"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/otlp/summary"
)

// Forwarder takes the requests of an agent, in place of an Appender.
type Forwarder interface {
	// EncodeRequest is frame.Encoder.EncodeRequest.
	EncodeRequest(request []byte, batch *summary.Batch) (frame.Result, error)
	// ForwardRequest blocks until the request has an outcome, or until ctx ends at a shutdown. An error has the gRPC
	// status that a node would send. One without a status means that the request is malformed. With an error,
	// only the AttemptCount of the result is valid.
	ForwardRequest(ctx context.Context, request ForwardedRequest) (Acknowledgement, error)
}

// ForwardedRequest is a request that has passed the scan.
type ForwardedRequest struct {
	// Data is an uncompressed ExportTraceServiceRequest, after masking. It is valid until ForwardRequest returns.
	Data []byte
	// Frame, unless nil, is another encoding of Data.
	Frame *frame.Frame
	// Service is the service.name of the first span. There are ServiceCount services with SpanCount valid spans.
	Service                 string
	ServiceCount, SpanCount int
	// InvalidSpanCount is the number of spans in Data that every node rejects.
	InvalidSpanCount int
	// StartedAt is when the headers arrived, and Timeout is the client's, or zero if that is unknown.
	StartedAt time.Time
	Timeout   time.Duration
	// IsAbandoned reports whether the client has stopped waiting.
	IsAbandoned func() bool
}

// SetContent takes the arguments and the result of Forwarder.EncodeRequest.
func (r *ForwardedRequest) SetContent(request []byte, result frame.Result, batch *summary.Batch) {
	r.Data, r.Frame, r.InvalidSpanCount = request, result.Frame, result.RejectedSpans
	if result.MaskedRequest != nil {
		r.Data = result.MaskedRequest
	}
	r.ServiceCount, r.SpanCount = len(batch.Services), batch.SpanCount
	if len(batch.Services) > 0 {
		r.Service = batch.Services[0].Name
	}
}

// encodeForForwarding takes a request that equals the payload.
func (e *export) encodeForForwarding(request []byte, batch *summary.Batch) (otlp.ScanResult, error) {
	result, err := e.receiver.config.Forwarder.EncodeRequest(request, batch)
	e.forwarded.SetContent(e.payload, result, batch)
	return result.ScanResult, err
}

// prepareForwarding sets the content of forwarded.
func (e *export) prepareForwarding(batch *summary.Batch) (err error) {
	e.scanResult, err = e.scanPayload(batch)
	if err != nil {
		return err
	}
	e.spanCount, e.payloadSize = batch.SpanCount, len(e.payload)
	if batch.SpanCount == 0 {
		e.forwarded.Data = nil
	}
	// The Forwarder's copies.
	return e.memory.reserveBytes(int64(len(e.payload)))
}

func (e *export) forwardRequest() (Acknowledgement, error) {
	if e.caller.IsAbandoned() {
		return Acknowledgement{}, errAbandoned
	}
	request := e.forwarded
	request.StartedAt, request.Timeout, request.IsAbandoned = e.startedAt, e.ticket.Timeout, e.caller.IsAbandoned
	result, err := e.receiver.config.Forwarder.ForwardRequest(e.receiver.appendContext, request)
	if err != nil {
		return Acknowledgement{AttemptCount: result.AttemptCount}, classifyStatus(err)
	}
	// No node has seen a spooled request, or the spans of a request that has no valid one.
	if result.ScanResult == (otlp.ScanResult{}) {
		result.ScanResult = e.scanResult
	}
	e.spanCount -= result.RejectedSpans - e.scanResult.RejectedSpans
	e.scanResult = result.ScanResult
	e.countAcknowledgement()
	return result, nil
}

// classifyStatus returns the failure for which a node sends the status of err, or err if there is none.
func classifyStatus(err error) error {
	failure := status.Convert(err)
	for _, candidate := range [...]outcome{refused, unconfirmed, malformed, tooLarge, unsupported} {
		if outcomeTable[candidate].grpcCode == failure.Code() {
			return &requestError{candidate, errors.New(failure.Message())}
		}
	}
	return err
}
