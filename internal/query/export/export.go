// Package export sends the stored traces to an OTLP backend, at least once.
//
// Each shard numbers the traces that become members of its groups, and replicates a cursor into that
// sequence. The shard's leader sends what follows the cursor. The export only reads the store: a backend that is down
// delays only the removal of expired buckets, up to a timeout (expiry.go).
//
// Invariants:
//   - The cursor passes a selected trace only if the backend has taken it, if the backend keeps rejecting it while it
//     takes other stored traces (deferral.go), or if it has expired. The last two cases are counted.
//   - A leader does not send an acknowledged part again for the same membership, unless an erasure has changed it.
//   - A trace that fails alone is deferred, and holds back the cursor but not the traces after it. Those are
//     replicated as ranges, so that a new leader does not repeat them.
//   - Refused traces take a bounded share of a worker's memory and time (backlog.go), and the backend's successes
//     bound the number of failures that no delay follows (refusals.go).
package export

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/store/registry"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 8 * time.Second
)

// Store is the part of registry.Client that the export uses.
type Store interface {
	GetSummary(ctx context.Context, shard model.Shard, starts model.TimeRange) (*registry.ShardSummary, error)
	ListAdditions(ctx context.Context, shard model.Shard, from uint64) ([]registry.Addition, error)
	FindTrace(ctx context.Context, ids ...model.TraceID) ([]registry.Membership, error)
	VisitTraceData(context.Context, model.Shard, []model.TraceKey, func(stored.Trace) error) error
	RecordExportProgress(ctx context.Context, shard model.Shard, progress registry.ExportProgress) error
}

// shardReplica is the part of registry.Shard that the export uses.
type shardReplica interface {
	RunWhileLeader(ctx context.Context, lead func(context.Context))
	WaitUntil(ctx context.Context, isReady func(*registry.ShardState) bool) error
}

// Config configures a Service.
type Config struct {
	Backend  *Backend
	Registry *registry.Service
	Client   Store
	Metadata state.View
	ReadPool *readbudget.Pool
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Service exports the traces of the shards that this node leads.
type Service struct {
	config  Config
	workers []*worker
	// pendingLimit is maxPendingTraces, except in tests.
	pendingLimit int

	// acceptedCount counts the requests that the backend has accepted, and reversalCount those of them that have a part
	// which it had rejected alone.
	acceptedCount, reversalCount atomic.Uint64
	allowances                   allowances

	sentTraces, failures, rejectedSpans, rejectedTraces, expiredMemberships prometheus.Counter
}

// New returns a Service that owns config.Backend.
func New(config Config) *Service {
	factory := metric.NewFactory(config.Metrics, "flowdedup_export_")
	s := &Service{
		config:       config,
		pendingLimit: maxPendingTraces,
		allowances:   allowances{byCode: map[int]int{}},
		sentTraces:   factory.NewCounter("traces_total", "Traces delivered to the backend."),
		failures:     factory.NewCounter("failures_total", "Failed export attempts. Each is retried."),
		rejectedSpans: factory.NewCounter("rejected_spans_total",
			"Spans that the backend rejected through partial success."),
		rejectedTraces: factory.NewCounter("rejected_traces_total", "Skipped traces that the backend kept rejecting."),
		expiredMemberships: factory.NewCounter("expired_memberships_total",
			"Memberships of traces that retention removed before the export had sent them or left them to another group."),
	}
	for id, shard := range config.Registry.ListShards() {
		s.workers = append(s.workers, &worker{Service: s, id: model.Shard(id), shard: shard})
	}
	factory.AddGauge("lag_seconds",
		"Time since the oldest unexported trace was stored, over the shards that this node leads.",
		func() float64 { return s.getLag().Seconds() })
	return s
}

// GetStatus does not block. A nil Service is a disabled export.
func (s *Service) GetStatus() *state.ExportStatus {
	if s == nil {
		return &state.ExportStatus{}
	}
	status := &state.ExportStatus{IsEnabled: true, Lag: s.getLag()}
	for _, w := range s.workers {
		if skips := w.publishedSkips.Load(); skips != nil {
			status.Skips.Add(*skips)
		}
	}
	return status
}

func (s *Service) getLag() (lag time.Duration) {
	for _, w := range s.workers {
		if storedAt := model.Time(w.pendingSince.Load()); storedAt != 0 {
			lag = max(lag, s.config.Metadata.GetTime().Sub(storedAt))
		}
	}
	return lag
}

// Run exports until ctx ends, and then closes the backend.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	for _, w := range s.workers {
		workers.Go(func() { w.shard.RunWhileLeader(ctx, w.leadShard) })
	}
	workers.Wait()
	return s.config.Backend.Close()
}

