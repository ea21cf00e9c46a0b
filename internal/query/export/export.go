// Package export sends the stored traces to an OTLP backend, at least once.
//
// Each shard numbers the traces that become members of its groups, and replicates a cursor into that
// sequence. The shard's leader sends what follows the cursor and advances it after the backend has
// acknowledged, so a trace is sent again only after a failed request or a change of leader. The export
// only reads the store: a backend that is down delays nothing else.
package export

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/store/registry"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 8 * time.Second
	// After maxRetryTime, the content of a request is suspected of causing even a failure that OTLP retries.
	maxRetryTime = 5 * time.Minute
)

// Config configures a Service.
type Config struct {
	Backend  *Backend
	Registry *registry.Service
	Client   *registry.Client
	Metadata metadata.View
	ReadPool *readbudget.Pool
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Service exports the traces of the shards that this node leads.
type Service struct {
	config  Config
	workers []*worker

	sentTraces, failures, rejectedSpans, rejectedTraces, expiredTraces prometheus.Counter
}

// New returns a Service that owns config.Backend.
func New(config Config) *Service {
	factory := metric.NewFactory(config.Metrics, "flowdedup_export_")
	s := &Service{
		config:     config,
		sentTraces: factory.NewCounter("traces_total", "Traces delivered to the backend."),
		failures:   factory.NewCounter("failures_total", "Failed export attempts. Each is retried."),
		rejectedSpans: factory.NewCounter("rejected_spans_total",
			"Spans that the backend rejected through partial success."),
		rejectedTraces: factory.NewCounter("rejected_traces_total", "Traces or parts that the backend rejected permanently."),
		expiredTraces: factory.NewCounter("expired_traces_total",
			"Traces that retention removed before they were exported."),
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
func (s *Service) GetStatus() *metadata.ExportStatus {
	if s == nil {
		return &metadata.ExportStatus{}
	}
	return &metadata.ExportStatus{IsEnabled: true, Lag: s.getLag()}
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
	shard *registry.Shard
	// cursor is the first addition that this process does not know to be exported.
	cursor uint64
	// pendingSince is the StoredAt of that addition, or zero if there is none.
	pendingSince atomic.Int64
	// failingSince is the time of the first failure after the last success, or zero.
	failingSince time.Time
}

func (w *worker) leadShard(ctx context.Context) {
	defer w.pendingSince.Store(0)
	for ctx.Err() == nil {
		_ = w.retryUntilSuccess(ctx, w.exportPage)
	}
}

// retryUntilSuccess repeats attempt with a backoff. It fails only after ctx has ended.
func (w *worker) retryUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt(ctx)
		if err == nil || ctx.Err() != nil {
			w.failingSince = time.Time{}
		} else if w.failingSince.IsZero() {
			w.failingSince = time.Now()
		}
		if err == nil || host.Sleep(ctx, max(delay/2+rand.N(delay/2), getRetryAfter(err))) != nil {
			return err
		}
		if w.failures.Inc(); delay == minRetryDelay {
			w.config.Logger.Warn("the export failed and is retried until it succeeds", "shard", w.id, "error", err)
		}
	}
}

// exportPage waits for additions after the cursor and exports at least the first.
func (w *worker) exportPage(ctx context.Context) error {
	var end uint64
	err := w.shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
		w.cursor, end = state.ExportCursor, state.NextSequence
		return w.cursor < end
	})
	if err != nil {
		return err
	}
	additions, err := w.config.Client.ListAdditions(ctx, w.id, w.cursor)
	if err != nil {
		return err
	}
	if len(additions) == 0 {
		return w.advanceCursor(ctx, end, 0)
	}
	w.pendingSince.Store(int64(additions[0].StoredAt))
	if additions, err = w.waitUntilSettled(ctx, additions); err != nil {
		return err
	}
	account := w.config.ReadPool.OpenAccount()
	defer account.Close()
	if err := account.Reserve(ctx, batchMemory); err != nil {
		return err
	}
	ctx = readbudget.WithAccount(ctx, account)
	selected, err := w.selectAdditions(ctx, additions)
	if err != nil {
		return err
	}
	sentCount, err := w.sendPrefix(ctx, selected)
	if err != nil {
		return err
	}
	for sentCount < len(selected) && additions[len(additions)-1].Sequence >= selected[sentCount].Sequence {
		additions = additions[:len(additions)-1]
	}
	return w.advanceCursor(ctx, additions[len(additions)-1].Sequence+1, len(additions))
}

// advanceCursor commits cursor. Of the additions that it passes, all but retainedCount have expired.
func (w *worker) advanceCursor(ctx context.Context, cursor uint64, retainedCount int) error {
	// The commit outlives the leadership, so that a planned transfer rarely causes a resend.
	commitContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, cancel) })()
	if err := w.config.Client.AdvanceExportCursor(commitContext, w.id, cursor); err != nil {
		return err
	}
	w.expiredTraces.Add(float64(cursor - w.cursor - uint64(retainedCount)))
	w.pendingSince.Store(0)
	return w.shard.WaitUntil(ctx, func(state *registry.ShardState) bool { return state.ExportCursor >= cursor })
}
