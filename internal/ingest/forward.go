package ingest

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/status"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// Forwarder takes the requests of an agent, in place of an Appender.
type Forwarder interface {
	// ForwardRequest blocks until the request has an outcome, or until ctx ends at a shutdown. An error has the gRPC
	// status that a node would send. One without a status means that the request is malformed.
	ForwardRequest(ctx context.Context, request ForwardedRequest) (Acknowledgement, error)
}

// ForwardedRequest is a request that has passed the scan.
type ForwardedRequest struct {
	// Data is an uncompressed ExportTraceServiceRequest. It is valid until ForwardRequest returns.
	Data []byte
	// Service is the service.name of the first span.
	Service string
	// InvalidSpanCount is the number of spans in Data that every node rejects.
	InvalidSpanCount int
	// StartedAt is when the headers arrived, and Timeout is the client's, or zero if that is unknown.
	StartedAt time.Time
	Timeout   time.Duration
	// IsAbandoned reports whether the client has stopped waiting.
	IsAbandoned func() bool
}

// forwardingRules is constant. Only a node computes labels.
var forwardingRules = model.EpochRules{Current: new(model.IdentityRules)}

// CountInvalidSpans returns the InvalidSpanCount of a request with the Data of a ForwardedRequest, or a part of it.
func CountInvalidSpans(request []byte) (int, error) {
	var scanner otlp.Scanner
	result, err := scanner.Scan(request, forwardingRules, new(summary.Batch))
	return result.RejectedSpans, err
}

// prepareForwarding leaves a valid, uncompressed request in payload.
func (e *export) prepareForwarding(batch *summary.Batch) (err error) {
	e.scanResult, err = e.scanPayload(batch)
	if err != nil {
		return err
	}
	e.spanCount, e.payloadSize = batch.SpanCount, len(e.payload)
	if len(batch.Services) > 0 {
		e.firstService = batch.Services[0].Name
	}
	// The Forwarder's copies.
	return e.memory.reserveBytes(int64(len(e.payload)))
}

func (e *export) forwardRequest() (Acknowledgement, error) {
	if e.caller.IsAbandoned() {
		return Acknowledgement{}, errAbandoned
	}
	request := ForwardedRequest{
		Data: e.payload, Service: e.firstService, InvalidSpanCount: e.scanResult.RejectedSpans,
		StartedAt: e.startedAt, Timeout: e.ticket.Timeout, IsAbandoned: e.caller.IsAbandoned,
	}
	result, err := e.receiver.config.Forwarder.ForwardRequest(e.receiver.appendContext, request)
	if err != nil {
		return result, classifyStatus(err)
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