// worker exports one shard.
type worker struct {
	*Service
	id    model.Shard
	shard shardReplica
	// pendingSince is the StoredAt of the first addition that is not exported, or zero if there is none.
	pendingSince atomic.Int64
	// skips holds the shard's totals. publishedSkips is a copy, or nil while this node does not lead the shard.
	skips          state.ExportSkips
	publishedSkips atomic.Pointer[state.ExportSkips]
	flush          atomic.Pointer[flushRequest]
	term
}

// term is the state of a worker that ends with its leadership.
type term struct {
	// pending holds, in ascending order, the selected additions before nextSequence that are not finished.
	// It omits those of backlog.
	pending []*pendingTrace
	backlog
	nextSequence uint64
	// hasListed is true once this leader has listed additions.
	hasListed bool
	// unsettled, unless nil, is closed when the next addition, which was stored at unsettledSince, may have settled.
	unsettled      <-chan struct{}
	unsettledSince model.Time
	sizer          requestSizer
	// failureCount counts the delays since the last success.
	failureCount int
	// batchErasureNumber is that of the latest erasure before the current batch was read.
	batchErasureNumber uint64
	// No deferred trace is retried before deferredRetryAt, and only the prompt ones before slowRetryAt.
	deferredRetryAt, slowRetryAt time.Time
	// roundAcceptedCount is Service.acceptedCount after the last round, and delayAcceptedCount at the last delay.
	roundAcceptedCount, delayAcceptedCount uint64
	lastRoundAt                            time.Time
	// isThrottled is true if the last delay was at the backend's request.
	isThrottled bool
	// repeatedCode is the code of the last request if that was a deferred trace's repeated failure, or else zero.
	repeatedCode int
	// orderIndex, orderDeadline and randomEnd are the state of selectOrder.
	orderIndex    int
	orderDeadline time.Time
	randomEnd     uint64
	// freshSequence is nextSequence at the last batch that started at the newest trace.
	freshSequence uint64
}

func (w *worker) leadShard(ctx context.Context) {
	defer w.pendingSince.Store(0)
	defer w.publishedSkips.Store(nil)
	defer func() { w.term = term{} }()
	for ctx.Err() == nil {
		if err := w.exportBatch(ctx); err == nil {
			w.failureCount, w.isThrottled = 0, false
		} else if ctx.Err() == nil {
			_ = w.waitAfterFailure(ctx, err)
		}
	}
}

// waitAfterFailure counts err and sleeps with an exponential backoff. It fails only after ctx has ended.
func (w *worker) waitAfterFailure(ctx context.Context, err error) error {
	if w.failures.Inc(); w.failureCount == 0 {
		w.config.Logger.Warn("the export failed and is retried until it succeeds", "shard", w.id, "error", err)
	}
	// The other shards are stalled too, unless the backend refuses only some traces.
	isRefusal, acceptedCount := w.allowances.isRefusal(err), w.acceptedCount.Load()
	for _, trace := range w.pending {
		if trace.standby != nil && (!isRefusal || acceptedCount == w.delayAcceptedCount) {
			trace.standby.restartTimeout()
		}
	}
	w.delayAcceptedCount, w.isThrottled = acceptedCount, getRetryAfter(err) > 0
	delay := getBackoff(minRetryDelay, maxRetryDelay, w.failureCount)
	if w.failureCount++; isRefusal {
		// The next request has another trace, which the backend may accept.
		delay = min(delay, time.Second)
	}
	return host.Sleep(ctx, max(delay/2+rand.N(delay/2), getRetryAfter(err)))
}

