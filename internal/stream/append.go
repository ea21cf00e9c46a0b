package stream

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

const (
	// maxGroupSize ends a group; a larger request forms a group of its own.
	maxGroupSize = 8 << 20
	// Requests are refused while the queue exceeds maxQueueSize. From fullQueueSize on, admission refuses them earlier.
	maxQueueSize  = 192 << 20
	fullQueueSize = 128 << 20
	// These bound Config.SummaryBudget. An epoch's runs must fit in a peer message.
	minSummaryBudget, maxSummaryBudget = 256 << 20, 896 << 20
	// appendTimeout is below the default timeout of OTLP exporters, which is 10 s.
	appendTimeout = 8 * time.Second
)

var (
	// ErrRefused means that the request was not saved.
	ErrRefused = errors.New("cannot log the request")
	// ErrQueueFull is the ErrRefused of an overload.
	ErrQueueFull = fmt.Errorf("%w: the append queue is full", ErrRefused)
	// ErrPastDeadline is the ErrRefused of a request that its client has given up.
	ErrPastDeadline = fmt.Errorf("%w: the deadline for its arrival has passed", ErrRefused)
	// ErrStaleRules means that the request was not saved and must be scanned again under GetRules.
	ErrStaleRules = errors.New("identity rules changed during the scan")

	errNoFollower    = fmt.Errorf("%w: no other node is available for the second copy", ErrRefused)
	errDiskFailed    = fmt.Errorf("%w: the disk is stalled or failing", ErrRefused)
	errQueueClosed   = fmt.Errorf("%w: %w", ErrRefused, errShutdown)
	errAppendTimeout = fmt.Errorf("request was not synced on two nodes within %v", appendTimeout)
	// errCommitted is the cause with which a committed group's outcome ends.
	errCommitted = errors.New("committed")
)

// commitGroup is the requests of one epoch that are synced together as one block.
type commitGroup struct {
	epoch model.Epoch
	rules model.EpochRules
	epochlog.BlockBuilder
	// recordsSize is the size of Block without the definitions that its first attempt adds.
	recordsSize             int
	size                    int64
	requestCount, spanCount int64
	arrivals                arrivalBounds
	// createdAt and updatedAt are the times of the first and the last request.
	createdAt, updatedAt time.Time
	// hasSuccessor is true if the next group started while this one was queued.
	hasSuccessor bool
	// outcome ends with errCommitted, with the reason for a failure, or at appendTimeout.
	outcome context.Context
	finish  context.CancelCauseFunc
}

// appendQueue assigns arrival times and collects requests into groups, in arrival order.
type appendQueue struct {
	summaryBudget int
	// nonEmpty is signalled while the queue has a group, and hasFullGroup while it has several.
	nonEmpty, hasFullGroup chan struct{}
	size                   atomic.Int64
	// oldest is the first of groups, or nil. Admission reads it without mutex.
	oldest atomic.Pointer[commitGroup]

	mutex    sync.Mutex
	groups   []*commitGroup
	isClosed bool
	// lastBlockSize and lastSummarySize predict the capacities that the next group needs.
	lastBlockSize   int
	lastSummarySize epochlog.SummarySize
	// epochRecords and epochSummarySize count the requests that arrived in epoch.
	epoch            model.Epoch
	epochRecords     int
	epochSummarySize int
}

func newAppendQueue(summaryBudget int64) *appendQueue {
	return &appendQueue{
		summaryBudget: int(state.Clamp(summaryBudget, minSummaryBudget, maxSummaryBudget)),
		nonEmpty:      make(chan struct{}, 1), hasFullGroup: make(chan struct{}, 1),
	}
}

// Commit is the outcome of a block. The requests of one block have equal Commits, so one goroutine can wait for all.
type Commit interface {
	// WaitForCommit returns nil once two nodes have synced the block. After an error other than ErrRefused, its
	// requests may have been saved.
	WaitForCommit(ctx context.Context) error
}

// emptyCommit is the Commit of a request without spans.
type emptyCommit struct{}

func (emptyCommit) WaitForCommit(context.Context) error { return nil }

// StartAppend queues a copy of a request and its summaries for the next commit, and returns that with the request's
// arrival time. It does not block. Its errors are ErrRefused and ErrStaleRules.
func (s *Service) StartAppend(payload otlp.Payload, batch *summary.Batch) (Commit, model.Time, error) {
	if batch.SpanCount == 0 {
		return emptyCommit{}, s.config.Catalog.GetTime(), nil
	}
	if err := s.checkWritable(); err != nil {
		return nil, 0, err
	}
	queued, err := s.queue.reserveRecord(s.config.Catalog, s.config.Host.Clock, payload, batch)
	if err != nil {
		return nil, 0, err
	}
	queued.Fill()
	return queued.group, queued.arrival, nil
}

// checkWritable runs for each request, and so omits the rest of GetStatus.
func (s *Service) checkWritable() error {
	switch health := s.store.GetHealth(); {
	case health.IsFailed():
		return errDiskFailed
	case s.outputs.hasUsableStream():
		return nil
	case health.WriteLatency > state.SlowDiskLatency:
		return errDiskFailed
	}
	return errNoFollower
}

// GetQueueDelay returns the time that a request waits for the start of its scan and of its commit. The queue of a
// node that cannot write delays no request, because StartAppend refuses it.
func (s *Service) GetQueueDelay() time.Duration {
	delay := s.config.Gate.GetScanDelay()
	if s.checkWritable() == nil {
		delay += s.queue.getDelay()
	}
	return delay
}

