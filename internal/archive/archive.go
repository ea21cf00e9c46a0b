// Package archive copies logs and checkpoint records to an object store, and reads traces from those copies.
//
// Time is divided into periods. A period has one object for each stream with records, and one index object for each
// group of partitions. An object's name and content follow from the streams, so any holder can write it,
// and a repeated upload does no harm. One node coordinates the uploads and reports complete periods in its heartbeats.
// The metadata leader advances state.Archive.Cursor over those, or over a period that it records as missed.
//
// Nothing waits for the archive except the release of logs and segments, and that only for a bounded time.
package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/stream"
)

// DefaultRetention is the default of Config.Retention.
const DefaultRetention = 24 * time.Hour

// Limits of one node on concurrent operations.
const (
	maxUploadCount = 4
	maxReadCount   = 128
)

const (
	passInterval = time.Second
	// readTimeout ends a read that the store never answers. The search for links has no deadline of its own.
	readTimeout = time.Minute
	// A read that its caller abandons after slowReadDuration counts as failed.
	slowReadDuration = 3 * time.Second
)

// Config holds the dependencies of a Service.
type Config struct {
	Objects   host.ObjectStore
	Retention time.Duration
	Node      model.NodeID
	View      state.View
	Transport *transport.Transport
	Streams   *stream.Service
	Assembly  *assembly.Client
	// An index object is built in a file of ScratchDirectory.
	Disk             vfs.FS
	ScratchDirectory string
	Gate             *priority.Gate
	Logger           *slog.Logger
	Metrics          prometheus.Registerer
}

// Service is one node's access to the archive. It is safe for concurrent use.
type Service struct {
	config                       Config
	uploadSlots, readSlots       *semaphore.Weighted
	uploadedBytes, uploadedCount prometheus.Counter
	skippedCount                 prometheus.Counter
	unreadable                   unreadableObjects
	// accessCheckedAt belongs to updateAccess. While the checks fail, it is the time of the first of them.
	accessCheckedAt time.Time

	// uploadContext ends with Run.
	uploadContext context.Context
	stopUploads   func()

	mutex sync.Mutex
	// uploads has those that run on this node, and uploaderFaults what the node has seen of others as the coordinator.
	uploads        map[object]*upload
	uploaderFaults map[model.NodeID]uploaderFault
	// Each field of status has one writer, which may read it without mutex. Slices are replaced, and never modified.
	status state.ArchiveStatus
}

// New registers the peer method.
func New(config Config) *Service {
	factory := metric.NewFactory(config.Metrics, "flowdedup_archive_")
	s := &Service{
		config: config, uploadSlots: semaphore.NewWeighted(maxUploadCount), readSlots: semaphore.NewWeighted(maxReadCount),
		status:        state.ArchiveStatus{URL: config.Objects.GetURL(), Retention: config.Retention},
		uploadedBytes: factory.NewCounter("uploaded_bytes_total", "Size of the objects that this node has written."),
		uploadedCount: factory.NewCounter("uploaded_objects_total", "Objects that this node has written."),
		skippedCount:  factory.NewCounter("skipped_reads_total", "Reads for links that could not use an object."),
	}
	s.status.URLFailure = uncheckedURLFailure
	s.unreadable.byName = map[string]unreadableObject{}
	s.uploads, s.uploaderFaults = map[object]*upload{}, map[model.NodeID]uploaderFault{}
	s.uploadContext, s.stopUploads = context.WithCancel(context.Background())
	if id := config.Transport.GetClusterID(); id != config.View.GetState().ClusterID {
		s.status.IncarnationID = id
	}
	factory.AddGauge("missed_seconds", "Length of the periods within the retention that the archive has missed.",
		s.sumMissedSeconds)
	uploadMethod.Handle(config.Transport, s.handleUpload)
	return s
}

func (s *Service) sumMissedSeconds() (seconds float64) {
	if archive := s.config.View.GetState().Archive; archive != nil {
		for _, missed := range archive.ListGaps() {
			seconds += missed.To.Sub(missed.From).Seconds()
		}
	}
	return seconds
}

// GetStatus returns nil for a nil service.
func (s *Service) GetStatus() *state.ArchiveStatus {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	status := s.status
	status.BypassedFailure = s.describeUploaderFault()
	s.mutex.Unlock()
	status.Unreadable, status.Damaged = s.unreadable.describe(false), s.unreadable.describe(true)
	return &status
}

// CheckURL returns an error unless s, which may be nil, accesses the archive of current.
func (s *Service) CheckURL(current *state.State) error {
	if s == nil || current.Archive == nil || s.config.Objects.GetURL() != current.Archive.URL {
		return errors.New("this node is still starting, or lacks the --archive-url of the cluster")
	}
	return nil
}

// Run monitors this node's access to the archive. While the node is the first of state.Archive.Nodes, it also
// coordinates the uploads and deletes expired objects. None of these waits for another.
func (s *Service) Run(ctx context.Context) error {
	hasURL := func(current *state.State) bool { return s.CheckURL(current) == nil }
	var loops sync.WaitGroup
	defer s.stopUploads()
	loops.Go(func() { s.runCoordinator(ctx) })
	loops.Go(func() { s.checkReplacementURL(ctx) })
	loops.Go(func() { s.runPasses(ctx, s.isCoordinator, s.deleteExpiredObjects, &s.status.DeletionFailure) })
	loops.Go(func() { s.runPasses(ctx, hasURL, s.updateAccess, &s.status.AccessFailure) })
	loops.Go(func() { s.runPasses(ctx, hasURL, s.retryUnreadableObjects, new(string)) })
	loops.Wait()
	return nil
}

// runPasses repeats runPass while isDue is true, and keeps its error in failure.
func (s *Service) runPasses(
	ctx context.Context, isDue func(*state.State) bool, runPass func(context.Context, *state.State) error, failure *string,
) {
	for host.Sleep(ctx, passInterval) == nil {
		var err error
		if current := s.config.View.GetState(); isDue(current) {
			err = runPass(ctx, current)
		}
		if ctx.Err() == nil {
			s.setFailure(failure, err)
		}
	}
}

// setFailure sets failure, a field of s.status, to the text of err, which may be nil.
func (s *Service) setFailure(failure *string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && (*failure == "" || *failure == uncheckedURLFailure) {
		s.config.Logger.Warn("cannot use the archive", "error", err)
	}
	*failure = ""
	if err != nil {
		*failure = fmt.Sprintf("%.500s", err)
	}
}
