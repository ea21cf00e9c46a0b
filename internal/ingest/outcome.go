package ingest

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/frame"
)

// RetryDelay is the hint that a refusal carries.
const RetryDelay = time.Second

// outcome classifies how a request ended.
type outcome uint8

const (
	accepted outcome = iota
	refused
	// unconfirmed is the only failure after which the request may be saved.
	unconfirmed
	malformed
	tooLarge
	unsupported
	// wrongPath and wrongMethod are for OTLP/HTTP.
	wrongPath
	wrongMethod
	unauthenticated
	forbidden
	// incomplete means that the payload did not arrive.
	incomplete
	// abandoned means that the client stopped waiting before the append.
	abandoned
	// staleFrame means that the agent must repeat a frame with all definitions.
	staleFrame
	// postponed means that an agent must repeat a request from its spool later.
	postponed
	outcomeCount
)

// outcomeTable is constant.
var outcomeTable = [outcomeCount]struct {
	metricLabel string
	grpcCode    codes.Code
	httpStatus  int
}{
	accepted:    {"accepted", codes.OK, http.StatusOK},
	refused:     {"refused", codes.Unavailable, http.StatusServiceUnavailable},
	unconfirmed: {"unconfirmed", codes.DeadlineExceeded, http.StatusGatewayTimeout},
	malformed:   {"malformed", codes.InvalidArgument, http.StatusBadRequest},
	tooLarge:    {"too_large", codes.ResourceExhausted, http.StatusRequestEntityTooLarge},
	unsupported: {"unsupported", codes.Unimplemented, http.StatusUnsupportedMediaType},
	wrongPath:   {"wrong_path", codes.NotFound, http.StatusNotFound},
	wrongMethod: {"wrong_method", codes.Unimplemented, http.StatusMethodNotAllowed},
	// A Collector discards its whole queue on 401 or 403, although a rotation or one node's clock may be the cause.
	unauthenticated: {"unauthenticated", codes.Unavailable, http.StatusServiceUnavailable},
	forbidden:       {"forbidden", codes.Unavailable, http.StatusServiceUnavailable},
	// Most OTLP/HTTP clients do not retry after 408.
	incomplete: {"incomplete", codes.Unavailable, http.StatusServiceUnavailable},
	abandoned:  {"abandoned", codes.Unavailable, http.StatusServiceUnavailable},
	staleFrame: {"stale_frame", codes.FailedPrecondition, http.StatusConflict},
	postponed:  {"postponed", codes.Unavailable, http.StatusServiceUnavailable},
}

var errAbandoned = &requestError{abandoned, errors.New(
	"the request was not saved, because its timeout has passed or the client has closed its side of the connection")}

// requestError is a failure as the client sees it.
type requestError struct {
	outcome outcome
	cause   error
}

func (e *requestError) Error() string { return strings.ToValidUTF8(e.cause.Error(), "?") }

// IsDenial implements grpcserver.DenialError.
func (e *requestError) IsDenial() bool { return e.outcome == unauthenticated || e.outcome == forbidden }

// GRPCStatus is the method that status.Convert calls.
func (e *requestError) GRPCStatus() *status.Status {
	result := status.New(outcomeTable[e.outcome].grpcCode, e.Error())
	if result.Code() == codes.Unavailable {
		// WithDetails fails only for codes.OK.
		result, _ = result.WithDetails(&errdetails.RetryInfo{RetryDelay: durationpb.New(RetryDelay)})
	}
	if e.IsDenial() {
		result, _ = result.WithDetails(&errdetails.ErrorInfo{Domain: "flowdedup", Reason: otlp.DenialReason})
	}
	return result
}

// recordFailure classifies, counts and records the error that ends a request. An error of no other class comes from
// decoding.
func (r *Receiver) recordFailure(err error) *requestError {
	failure, isClassified := errors.AsType[*requestError](err)
	switch {
	case isClassified:
	case errors.Is(err, errMemoryBudget):
		failure = &requestError{refused, err}
		r.queue.RecordOverload()
	case errors.Is(err, otlp.ErrTooLarge), errors.Is(err, otlp.ErrContextTooLarge):
		failure = &requestError{tooLarge, err}
	case errors.Is(err, frame.ErrUnknownDictionary):
		failure = &requestError{staleFrame, err}
	case errors.Is(err, os.ErrDeadlineExceeded):
		failure = &requestError{incomplete, err}
	default:
		failure = &requestError{malformed, err}
	}
	// The other outcomes are the client's doing, and must not let one client mark all records.
	if _, isLimit := errors.AsType[limitError](failure.cause); !isLimit &&
		(failure.outcome == refused || failure.outcome == unconfirmed) {
		r.config.RecordRefusal()
	}
	r.counters.requests[failure.outcome].Add(1)
	return failure
}
