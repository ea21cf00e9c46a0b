// Package stream implements the two-copy logs that hold acknowledged requests.
//
// A stream has one writer and one follower, both bound to a process. A block is committed once both
// have synced it, and both clocks agree on its arrival times.
//
// The package keeps one invariant: every acknowledged request, and every epoch that a reader has been
// given, is in the stream's final content.
//
//   - The writer publishes an epoch only when every block that it sent for the epoch is committed.
//   - A holder stops its replica before it proposes a seal. A stopped replica commits, acknowledges
//     and publishes nothing, so the extents of either holder cover everything committed.
//   - A restarted holder has no replica. It seals only together with the other restarted holder.
//   - A sealed stream is read and repaired against the extents in the metadata, never against what
//     a disk happens to hold.
package stream

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/stream/epochlog"
)

// The running extractions and the cached directories may each take this part of Config.TemplateBudget in addition.
const (
	readBudgetDivisor = 8
	maxReadBudget     = 64 << 20
)

// Config holds the dependencies of a Service.
type Config struct {
	Host      host.Host
	Directory string
	Process   model.Process
	// Catalog must have a state by the time New is called.
	Catalog   state.StreamCatalog
	Transport *transport.Transport
	// ReadBatcher reads the clients' connections. The committer sets its interval.
	ReadBatcher *host.ReadBatcher
	// MaxCommitDelay bounds the time for which requests accumulate between commits. The default is 50 ms.
	MaxCommitDelay time.Duration
	// TemplateBudget is the memory, in bytes, that the dictionary and the cache of definitions share equally. Zero leaves
	// each at its own maximum.
	TemplateBudget int64
	// ExtractionBudget is the memory, in bytes, for reading large requests. One at a time may exceed it. Zero is no limit.
	ExtractionBudget int64
	// SummaryBudget is the size of one epoch's summaries above which its further requests are refused.
	SummaryBudget int64
	// CheckCopySpace, if set, returns an error unless other nodes' records may increase Status.StoredBytes to
	// storedBytes. isUrgent is true for a new block, and for a file whose read has failed. It must not block.
	CheckCopySpace func(storedBytes int64, isUrgent bool) error
	// HasOpenPorts, if set, reports whether requests can still be appended. A node that is being removed keeps its
	// streams until then.
	HasOpenPorts func() bool
	// RecordRelease, if set, is called before a released log leaves store.
	RecordRelease func(store *epochlog.Store, file epochlog.File) error
	Gate          *priority.Gate
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
}

// Status is a node's ability to log requests.
type Status struct {
	// WriteLatency is the recent average duration of a synced write.
	WriteLatency time.Duration
	// ReadLatency is the same for a read.
	ReadLatency time.Duration
	// IsWritable is true if the disk works and the node has a stream with a follower.
	IsWritable bool
	// HasStandby is true if the node stays writable when one follower fails.
	HasStandby   bool
	IsDiskFailed bool
	StoredBytes  int64
	// CopiedFileCount counts the files that this process has fetched from other holders.
	CopiedFileCount int64
	// Ends is state.NodeStatus.StreamEnds.
	Ends map[model.StreamID]state.Extent
	// DamagedEpochCount counts the epochs whose files have failed a read and are not restored yet.
	DamagedEpochCount int
}

// Service writes this node's streams, holds copies of other nodes' streams, and reads all streams.
type Service struct {
	config   Config
	store    *epochlog.Store
	replicas *replicaTable
	outputs  *outputSet
	queue    *appendQueue
	metrics  *metrics

	copiedFileCount atomic.Int64
	// committerWakeup is pending after an attempt has ended or a stream has become available.
	committerWakeup notify.Signal

	scanner      otlp.Scanner
	derivations  singleflight.Group
	extractions  *extractionQueue
	directories  *epochlog.DirectoryCache
	dictionaries otlp.Dictionaries
	cacheBudget  atomic.Int64
	// partialIndexes maps an epochlog.Derivation to a partialIndex. partialSize is their total size.
	partialIndexes sync.Map
	partialSize    atomic.Int64
	damage         damageSet
	// failedHolders holds the nodes that recently failed to answer a read.
	failedHolders failureLog
	// slowHolders holds those that a holderComparison has recently marked.
	slowHolders failureLog

	// tasks counts the goroutines that Run waits for.
	tasks sync.WaitGroup
}

