package upstream

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"
)

const (
	// The delay between two rounds doubles from firstRetryDelay to maxRetryDelay, unless a limit or an overload sets it.
	firstRetryDelay = 50 * time.Millisecond
	maxRetryDelay   = time.Second
	// minAttemptDuration is the least remaining time for a retry. A later one would turn a refusal into an unknown
	// outcome. An overloaded node takes longer, since it refuses only after a share of the timeout.
	minAttemptDuration         = 250 * time.Millisecond
	minOverloadAttemptDuration = 1500 * time.Millisecond
)

// Request is a request to deliver.
type Request struct {
	Payload
	// InvalidSpanCount is the number of spans in Data that every node rejects.
	InvalidSpanCount int
	// Service is the name of the first of ServiceCount services, which have SpanCount valid spans.
	Service                 string
	ServiceCount, SpanCount int
	// MayRetry, unless nil, is called before and after each wait, and ends the delivery with false. Without it there is
	// only one round.
	MayRetry func() bool
}

// delivery is the state of one call of Deliver. It consists of rounds.
type delivery struct {
	Request
	pool *Pool
	// savedCount counts the finished attempts that were or may have been saved.
	savedCount int
	// result is the most decisive result of the current round.
	result Result
	// hasSpareCapacity describes the node of result.
	hasSpareCapacity bool
}

// Deliver sends request until it is acknowledged or rejected, or until shortly before ctx ends. The result's
// AttemptCount is the number of attempts that were or may have been saved. If there is one, a failure is Unconfirmed.
// Err has the status that a node sends for the result's Outcome.
func (p *Pool) Deliver(ctx context.Context, request Request) Result {
	d := &delivery{Request: request, pool: p}
	defer func() { p.copyCount.Add(int64(max(d.savedCount-1, 0))) }()
	if !request.isMergeable() {
		return d.runRounds(ctx, 0)
	}
	process := otlp.HashFirstResource(request.Data)
	defer p.merger.recordAnswer(process)
	if !d.runMergedRound(ctx, process) {
		return d.runRounds(ctx, 0)
	} else if d.result.Outcome == Acknowledged || !d.waitForRetry(ctx, 0) {
		return d.getFinalResult()
	}
	return d.runRounds(ctx, 1)
}

// runRounds follows roundCount rounds.
func (d *delivery) runRounds(ctx context.Context, roundCount int) Result {
	p := d.pool
	if roundCount == 0 {
		p.addRepeatBudget(repeatShare)
	}
	for d.waitForBackoff(ctx) {
		first, changed, err := p.acquireConnection()
		if err != nil {
			if roundCount == 0 || d.result.Outcome != Unconfirmed {
				d.result = Result{Outcome: Refused, Err: err}
			}
			if !d.mayRetry() || notify.Wait(ctx, changed) != nil || !d.mayRetry() {
				return d.getFinalResult()
			}
			continue
		}
		d.runRound(ctx, first)
		p.recordRound(d.result, d.hasSpareCapacity)
		if d.result.Outcome == Acknowledged || d.result.Outcome == Rejected || !d.waitForRetry(ctx, roundCount) {
			return d.getFinalResult()
		}
		roundCount++
	}
	return d.getFinalResult()
}

func (d *delivery) mayRetry() bool { return d.MayRetry != nil && d.MayRetry() }

// getRetryDelay returns the longest delay after result, which has followed roundCount other rounds.
func getRetryDelay(result Result, hasSpareCapacity bool, roundCount int) time.Duration {
	delay := getBackoff(firstRetryDelay, roundCount, maxRetryDelay)
	if result.Outcome == Limited || !hasSpareCapacity {
		return max(delay, result.RetryDelay*4/3)
	}
	return delay
}

// getRemainingRetryTime returns the time within which a retry must start.
func (d *delivery) getRemainingRetryTime(ctx context.Context) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	switch {
	case !hasDeadline:
		return math.MaxInt64
	case d.hasSpareCapacity:
		return time.Until(deadline) - minAttemptDuration
	}
	return time.Until(deadline) - minOverloadAttemptDuration
}

// waitForRetry reports whether another round follows. It shortens the last delay to fit the deadline.
func (d *delivery) waitForRetry(ctx context.Context, roundCount int) bool {
	remaining := d.getRemainingRetryTime(ctx)
	delay := min(addJitter(getRetryDelay(d.result, d.hasSpareCapacity, roundCount)), remaining)
	return remaining >= firstRetryDelay && d.mayRetry() && host.Sleep(ctx, delay) == nil && d.mayRetry()
}

// isComplete reports whether result has saved every valid span.
func (d *delivery) isComplete(result Result) bool {
	return result.Outcome == Acknowledged && result.RejectedSpans <= d.InvalidSpanCount
}

func (d *delivery) addResult(last *attempt, isFirstOfRound bool) {
	if last.result.Outcome == Acknowledged || last.result.Outcome == Unconfirmed {
		d.savedCount += max(last.result.AttemptCount, 1)
	}
	if last.result.Outcome == Limited || last.result.RejectedSpans > d.InvalidSpanCount {
		d.pool.merger.recordLimit()
	}
	isFinal := d.result.Outcome == Acknowledged || d.result.Outcome == Rejected
	if isFirstOfRound || !isFinal || d.isComplete(last.result) && !d.isComplete(d.result) {
		d.result = last.result
		d.hasSpareCapacity = last.connection.checkSpareCapacity()
	}
}

func (d *delivery) getFinalResult() Result {
	result := d.result
	ownCount := max(result.AttemptCount, 1)
	result.AttemptCount = d.savedCount
	cause := status.Convert(result.Err).Message()
	switch {
	case d.isComplete(result), result.Outcome == Acknowledged && d.savedCount == ownCount:
		return result
	case result.Outcome == Acknowledged:
		// The spans that this attempt rejected may be saved by another one.
		cause = "one of several attempts was rejected in part: " + result.RejectionReason
	case d.savedCount == 0 && result.Outcome == Rejected:
		return result
	case d.savedCount == 0:
		result.Err = status.Error(codes.Unavailable, cause)
		return result
	}
	result = Result{Outcome: Unconfirmed}
	result.AttemptCount = d.savedCount
	result.Err = status.Error(codes.DeadlineExceeded, "the request may or may not be saved: "+cause)
	return result
}
