package export

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// roleKey is a resource attribute that the export adds, like api.FingerprintKey.
const roleKey = "flowdedup.role"

const (
	// batchSize is the size of the stored traces after which the cursor is committed. It equals the
	// registry's page size, so that no trace is read twice.
	batchSize = 2 << 20
	// batchMemory is for a batch as read, divided, annotated and concatenated.
	batchMemory = 4 * batchSize
	// maxPartSize divides large traces. A part is the smallest request.
	maxPartSize = 64 << 10
	// A batch of up to smallBatchSize is sent without a reservation, so that no other shard waits for its response.
	smallBatchSize = 2 * maxPartSize
	// The parts of a request that fails after slowFailureThreshold are repeated in small batches.
	slowFailureThreshold = 5 * time.Second
	// maxFailureTime bounds the time of a batch's failed requests.
	maxFailureTime = 500 * time.Millisecond
)

// errStopReading ends a read early, and is no failure.
var errStopReading = errors.New("no more parts are needed")

// errPartsChanged means that a trace is no longer divided as it was when its first parts were sent.
var errPartsChanged = errors.New("an erasure has changed the parts of the trace")

// tracePart is a TracesData with consecutive spans of trace.
type tracePart struct {
	trace *pendingTrace
	index int
	data  []byte
	// hash is that of data without the annotations.
	hash uint64
}

// passPart records that p, which is the next part of its trace, is delivered or skipped.
func (p *tracePart) passPart() { p.trace.nextPart, p.trace.lastPartHash = p.trace.nextPart+1, p.hash }

func (w *worker) getErasureNumber() uint64 {
	return w.config.Metadata.GetState().Erasures.GetRevision()
}

// readBatch passes the unfinished parts of a prefix of traces to send. Only a large trace takes several calls. A trace
// that cannot be read is deferred.
func (w *worker) readBatch(ctx context.Context, traces []*pendingTrace, send func([]tracePart) error) error {
	account := w.config.ReadPool.OpenAccount()
	defer account.Close()
	if err := account.Reserve(ctx, batchMemory); err != nil {
		return err
	}
	ctx = readbudget.WithAccount(ctx, account)
	keys := make([]model.TraceKey, len(traces))
	for index, trace := range traces {
		keys[index] = trace.Member.Trace
	}
	w.batchErasureNumber = w.getErasureNumber()
	var parts []tracePart
	settings := w.config.Metadata.GetState().Settings
	size, isSmall, isComplete := 0, traces[0].isLikelyToHang(), false
	err := w.config.Client.VisitTraceData(ctx, w.id, keys, func(stored stored.Trace) error {
		trace := traces[0]
		traces = traces[1:]
		var sendError error
		partCount, err := visitUnsentParts(stored, trace, func(part tracePart) error {
			if isComplete = isSmall && size > 0 && size+len(part.data) > smallBatchSize; isComplete {
				return errStopReading
			}
			if size >= 2*batchSize {
				if sendError = send(parts); sendError != nil {
					return sendError
				}
				parts, size = nil, 0
			}
			size += len(part.data)
			part.data = annotatePart(part.data, &trace.Addition, settings)
			parts = append(parts, part)
			return nil
		})
		if errors.Is(err, errPartsChanged) {
			trace.nextPart, trace.partCount, trace.slowPartEnd = 0, 0, 0
			return errStopReading
		}
		if err != nil && sendError == nil && !isComplete && ctx.Err() == nil {
			w.deferUnreadable(trace, err)
			return errStopReading // The next batch reads the unsent parts again.
		}
		if err != nil {
			return err
		}
		if trace.partCount = partCount; size < batchSize && stored.ReadAt == nil && len(traces) > 0 {
			return nil
		}
		isComplete = true
		return errStopReading
	})
	if isComplete {
		if size <= smallBatchSize {
			account.Close()
		}
		err = send(parts)
	}
	if errors.Is(err, errStopReading) {
		return nil
	}
	return err
}

// visitUnsentParts passes the parts of content from trace.nextPart on to visit, and returns the number of all parts.
func visitUnsentParts(content stored.Trace, trace *pendingTrace, visit func(tracePart) error) (count int, err error) {
	passedCount := trace.nextPart
	err = visitRequestParts(content, func(data []byte) error {
		part := tracePart{trace, count, data, xxh3.Hash(data)}
		switch count++; {
		case count > passedCount:
			return visit(part)
		case count == passedCount && part.hash != trace.lastPartHash:
			return errPartsChanged
		}
		return nil
	})
	if err == nil && passedCount > 0 && count <= passedCount {
		err = errPartsChanged
	}
	return count, err
}

