package export

import (
	"cmp"
	"context"
	"errors"
	"time"

	"flowdedup/internal/cluster/state"
)

// No status code proves that the content of a request caused its rejection: a gateway passes on the 400 of a
// misconfigured backend, and one replica behind a balancer can fail alone. So a part that fails alone is retried in
// rounds. A round counts only if the backend has accepted other stored traces since the previous one, and then rejects
// the part in every attempt. All counts on the node start again when the backend accepts a part that it had rejected.
const (
	// attemptsPerRound defeats a balancer that alternates between replicas.
	attemptsPerRound = 3
	minRoundDelay    = time.Second
	maxRoundDelay    = 64 * time.Second
	// A part is skipped after requiredContentRounds (1 minute) of errContentRejected, or else after requiredRounds
	// (10 minutes), because an internal error for some traces is also the symptom of a partial outage.
	requiredContentRounds = 6
	requiredRounds        = 15
	// A trace whose failure is no rejection is retried when it is due for promptRounds that follow a success on the node.
	promptRounds = 2
	// deferredPause separates the shard's other failed rounds.
	deferredPause = 2 * time.Second
	// maxRoundsTime bounds the rounds between two batches, and so the delay of the queued traces.
	maxRoundsTime = time.Second
)

// deferral is the retry state of a part that has failed alone.
type deferral struct {
	retryAt time.Time
	// acceptedCount and reversalCount are those of the Service after the last round.
	acceptedCount, reversalCount uint64
	// failedRounds counts the failures, of any kind, between which the backend has accepted other traces.
	// rejectedRounds counts the rejections among them since the last reversal.
	failedRounds, rejectedRounds int
	wasRejected                  bool
	readFailureCount             int
	// code and isRejected describe the last failure.
	code       int
	isRejected bool
}

func (d *deferral) recordFailure(failure error) {
	d.code, d.isRejected = getFailureCode(failure), errors.Is(failure, errRejected)
	d.wasRejected = d.wasRejected || d.isRejected
}

// isPrompt reports whether the next round can bring a skip, or is likely to succeed.
func (d *deferral) isPrompt(acceptedCount uint64) bool {
	return acceptedCount != d.acceptedCount && (d.isRejected || d.failedRounds < promptRounds)
}

func (w *worker) deferTrace(trace *pendingTrace, failure error) {
	trace.deferral = &deferral{
		retryAt:       time.Now().Add(max(minRoundDelay, getRetryAfter(failure))),
		acceptedCount: w.acceptedCount.Load(), reversalCount: w.reversalCount.Load(),
	}
	trace.deferral.recordFailure(failure)
	// The rounds of a skipped part count for the later parts, so that each needs only one more.
	if last := trace.lastSkip; last != nil {
		trace.deferral.rejectedRounds, trace.deferral.reversalCount = last.rejectedRounds, last.reversalCount
	}
}

// deferUnreadable schedules the next read of trace. A read failure never causes a skip.
func (w *worker) deferUnreadable(trace *pendingTrace, failure error) {
	if w.failures.Inc(); trace.deferral == nil {
		w.deferTrace(trace, failure)
		w.config.Logger.Warn("cannot read a trace for the export, which retries it and continues with the others",
			"trace_id", trace.Member.Trace.ID, "error", failure)
	}
	trace.deferral.retryAt = time.Now().Add(getBackoff(minRoundDelay, maxRoundDelay, trace.deferral.readFailureCount))
	trace.deferral.readFailureCount++
}

// getPriority orders the rounds that are due: first those that may deliver a trace, and then those nearest to a skip.
// The others take turns.
func (d *deferral) getPriority(acceptedCount uint64) int {
	switch {
	case !d.isPrompt(acceptedCount):
		return 0
	case d.isRejected:
		return 1 + d.rejectedRounds
	}
	return requiredRounds + 1
}

// findNextDeferred returns the deferred trace to retry next, or nil, and the time of that retry.
func (w *worker) findNextDeferred() (next *pendingTrace, retryAt time.Time) {
	acceptedCount, now := w.acceptedCount.Load(), time.Now()
	for _, trace := range w.pending {
		state := trace.deferral
		if state == nil {
			continue
		}
		dueAt := state.retryAt
		if dueAt.Before(w.slowRetryAt) && !state.isPrompt(acceptedCount) {
			dueAt = w.slowRetryAt
		}
		if dueAt.Before(now) {
			dueAt = now
		}
		if next == nil || cmp.Or(dueAt.Compare(retryAt), cmp.Compare(next.deferral.getPriority(acceptedCount),
			state.getPriority(acceptedCount)), state.retryAt.Compare(next.deferral.retryAt)) < 0 {
			next, retryAt = trace, dueAt
		}
	}
	if retryAt.Before(w.deferredRetryAt) {
		retryAt = w.deferredRetryAt
	}
	return next, retryAt
}

