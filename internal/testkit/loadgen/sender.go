package loadgen

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
)

// The headers of an acknowledgement. Only an agent sends the last two.
const (
	arrivalHeader  = "flowdedup-arrival-ms"
	attemptsHeader = "flowdedup-attempts"
	spooledHeader  = "flowdedup-spooled"
)

// Outcome classifies the end of one attempt.
type Outcome uint8

const (
	// OutcomeUnknown is a timeout, a broken connection or a server error. The request may have been saved, whole.
	OutcomeUnknown Outcome = iota
	// OutcomeAcknowledged means that the request was saved.
	OutcomeAcknowledged
	// OutcomeRefused means that the server did not save the request and asked for a retry.
	OutcomeRefused
	// OutcomeNotSent means that no connection was established.
	OutcomeNotSent
	// OutcomeRejected means that the server did not save the request and that a retry cannot succeed. It ends the run.
	OutcomeRejected
)

// Response is the result of one attempt.
type Response struct {
	Outcome Outcome
	// ArrivalMs is the arrival time of an acknowledged request in Unix milliseconds, or 0 if the server sent none.
	ArrivalMs int64
	// AttemptCount is the number of an agent's attempts that may have been saved, or 0 if it sent none.
	AttemptCount int
	// IsSpooled is true if an agent has acknowledged the request from its spool.
	IsSpooled bool
	// RejectedSpans is the count in the partial_success of an acknowledgement.
	RejectedSpans int64
	// RetryDelay is the server's hint in a refusal.
	RetryDelay time.Duration
	// Err describes every outcome but OutcomeAcknowledged.
	Err error
}

// Sender makes single attempts to deliver a request. Send is called concurrently.
type Sender interface {
	// Send sends body, which is already encoded and compressed, on the connection with the given index. That
	// connection leads to Config.Endpoints[connection%len(Config.Endpoints)].
	Send(ctx context.Context, connection int, body []byte) Response
}

// SenderFunc adapts a function to Sender.
type SenderFunc func(ctx context.Context, connection int, body []byte) Response

// Send calls f.
func (f SenderFunc) Send(ctx context.Context, connection int, body []byte) Response {
	return f(ctx, connection, body)
}

// openSender returns the Sender that config selects and a function that closes its connections.
func openSender(ctx context.Context, config *Config, connectionCount int) (Sender, func(), error) {
	switch {
	case config.Sender != nil:
		return config.Sender, func() {}, nil
	case config.OpenSender != nil:
		return config.OpenSender(ctx, connectionCount)
	case config.Protocol == ProtocolGRPC:
		sender, err := newGRPCSender(config, connectionCount)
		return sender, sender.closeConnections, err
	case config.Protocol == ProtocolHTTP || config.Protocol == ProtocolJSON:
		sender := newHTTPSender(config, connectionCount)
		return sender, sender.closeConnections, nil
	default:
		return nil, nil, fmt.Errorf("protocol is %q, expected grpc, http or json", config.Protocol)
	}
}

// newAcknowledgement returns the response for a successful attempt with the given headers, and the
// ExportTraceServiceResponse body in protobuf or JSON.
func newAcknowledgement(getHeader func(name string) []string, body []byte) Response {
	response := Response{Outcome: OutcomeAcknowledged, IsSpooled: slices.Contains(getHeader(spooledHeader), "true")}
	var err error
	if values := getHeader(arrivalHeader); len(values) > 0 {
		response.ArrivalMs, err = strconv.ParseInt(values[0], 10, 64)
	}
	if err == nil && len(body) > 0 {
		message := ptraceotlp.NewExportResponse()
		if body[0] == '{' {
			err = message.UnmarshalJSON(body)
		} else {
			err = message.UnmarshalProto(body)
		}
		response.RejectedSpans = message.PartialSuccess().RejectedSpans()
	}
	if err != nil {
		return Response{Outcome: OutcomeRejected, Err: fmt.Errorf("parse the acknowledgement: %w", err)}
	}
	return addAttemptCount(response, getHeader)
}

// addAttemptCount returns response with the value of attemptsHeader.
func addAttemptCount(response Response, getHeader func(name string) []string) Response {
	if values := getHeader(attemptsHeader); len(values) > 0 {
		var err error
		if response.AttemptCount, err = strconv.Atoi(values[0]); err != nil {
			return Response{Outcome: OutcomeRejected, Err: fmt.Errorf("parse the header %s: %w", attemptsHeader, err)}
		}
	}
	return response
}