// IsQueueFull reports whether the append queue has room only for the requests that are already admitted.
func (s *Service) IsQueueFull() bool { return s.queue.getSize() > fullQueueSize }

// WaitForCommit implements Commit.
func (g *commitGroup) WaitForCommit(ctx context.Context) error {
	select {
	case <-g.outcome.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := context.Cause(g.outcome); !errors.Is(err, errCommitted) {
		return err
	}
	return nil
}

// queuedRecord is a request that is copied into its group outside appendQueue.mutex.
type queuedRecord struct {
	epochlog.Reservation
	group   *commitGroup
	arrival model.Time
}

func (q *appendQueue) reserveRecord(
	catalog state.StreamCatalog, clock host.Clock, payload otlp.Payload, batch *summary.Batch,
) (queuedRecord, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	readAt := clock.GetMonotonicTime()
	state, reading := catalog.GetState(), catalog.ReadClock()
	arrival := reading.Time
	if epoch := state.Settings.GetEpoch(arrival); epoch != q.epoch {
		q.epoch, q.epochRecords, q.epochSummarySize = epoch, 0, 0
	}
	rules := state.GetEpochRules(q.epoch)
	switch {
	case q.isClosed:
		return queuedRecord{}, errQueueClosed
	case rules.GetVersion() != batch.RulesVersion:
		return queuedRecord{}, ErrStaleRules
	case q.isFull():
		return queuedRecord{}, ErrQueueFull
	case batch.ArrivalDeadline != 0 && arrival > batch.ArrivalDeadline:
		return queuedRecord{}, ErrPastDeadline
	}
	record := epochlog.Record{Compression: payload.Compression, Payload: payload.Data}
	size := int64(len(record.Payload) + len(batch.Runs))
	group := q.getOpenGroup(state, rules, size)
	record.ArrivalOffset = int(arrival - state.Settings.GetEpochStart(q.epoch))
	reservation := group.ReserveRecord(record, batch, payload.Dictionary)
	group.recordsSize = len(group.Block)
	group.size, group.updatedAt = group.size+size, time.Now()
	group.arrivals.addArrival(reading, readAt)
	group.requestCount++
	group.spanCount += int64(batch.SpanCount)
	q.size.Add(size)
	q.epochRecords++
	q.epochSummarySize += len(batch.Runs)
	return queuedRecord{reservation, group, arrival}, nil
}

func (q *appendQueue) isFull() bool {
	return q.getSize() > maxQueueSize ||
		q.epochRecords > summary.MaxOrdinal || q.epochSummarySize > q.summaryBudget
}

// getOpenGroup returns the last group if size more bytes fit in it, otherwise a new one.
func (q *appendQueue) getOpenGroup(state *state.State, rules model.EpochRules, size int64) *commitGroup {
	if len(q.groups) > 0 {
		last := q.groups[len(q.groups)-1]
		if last.epoch == q.epoch && last.rules.GetVersion() == rules.GetVersion() && last.size+size <= maxGroupSize {
			return last
		}
		last.hasSuccessor = true
	}
	group := &commitGroup{epoch: q.epoch, rules: rules, createdAt: time.Now()}
	group.Block = newBlock(state, bufferpool.Get(min(2*q.lastBlockSize, maxGroupSize)), uint32(q.epochRecords))
	group.Summary = epochlog.NewBlockSummary(group.Block)
	group.Summary.ReserveMemory(q.lastSummarySize)
	outcome, finish := context.WithCancelCause(context.Background())
	timeout := time.AfterFunc(appendTimeout, func() { finish(errAppendTimeout) })
	group.outcome, group.finish = outcome, func(cause error) {
		timeout.Stop()
		finish(cause)
	}
	q.groups = append(q.groups, group)
	q.updateSignals()
	return group
}

func (q *appendQueue) updateSignals() {
	if len(q.groups) == 0 {
		q.oldest.Store(nil)
	} else {
		q.oldest.Store(q.groups[0])
	}
	for threshold, signal := range []chan struct{}{q.nonEmpty, q.hasFullGroup} {
		select {
		case <-signal:
		default:
		}
		if len(q.groups) > threshold {
			signal <- struct{}{}
		}
	}
}

// getDelay returns the time for which the oldest request has waited.
func (q *appendQueue) getDelay() time.Duration {
	if oldest := q.oldest.Load(); oldest != nil {
		return time.Since(oldest.createdAt)
	}
	return 0
}

// takeGroup removes the oldest group, if there is one. No queued or future request, including that
// group's, arrives before openEpoch.
func (q *appendQueue) takeGroup(view state.View) (group *commitGroup, openEpoch model.Epoch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.groups) == 0 {
		return nil, view.GetState().Settings.GetEpoch(view.GetTime())
	}
	group, q.groups[0] = q.groups[0], nil
	q.groups = q.groups[1:]
	q.size.Add(-group.size)
	q.updateSignals()
	q.lastBlockSize, q.lastSummarySize = len(group.Block), group.Summary.GetSize()
	return group, group.epoch
}

func (q *appendQueue) getSize() int64 { return q.size.Load() }

// close refuses the queued requests and all later ones.
func (q *appendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, group := range q.groups {
		group.finish(errQueueClosed)
	}
	q.groups, q.isClosed = nil, true
	q.updateSignals()
}