// retryDeferred runs the rounds that are due. It returns the errors of the store, and not those of the backend.
func (w *worker) retryDeferred(ctx context.Context, precedesFreshTrace bool) error {
	// While the backend takes nothing, or asks for delays, the batches suffice as probes.
	if w.failureCount > 0 && (w.isThrottled || w.acceptedCount.Load() == w.roundAcceptedCount) {
		return nil
	}
	startedAt := time.Now()
	for {
		trace, retryAt := w.findNextDeferred()
		if trace == nil || time.Now().Before(retryAt) || time.Since(startedAt) >= maxRoundsTime {
			return nil
		}
		// A round shows that its code is a refusal only if the next request succeeds, which a refused backlog prevents.
		if w.failureCount > 0 && !precedesFreshTrace && time.Since(w.lastRoundAt) < maxRetryDelay &&
			!trace.deferral.isRejected && w.allowances.getCodeAllowance(trace.deferral.code) < refusalAllowance {
			return nil
		}
		err := w.readBatch(ctx, []*pendingTrace{trace}, func(parts []tracePart) error {
			w.runRound(ctx, parts[0])
			return errStopReading
		})
		if w.roundAcceptedCount, w.lastRoundAt = w.acceptedCount.Load(), time.Now(); err != nil {
			return err
		}
	}
}

// runRound retries part. Once it is delivered or skipped, the remaining parts of its trace are queued again.
func (w *worker) runRound(ctx context.Context, part tracePart) {
	trace, state := part.trace, part.trace.deferral
	acceptedCount := w.acceptedCount.Load()
	hasAcceptedOthers, isPrompt := acceptedCount != state.acceptedCount, state.isPrompt(acceptedCount)
	var err error
	for range attemptsPerRound {
		if err = w.sendRequest(ctx, []tracePart{part}); err == nil {
			if trace.deferral = nil; state.wasRejected {
				w.reversalCount.Add(1)
			}
			w.allowances.clearAllowance(state.code)
			w.sizer.recordSuccess(len(part.data))
			return
		}
		w.failures.Inc()
		if state.recordFailure(err); !state.isRejected || !hasAcceptedOthers {
			break
		}
	}
	if reversalCount := w.reversalCount.Load(); reversalCount != state.reversalCount {
		state.reversalCount, state.rejectedRounds = reversalCount, 0
	}
	if hasAcceptedOthers {
		w.repeatedCode = state.code
		if state.failedRounds++; state.failedRounds == 1 && trace.lastSkip == nil {
			w.config.Logger.Warn("the backend takes other traces but not this one, which is retried",
				"trace_id", trace.Member.Trace.ID, "error", err)
		}
	}
	if hasAcceptedOthers && state.isRejected {
		state.rejectedRounds++
		if state.rejectedRounds >= requiredRounds ||
			state.rejectedRounds >= requiredContentRounds && errors.Is(err, errContentRejected) {
			w.skipPart(part, err)
		}
	}
	pauseEnd := time.Now().Add(max(deferredPause, getRetryAfter(err)))
	if getRetryAfter(err) > 0 || isPrompt && !w.allowances.isRefusal(err) {
		w.deferredRetryAt = pauseEnd
	} else if !isPrompt {
		w.slowRetryAt = pauseEnd
	}
	state.acceptedCount = w.acceptedCount.Load()
	state.retryAt = time.Now().Add(getBackoff(minRoundDelay, maxRoundDelay, state.failedRounds))
}

// skipPart passes part, which is the next one of its trace.
func (w *worker) skipPart(part tracePart, rejection error) {
	trace := part.trace
	if trace.lastSkip == nil {
		w.recordSkips(state.ExportSkips{RejectedTraces: 1})
		w.config.Logger.Warn("skipping a trace in the export",
			"trace_id", trace.Member.Trace.ID, "bucket", trace.Member.Record.Bucket, "error", rejection)
	}
	part.passPart()
	trace.lastSkip, trace.deferral = trace.deferral, nil
}