func getBackoff(minDelay, maxDelay time.Duration, failureCount int) time.Duration {
	return min(minDelay<<min(failureCount, 16), maxDelay)
}

// readState is safe for concurrent use.
func (w *worker) readState(ctx context.Context) (state registry.ShardState, err error) {
	err = w.shard.WaitUntil(ctx, func(current *registry.ShardState) bool {
		state = *current
		return true
	})
	return state, err
}

// exportBatch sends the deferred traces that are due and one batch, commits the progress, and waits for more work.
func (w *worker) exportBatch(ctx context.Context) error {
	state, err := w.readState(ctx)
	if err != nil {
		return err
	}
	w.skips.RaiseTo(state.ExportSkips)
	w.publishedSkips.Store(new(w.skips))
	w.evictDeferred()
	w.evictQueued(&state)
	order := w.selectOrder()
	if err := w.listBacklog(ctx, &state, order); err != nil {
		return err
	}
	if err := w.fillPending(ctx, &state); err != nil {
		return err
	}
	if err := w.resolveUnsettled(ctx); err != nil {
		return err
	}
	if err := w.resolveStandbys(ctx, state.ExpiredBefore); err != nil {
		return err
	}
	w.removeExpired(state.ExpiredBefore)
	freshCount := w.countFresh(order)
	// The rounds come first, because under a rate limit only the first request after a delay succeeds.
	if err = w.retryDeferred(ctx, freshCount > 0); err == nil {
		err = w.sendQueued(ctx, order, freshCount)
	}
	if err := errors.Join(err, w.commitProgress(ctx, &state)); err != nil {
		return err
	}
	w.waitForWork(ctx, &state)
	return nil
}

// waitForWork returns when exportBatch, which last saw state, may have something to do.
func (w *worker) waitForWork(ctx context.Context, state *registry.ShardState) {
	if len(w.listQueued()) > 0 || w.canListBacklog() {
		return
	}
	if trace, retryAt := w.findNextDeferred(); trace != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, retryAt)
		defer cancel()
	}
	needsPolling := func(trace *pendingTrace) bool { return trace.standby != nil || trace.isUnsettled }
	if len(w.evicted) > 0 || slices.ContainsFunc(w.pending, needsPolling) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, standbyPollInterval)
		defer cancel()
	}
	if w.unsettled != nil {
		_ = notify.Wait(ctx, w.unsettled)
		return
	}
	_ = w.shard.WaitUntil(ctx, func(current *registry.ShardState) bool {
		return w.canListMore(current) || len(w.pending) > 0 && current.ExpiredBefore > state.ExpiredBefore
	})
}

// commitProgress replicates the cursor, the finished ranges after it and the skips, if they differ from state.
func (w *worker) commitProgress(ctx context.Context, state *registry.ShardState) error {
	if err := w.findOldest(ctx, state); err != nil && ctx.Err() == nil {
		return err
	}
	w.removeFinished()
	progress := w.getProgress()
	if state.HasExportProgress(progress) {
		return nil
	}
	// The commit outlives the leadership, so that a planned transfer rarely causes a resend.
	commitContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, cancel) })()
	return w.config.Client.RecordExportProgress(commitContext, w.id, progress)
}

// recordSkips adds skips to the shard's totals and to the metrics.
func (w *worker) recordSkips(skips state.ExportSkips) {
	if skips == (state.ExportSkips{}) {
		return
	}
	skips.LastSkippedAt = w.config.Metadata.GetTime()
	w.skips.Add(skips)
	w.publishedSkips.Store(new(w.skips))
	w.rejectedTraces.Add(float64(skips.RejectedTraces))
	w.rejectedSpans.Add(float64(skips.RejectedSpans))
	w.expiredMemberships.Add(float64(skips.ExpiredMemberships))
}
