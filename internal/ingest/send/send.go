// Package send reads OTLP trace files and sends their requests over OTLP/gRPC.
package send

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	maxConcurrentRequests = 16
	firstRetryDelay       = 100 * time.Millisecond
	maxRetryDelay         = 2 * time.Second
)

// Sender sends files to one endpoint.
type Sender struct {
	Connection grpc.ClientConnInterface
	// Timeout bounds each request, including its retries.
	Timeout time.Duration
}

// Result has the totals of a file's acknowledged requests.
type Result struct {
	RequestCount  int
	AcceptedSpans int64
	RejectedSpans int64
	// RejectionReason is the endpoint's message for one request with rejected spans, with its location.
	RejectionReason string
	// Warning is the same for a request without rejected spans. A node warns only of content that it has not saved.
	Warning string
}

// SendFile sends the requests of an OTLP file (see ReadRequests) concurrently. It stops at the first request that is
// malformed or cannot be delivered, and returns what was acknowledged even then. A file without spans is an error.
func (s *Sender) SendFile(ctx context.Context, file io.Reader) (result Result, err error) {
	var mutex sync.Mutex
	var scanner otlp.Scanner
	var batch summary.Batch
	rules := model.EpochRules{Current: new(model.IdentityRules)}
	requests, failureContext := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentRequests)
	readError := ReadRequests(file, func(request []byte, location string) error {
		scan, err := scanner.Scan(request, rules, &batch)
		if errors.Is(err, otlp.ErrNeedsNormalization) {
			if request, err = wire.Normalize(request); err == nil {
				scan, err = scanner.Scan(request, rules, &batch)
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", location, err)
		}
		spanCount := int64(batch.SpanCount + scan.RejectedSpans)
		requests.Go(func() error {
			rejection, err := s.sendRequest(ctx, request)
			if err != nil {
				return fmt.Errorf("%s: %w", location, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.addRequest(location, spanCount, rejection)
			return nil
		})
		return failureContext.Err()
	})
	if err = cmp.Or(requests.Wait(), readError); err == nil && result.AcceptedSpans+result.RejectedSpans == 0 {
		err = errors.New("no spans found: expected OTLP traces, with spans under resourceSpans and scopeSpans")
	}
	return result, err
}

func (r *Result) addRequest(location string, spanCount int64, rejection *collectorpb.ExportTracePartialSuccess) {
	r.RequestCount++
	r.AcceptedSpans += spanCount - rejection.GetRejectedSpans()
	r.RejectedSpans += rejection.GetRejectedSpans()
	message := fmt.Sprintf("%s: %q", location, rejection.GetErrorMessage())
	if rejection.GetRejectedSpans() > 0 {
		r.RejectionReason = cmp.Or(r.RejectionReason, message)
	} else if rejection.GetErrorMessage() != "" {
		r.Warning = cmp.Or(r.Warning, message)
	}
}

// sendRequest retries as the OTLP specification prescribes, except after a refusal of the credential. The result is nil
// if every span is accepted.
func (s *Sender) sendRequest(ctx context.Context, request []byte) (*collectorpb.ExportTracePartialSuccess, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	// Unknown fields are marshalled verbatim, so the endpoint gets the file's exact bytes.
	var message emptypb.Empty
	message.ProtoReflect().SetUnknown(request)
	for backoff := firstRetryDelay; ; backoff = min(2*backoff, maxRetryDelay) {
		var response collectorpb.ExportTraceServiceResponse
		err := s.Connection.Invoke(ctx, otlp.ExportMethod, &message, &response)
		if err == nil {
			return response.GetPartialSuccess(), nil
		}
		failure := status.Convert(err)
		err = fmt.Errorf("%s: %q", failure.Code(), failure.Message())
		hint, isRetryable := getRetryHint(failure)
		if !isRetryable || otlp.IsDenial(failure) {
			return nil, err
		}
		if host.Sleep(ctx, max(hint, backoff)) != nil {
			return nil, fmt.Errorf("not acknowledged within the timeout of %s: %w", s.Timeout, err)
		}
	}
}

func getRetryHint(failure *status.Status) (delay time.Duration, isRetryable bool) {
	delay, hasHint := otlp.FindRetryDelay(failure)
	switch failure.Code() {
	case codes.Canceled, codes.DeadlineExceeded, codes.Aborted, codes.OutOfRange, codes.Unavailable, codes.DataLoss:
		return delay, true
	default:
		return delay, hasHint && failure.Code() == codes.ResourceExhausted
	}
}
