// Package materialize stores the traces that won a claim, and their link groups, in the registry.
//
// Independent workers run on the leader of each shard (see leadShard). Those for the claims of complete flows, for
// incomplete shapes, for links and for kept traces each use a fetcher that the node's shards share. A large group or
// trace therefore never delays another representative. A worker keeps nothing that it cannot read from the shard, so
// it handles an error, or a change of leader, by starting again.
//
// The link worker maintains this invariant: every link between a member and a window that opened
// before the link cursor has been followed, or the member has a task in a queue. A task with anchor
// A may add windows that opened at or after A minus the lookback. A link whose target may still open a
// window that it means has a watch (see meaning.go).
package materialize

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/store/archivelink"
	"flowdedup/internal/store/keep"
	"flowdedup/internal/store/latemark"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/rejected"
	"flowdedup/internal/store/search"
	"flowdedup/internal/store/subsetsearch"
	"flowdedup/internal/stream"
)

const (
	restartDelay    = 500 * time.Millisecond
	minMemoryBudget = 8 << 20
	// termsBudgetDivisor selects the part of the memory budget for search.RecentTerms.
	termsBudgetDivisor = 4
)

// Index finds windows and links. assembly.Client implements it.
type Index interface {
	latemark.Index
	LookupWindows(ctx context.Context, ids []model.TraceID, starts model.TimeRange) ([][]assembly.Window, error)
	ListIncomingLinks(
		ctx context.Context, queries []assembly.LinkQuery, arrivals model.TimeRange, pageSize int,
	) ([]assembly.LinkPage, error)
	SampleLinks(ctx context.Context, arrivals model.TimeRange, limit int) ([]model.TraceID, error)
	FindNextOccurrences(
		ctx context.Context, after assembly.Occurrences, starts model.TimeRange,
	) (assembly.Occurrences, error)
	VisitLinkTargets(
		ctx context.Context, starts model.TimeRange, isSelected func(model.TraceID) bool, visit func([]model.TraceID) error,
	) error
}

// Streams reads the spans of traces. stream.Service implements it.
type Streams interface {
	FetchTraces(ctx context.Context, locations []stream.TraceLocation, maxSize int) ([]stream.FetchedTrace, error)
	FetchCompactTraces(ctx context.Context, locations []stream.TraceLocation, maxSize int) ([]stream.FetchedTrace, error)
}

// Shards reaches the shards that any node leads. registry.Client implements it.
type Shards interface {
	subsetsearch.Shards
	ListMemberships(ctx context.Context, ids ...model.TraceID) ([]registry.Membership, error)
	PutKeptCopies(ctx context.Context, writer *registry.Writer, claims []registry.Member) ([]registry.Member, error)
	ReserveBudget(ctx context.Context, reservation registry.Reservation) (grantedCount int, err error)
	GetRecords(ctx context.Context, keys []registry.RecordKey, detail registry.Detail) ([]*registry.Record, error)
}

// Config configures a Service.
type Config struct {
	Registry     *registry.Service
	Shards       Shards
	Index        Index
	Streams      Streams
	Metadata     state.View
	ArchiveLinks *archivelink.Service
	// MemoryBudget sizes the fetches and the link plans, in bytes. Larger ones read each request fewer times.
	MemoryBudget int64
	// ShapeIndexBudget bounds the bytes of the shape indexes of the shards that this node leads. The rest of them is
	// in ScratchDirectory on Disk.
	ShapeIndexBudget int64
	Disk             vfs.FS
	ScratchDirectory string
	// Rejected may be nil if no service is limited.
	Rejected *rejected.Tracker
	// ObserveTrace, unless nil, gets each stored part of a trace. fingerprint is zero except for a representative.
	// mayBePartial is true only for a marked record that has one part. getData returns about size bytes of OTLP.
	ObserveTrace func(
		fingerprint model.Fingerprint, start model.Time, size int, getData func() []byte, isFirstPart, mayBePartial bool,
	)
	// ObserveKeptBytes, unless nil, replaces ObserveTrace for a trace that only kept records need.
	ObserveKeptBytes func(size int)
	// GetKeepHeadroom, unless nil, returns the disk space in bytes that the node's replicas have left for kept traces.
	GetKeepHeadroom func() int64
	// FlushExport, unless nil, waits until the traces of the buckets of shard before expiringBefore are exported.
	FlushExport func(ctx context.Context, shard model.Shard, expiringBefore model.Time) error
	Gate        *priority.Gate
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Service runs the workers of the shards that this node leads.
type Service struct {
	config         Config
	settings       model.Settings
	fetchedBytes   prometheus.Counter
	lostTraces     prometheus.Counter
	restarts       prometheus.Counter
	newFlows       prometheus.Counter
	subsetFlows    prometheus.Counter
	traversalSizes prometheus.Histogram

	completeFetcher, incompleteFetcher, linkFetcher, keptFetcher *fetcher
	// chunkSlots bounds the chunks of large traces in memory.
	chunkSlots    *semaphore.Weighted
	ledShardCount atomic.Int32
	namingJobs    chan namingJob
	// lateCursors holds, for each shard, the last cursor for which latemark.Run has finished on this node.
	lateCursors []atomic.Int64
	searcher    *subsetsearch.Searcher
}

// New returns a Service. config.Metadata must already be valid.
func New(config Config) *Service {
	config.MemoryBudget = max(config.MemoryBudget, minMemoryBudget)
	if config.GetKeepHeadroom == nil {
		config.GetKeepHeadroom = func() int64 { return math.MaxInt64 }
	}
	factory := metric.NewFactory(config.Metrics, "flowdedup_materialize_")
	s := &Service{
		config:       config,
		chunkSlots:   semaphore.NewWeighted(maxConcurrentChunks),
		settings:     config.Metadata.GetState().Settings,
		fetchedBytes: factory.NewCounter("fetched_bytes_total", "Size of the traces fetched from the streams."),
		lostTraces: factory.NewCounter("lost_traces_total",
			"Traces that were not stored because spans were declared lost."),
		restarts: factory.NewCounter("worker_restarts_total", "Restarts of a worker after an error."),
		newFlows: factory.NewCounter("new_flows_total", "Never-seen flows that were found to be new."),
		subsetFlows: factory.NewCounter("subset_flows_total",
			"Never-seen flows that were found to be subsets of an earlier shape."),
		traversalSizes: factory.NewHistogram("traversal_entries",
			"Traces and links that a link traversal had in memory when it committed.",
			prometheus.ExponentialBuckets(1<<10, 4, 6)),
	}
	s.completeFetcher, s.incompleteFetcher = newFetcher(s, false), newFetcher(s, false)
	s.namingJobs = make(chan namingJob, s.settings.ShardCount)
	s.lateCursors = make([]atomic.Int64, s.settings.ShardCount)
	s.searcher = subsetsearch.New(config.Shards, s.settings)
	s.linkFetcher, s.keptFetcher = newFetcher(s, true), newFetcher(s, true)
	return s
}

// Run works on each shard while this node leads it. It returns nil after ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var goroutines sync.WaitGroup
	for _, f := range []*fetcher{s.completeFetcher, s.incompleteFetcher, s.linkFetcher, s.keptFetcher} {
		goroutines.Go(func() { f.runJobs(ctx) })
	}
	goroutines.Go(func() { s.searcher.Run(ctx) })
	goroutines.Go(func() { s.runNaming(ctx) })
	for id, shard := range s.config.Registry.ListShards() {
		w := &worker{
			Service: s, shard: shard, shardID: model.Shard(id), logger: s.config.Logger.With("shard", id),
			linkCommitLock: semaphore.NewWeighted(1), idleLinks: make(chan *linkWorker, 1),
		}
		goroutines.Go(func() { shard.RunWhileLeader(ctx, w.leadShard) })
	}
	goroutines.Wait()
	return nil
}