// New opens the stream directory and registers the peer methods.
func New(config Config) (*Service, error) {
	store, err := epochlog.Open(config.Host.Disk, config.Directory, config.Gate)
	if err != nil {
		return nil, fmt.Errorf("open stream directory %s: %w", config.Directory, err)
	}
	s := &Service{config: config, store: store, queue: newAppendQueue(config.SummaryBudget)}
	readBudget := min(cmp.Or(config.TemplateBudget/readBudgetDivisor, maxReadBudget), maxReadBudget)
	s.extractions = newExtractionQueue(config.Gate.GetCoreCount(), readBudget)
	s.directories = epochlog.NewDirectoryCache(readBudget)
	s.dictionaries.MemoryBudget = config.TemplateBudget / 2
	store.SetExtractionBudget(config.ExtractionBudget)
	store.SetDefinitionBudget(config.TemplateBudget / 2)
	s.committerWakeup = notify.NewSignal()
	s.replicas = newReplicaTable(config.Catalog, store)
	s.outputs = &outputSet{service: s}
	s.metrics = newMetrics(s)
	s.registerHandlers(config.Transport)
	return s, nil
}

func (s *Service) registerHandlers(peers *transport.Transport) {
	follower, indexes := followerServer{s}, &indexServer{Service: s, listingSlot: make(chan struct{}, 1)}
	probeMethod.Handle(peers, follower.handleProbe)
	appendMethod.Handle(peers, follower.handleAppend)
	publishMethod.Handle(peers, follower.handlePublish)
	inspectMethod.Handle(peers, recovery{s}.handleInspect)
	readRunsMethod.Handle(peers, indexes.handleReadRuns)
	listServicesMethod.Handle(peers, indexes.handleListServices)
	relayRunsMethod.Handle(peers, (&relay{Service: s, reads: map[relayKey]cellRead{}}).handleRelayRuns)
	extractMethod.Handle(peers, s.handleExtract)
	copyMethod.Handle(peers, s.handleCopy)
}

// Run operates the streams until ctx ends, then seals the ones that this process holds.
func (s *Service) Run(ctx context.Context) error {
	closedEpochs := make(chan closedEpoch, maxUnpublishedEpochs)
	s.tasks.Go(func() { (&committer{service: s, closedEpochs: closedEpochs}).run(ctx) })
	s.tasks.Go(func() { (&publisher{Service: s}).run(ctx, closedEpochs) })
	s.tasks.Go(func() { s.outputs.run(ctx) })
	seals := &sealer{Service: s}
	s.tasks.Go(func() { seals.run(ctx) })
	s.tasks.Go(func() { recovery{s}.run(ctx) })
	s.tasks.Go(func() { s.runRepair(ctx) })
	s.tasks.Go(func() { scrubber{s}.run(ctx) })
	s.tasks.Go(func() { tailCopier{s}.run(ctx) })
	s.tasks.Go(func() { s.runRelease(ctx) })
	<-ctx.Done()
	seals.sealAtShutdown(context.WithoutCancel(ctx))
	s.tasks.Wait()
	return nil
}

// GetStatus returns the current status without blocking on the disk or the network.
func (s *Service) GetStatus() Status {
	health := s.store.GetHealth()
	return Status{
		IsWritable:        !health.IsFailed() && s.outputs.hasUsableStream(),
		HasStandby:        s.outputs.hasStandby(),
		IsDiskFailed:      health.IsFailed(),
		WriteLatency:      health.WriteLatency,
		ReadLatency:       health.ReadLatency,
		StoredBytes:       s.store.GetStoredBytes(),
		Ends:              s.outputs.listEnds(),
		CopiedFileCount:   s.copiedFileCount.Load(),
		DamagedEpochCount: s.damage.countFailedKeys(),
	}
}

// WaitUntilWritable waits, for at most catalogTimeout, until the node has a stream to append to.
func (s *Service) WaitUntilWritable(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	s.repeatOnChange(ctx, readRetryDelay, func(*state.State) bool { return !s.outputs.hasUsableStream() })
}

// GetRules returns the identity rules for a scan that starts now.
func (s *Service) GetRules() model.EpochRules {
	state := s.config.Catalog.GetState()
	return state.GetEpochRules(state.Settings.GetEpoch(s.config.Catalog.GetTime()))
}

// GetDictionary returns the dictionary with which a scan under rules encodes its request.
func (s *Service) GetDictionary(rules model.EpochRules) *otlp.Dictionary {
	return s.dictionaries.GetDictionary(rules)
}

// NewDictionary is otlp.Dictionaries.NewDictionary for this process's logs.
func (s *Service) NewDictionary(rules model.EpochRules, maxSize int) *otlp.Dictionary {
	return s.dictionaries.NewDictionary(rules, maxSize)
}

// repeatOnChange calls step now, after each change of the metadata or of a replica, and at least
// once per interval, until step returns false or ctx ends.
func (s *Service) repeatOnChange(ctx context.Context, interval time.Duration, step func(*state.State) bool) {
	for ctx.Err() == nil {
		replicasChanged := s.replicas.watchChanges()
		state, stateChanged := s.config.Catalog.WatchState()
		if !step(state) {
			return
		}
		select {
		case <-replicasChanged:
		case <-stateChanged:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}
