package agent

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/agent/spool"
	"flowdedup/internal/agent/upstream"
	"flowdedup/internal/ingest"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/otlp/summary"
)

const (
	// A client gets its answer a tenth of its timeout before its deadline, but at most maxAnswerMargin.
	maxAnswerMargin = 500 * time.Millisecond
	// spoolDelay is the time that the cluster gets before a request is spooled. It covers a failover, and the queue of
	// a default SDK covers it at 1,000 spans/s.
	spoolDelay = 1500 * time.Millisecond
	// maxRefusalLatency is less than an attempt's arrival delay with the shortest window.
	maxRefusalLatency = 400 * time.Millisecond

	// The requests that wait for a retry get a half of the memory budget. The receiver charges each with a buffer of up
	// to twice its size, a copy, and less than requestOverhead.
	retryMemoryDivisor = 2
	requestSizeFactor  = 3
	requestOverhead    = 32 << 10
)

// batches pools *summary.Batch.
var batches = sync.Pool{New: func() any { return new(summary.Batch) }}

// ForwardRequest implements ingest.Forwarder.
func (a *agent) ForwardRequest(ctx context.Context, request ingest.ForwardedRequest) (ingest.Acknowledgement, error) {
	result := upstream.Result{Outcome: upstream.Refused}
	if a.spool == nil || !a.isBlocked(request) {
		result = a.deliverRequest(ctx, request)
	}
	// The agent has a node's limits, so a request is too large only for a proxy, and the spool divides it.
	isRejected := result.Outcome == upstream.Rejected && status.Code(result.Err) != codes.ResourceExhausted
	if a.spool == nil || result.Outcome == upstream.Acknowledged || isRejected {
		return result.Acknowledgement, result.Err
	}
	return a.spoolRequest(ctx, request, result)
}

// isBlocked reports whether the cluster is known to accept none of the services of request.
func (a *agent) isBlocked(request ingest.ForwardedRequest) bool {
	isBlocked := a.spool.IsBlocked(request.Service) && !a.spool.IsStalled()
	if isBlocked && request.ServiceCount > 1 {
		otlp.VisitResources(request.Data, func(service, _ []byte) {
			isBlocked = isBlocked && a.spool.IsBlocked(string(service))
		})
	}
	return isBlocked
}

func (a *agent) deliverRequest(ctx context.Context, request ingest.ForwardedRequest) upstream.Result {
	ctx, cancel := context.WithDeadline(ctx, a.getDeliveryDeadline(request))
	defer cancel()
	size, hasMemory := requestSizeFactor*int64(len(request.Data))+requestOverhead, false
	// A request of any size can wait while no other does.
	size = min(size, a.config.RequestMemory/retryMemoryDivisor/2)
	result := a.pool.Deliver(ctx, upstream.Request{
		Payload: upstream.Payload{Data: request.Data, Frame: request.Frame}, InvalidSpanCount: request.InvalidSpanCount,
		Service: request.Service, ServiceCount: request.ServiceCount, SpanCount: request.SpanCount,
		MayRetry: func() bool {
			hasMemory = hasMemory || a.retryMemory.Acquire(request.Service, size)
			return hasMemory && !request.IsAbandoned()
		},
	})
	if hasMemory {
		a.retryMemory.Add(request.Service, -size)
	}
	return result
}

func (a *agent) getAnswerDeadline(request ingest.ForwardedRequest) time.Time {
	timeout := cmp.Or(request.Timeout, a.config.ClientTimeout)
	return request.StartedAt.Add(timeout - min(timeout/10, maxAnswerMargin))
}

func (a *agent) getDeliveryDeadline(request ingest.ForwardedRequest) time.Time {
	remaining := time.Until(a.getAnswerDeadline(request))
	if a.spool != nil && !a.spool.IsStalled() {
		remaining = min(remaining, spoolDelay, cmp.Or(request.Timeout, a.config.ClientTimeout)/2)
	}
	return time.Now().Add(remaining)
}

// encodeFrame implements upstream.Config.EncodeFrame.
func (a *agent) encodeFrame(request []byte) *frame.Frame {
	batch := batches.Get().(*summary.Batch)
	defer batches.Put(batch)
	result, err := a.EncodeRequest(request, batch)
	if err != nil || result.MaskedRequest != nil {
		return nil
	}
	return result.Frame
}

// spoolRequest follows a delivery that has failed with result. The Err of result is nil if there was none.
func (a *agent) spoolRequest(
	ctx context.Context, request ingest.ForwardedRequest, result upstream.Result,
) (ingest.Acknowledgement, error) {
	// Neither a shutdown, which ends ctx, nor a short timeout keeps a working disk from the write.
	timeout := max(time.Until(a.getAnswerDeadline(request)), spoolDelay)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	err := errors.New("the client has stopped waiting")
	if !request.IsAbandoned() {
		err = a.spool.AddRequest(ctx, request.Data, time.Since(request.StartedAt))
	}
	if err == nil {
		return ingest.Acknowledgement{IsSpooled: true, AttemptCount: result.AttemptCount + 1}, nil
	}
	code, message := codes.Unavailable, err.Error()
	if errors.Is(err, spool.ErrNotRemoved) {
		result.AttemptCount++
	}
	if result.AttemptCount > 0 {
		code = codes.DeadlineExceeded
	}
	if result.Err != nil {
		message = status.Convert(result.Err).Message() + "; " + message
	}
	return ingest.Acknowledgement{AttemptCount: result.AttemptCount}, status.Error(code, message)
}

// replayRequest implements spool.Deliverer. It makes one round of attempts, so that a refused service keeps no replay
// of another waiting.
func (a *agent) replayRequest(ctx context.Context, data []byte, replayHeader string) (spool.ReplayOutcome, error) {
	var request ingest.ForwardedRequest
	if err := a.setContent(&request, data); err != nil {
		return spool.Failed, err
	}
	start := time.Now()
	result := a.pool.Deliver(ctx, upstream.Request{
		Payload:          upstream.Payload{Data: request.Data, Frame: request.Frame, ReplayHeader: replayHeader},
		InvalidSpanCount: request.InvalidSpanCount,
	})
	// The path to the node may have failed only this request, or have been too slow for its arrival deadline.
	isCauseUnknown := result.Outcome == upstream.Unconfirmed ||
		result.Outcome == upstream.Refused && (result.RetryDelay == 0 || time.Since(start) > maxRefusalLatency)
	switch {
	case result.Outcome == upstream.Acknowledged && result.RejectedSpans <= request.InvalidSpanCount:
		return spool.Delivered, nil
	case result.Outcome == upstream.Postponed:
		return spool.Postponed, result.Err
	case result.Outcome == upstream.Rejected, isCauseUnknown && a.pool.DeliverEmptyRequest(ctx):
		return spool.Failed, result.Err
	}
	return spool.Deferred, result.Err
}

// setContent scans, masks and encodes data, an uncompressed request.
func (a *agent) setContent(request *ingest.ForwardedRequest, data []byte) error {
	batch := batches.Get().(*summary.Batch)
	defer batches.Put(batch)
	result, err := a.EncodeRequest(data, batch)
	if err == nil {
		request.SetContent(data, result, batch)
	}
	return err
}