// ListProgress is registry.Service.ListProgress, with each Cursor held back until latemark.Run has reached it.
func (s *Service) ListProgress() []state.ShardProgress {
	shards := s.config.Registry.ListProgress()
	for index := range shards {
		shards[index].Cursor = min(shards[index].Cursor, model.Time(s.lateCursors[shards[index].Shard].Load()))
	}
	return shards
}

// worker is what the workers of one shard share.
type worker struct {
	*Service
	shard   *registry.Shard
	logger  *slog.Logger
	shardID model.Shard
	// recentTerms belongs to the current leadership.
	recentTerms *search.RecentTerms
	// largeJob belongs to the link worker, and is nil unless a job is running or its result is unused.
	largeJob *largeJob
	// closedBefore is the time before which the link worker treats buckets as expired, although the shard still has them.
	// It holds linkCommitLock from reading closedBefore until its commit has ended.
	closedBefore   atomic.Int64
	linkCommitLock *semaphore.Weighted
	// idleLinks has the link worker while that waits for work, and nothing else uses it.
	idleLinks chan *linkWorker
}

func (w *worker) leadShard(ctx context.Context) {
	w.ledShardCount.Add(1)
	defer w.ledShardCount.Add(-1)
	w.recentTerms = search.NewRecentTerms(func() int {
		return int(w.config.MemoryBudget / termsBudgetDivisor / int64(w.ledShardCount.Load()))
	})
	defer func() { w.recentTerms = nil }()
	var workers sync.WaitGroup
	startWorker := func(name string, run func(context.Context) error) {
		workers.Go(func() { w.restartOnError(ctx, name, run) })
	}
	startWorker("complete", func(ctx context.Context) error { return w.runClaims(ctx, registry.CompleteClaims) })
	startWorker("incomplete", func(ctx context.Context) error { return w.runClaims(ctx, registry.IncompleteClaims) })
	startWorker("large", w.runLargeClaims)
	startWorker("matches", func(ctx context.Context) error {
		return keep.RunAdmission(ctx, w.shard, w.config.Metadata, w.config.GetKeepHeadroom, w.logger)
	})
	startWorker("kept", w.runKeptClaims)
	startWorker("links", w.runLinks)
	startWorker("archive links", func(ctx context.Context) error {
		return w.config.ArchiveLinks.RunShard(ctx, w.shard, w.editGroups)
	})
	startWorker("shape index", w.runShapeIndex)
	startWorker("novelty", w.runNovelty)
	startWorker("search index", func(ctx context.Context) error {
		return search.RunIndexer(ctx, w.shard, w.config.Metadata, w.recentTerms)
	})
	startWorker("traffic names", w.runTrafficNames)
	startWorker("late marks", func(ctx context.Context) error {
		return latemark.Run(ctx, w.shard, w.config.Index, w.config.Metadata, &w.lateCursors[w.shardID])
	})
	startWorker("merges", w.shard.RunMerges)
	startWorker("retention", w.runRetention)
	workers.Wait()
	w.takeLargeJob()
}

// restartOnError calls run until it returns nil or ctx ends.
func (w *worker) restartOnError(ctx context.Context, name string, run func(context.Context) error) {
	// The delay comes first, so that the end of leadership is not logged as a failure.
	for err := run(ctx); err != nil && host.Sleep(ctx, restartDelay) == nil; err = run(ctx) {
		w.restarts.Inc()
		w.logger.Warn("restarting materializer worker", "worker", name, "error", err)
	}
}