// visitRequestParts divides trace into parts that fit in a request, also if they repeat a large resource. The last
// part is sent after it returns, so a large reservation lasts until the batch's account is closed.
func visitRequestParts(trace stored.Trace, visit func([]byte) error) error {
	const maxAnnotationSize = 1 << 10
	if resizeReservation := trace.ResizeReservation; resizeReservation != nil {
		trace.ResizeReservation = func(oldSize, newSize int) error {
			if newSize == 0 && oldSize > 2*batchMemory {
				return nil
			}
			return resizeReservation(oldSize, newSize)
		}
	}
	return trace.VisitParts(maxPartSize, func(part []byte) error {
		return stored.DividePart(part, maxRequestSize-maxAnnotationSize, visit)
	})
}

// annotatePart adds the flowdedup attributes to every resource of part.
func annotatePart(part []byte, addition *registry.Addition, settings model.Settings) []byte {
	role := "linked"
	if addition.IsRepresentative {
		role = "representative"
	} else if addition.IsKept {
		role = "kept"
	}
	return stored.SetResourceAttributes(part, append(query.ListRecordTags(addition.Member.Record, settings),
		otlp.Tag{Key: roleKey, Value: role}, otlp.Tag{Key: api.WindowStartKey, Value: addition.Member.Trace.Start.String()}))
}

// sendQueued sends a batch of the traces that are not deferred. Fresh traces, if freshCount is positive, share no
// request with older ones, which may all be refused.
func (w *worker) sendQueued(ctx context.Context, order batchOrder, freshCount int) error {
	traces := w.listBatch(order)
	if freshCount > 0 {
		traces = traces[:min(freshCount, len(traces))]
	}
	if len(traces) == 0 {
		w.endOrder(order)
		return nil
	}
	return w.readBatch(ctx, traces, func(parts []tracePart) error {
		err := w.sendParts(ctx, parts)
		if err != nil {
			w.endOrder(order)
		}
		return err
	})
}

// sendParts sends parts in requests of the size that the backend takes, and defers each trace that fails alone. It
// returns a failure that needs a delay, so that the batch holds no memory while the backend is down or hangs.
func (w *worker) sendParts(ctx context.Context, parts []tracePart) error {
	lastTrace := parts[len(parts)-1].trace
	var failureTime time.Duration
	for len(parts) > 0 {
		if w.getErasureNumber() != w.batchErasureNumber {
			return errStopReading // The next batch reads the parts without the erased content.
		}
		trace := parts[0].trace
		if trace.deferral != nil {
			parts = parts[1:]
			continue
		}
		count, size := w.sizer.selectPrefix(parts)
		sentAt := time.Now()
		err := w.sendRequest(ctx, parts[:count])
		if err == nil {
			w.sizer.recordSuccess(size)
			parts, w.failureCount = parts[count:], 0
			continue
		}
		if ctx.Err() != nil {
			return err
		}
		duration := time.Since(sentAt)
		isSlow, isRefusal := duration >= slowFailureThreshold, w.allowances.isRefusal(err)
		isUndelayed := (isRefusal || !isSlow) &&
			w.sizer.recordRefusal(size, w.allowances.getAllowance(err), w.acceptedCount.Load())
		if (isUndelayed || w.sizer.recordFailure(size, isRefusal)) && count == 1 {
			w.deferTrace(trace, err)
		}
		if isSlow {
			for _, part := range parts[:count] {
				part.trace.slowPartEnd = max(part.trace.slowPartEnd, part.index+1)
			}
		}
		if isSlow || !isUndelayed {
			return err
		}
		w.failures.Inc()
		if failureTime += duration; failureTime >= maxFailureTime {
			return errStopReading
		}
	}
	if lastTrace.deferral != nil {
		return errStopReading
	}
	return nil
}

// sendRequest makes one attempt, and records the parts as delivered if it succeeds.
func (w *worker) sendRequest(ctx context.Context, parts []tracePart) error {
	bodies := make([][]byte, len(parts))
	for index, part := range parts {
		bodies[index] = part.data
	}
	// A request has the encoding of TracesData. A large part is sent alone, and is not copied.
	request := bodies[0]
	if len(bodies) > 1 {
		request = slices.Concat(bodies...)
	}
	response, err := w.config.Backend.sendRequest(ctx, request)
	repeatedCode := w.repeatedCode
	if w.repeatedCode = 0; err != nil {
		return err
	}
	if repeatedCode != 0 {
		w.allowances.doubleAllowance(repeatedCode)
	}
	w.acceptedCount.Add(1)
	w.recordSkips(state.ExportSkips{RejectedSpans: uint64(max(response.GetPartialSuccess().GetRejectedSpans(), 0))})
	for _, part := range parts {
		part.passPart()
	}
	return nil
}
