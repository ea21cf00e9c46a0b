package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/parity"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Names within Config.Directory.
const (
	databaseName = "pebble"
	// corruptionMarkerName is a file that makes the next start repair or quarantine the database.
	corruptionMarkerName = "CORRUPT"
	quarantinePrefix     = "quarantine-"
	rowFileExtension     = ".rows"
)

const usageRefreshInterval = 5 * time.Second

// store is the node's Pebble database. Its first error is permanent and stops the service.
type store struct {
	memoryBudget int64
	diskBudget   int64
	disk         vfs.FS
	directory    string
	logger       *slog.Logger
	// subdirectory holds the database, whose file system is files. isSalvageSource tolerates missing tables.
	subdirectory    string
	files           *pebblefs.Disk
	isSalvageSource bool
	// failed signals that failure may be set.
	failed notify.Signal

	// database is set before the first write, which precedes all other uses.
	database   *pebble.DB
	blockCache *pebble.Cache
	// hasQuarantine is true if directory holds a corrupt database.
	hasQuarantine bool
	failure       atomic.Pointer[error]
	// storedBytes is the size of Pebble's files, and rowFileBytes that of the files of attached rows.
	storedBytes, rowFileBytes atomic.Int64
	rowFiles                  sync.Map // GroupID to *rowFiles
	// usageReadAt belongs to the log writer. unmeasuredBytes is the size of the batches since storedBytes was set.
	usageReadAt     time.Time
	unmeasuredBytes atomic.Int64
	unflushedBytes  atomic.Int64
	space           spaceTracker
	// peakRowFileBytes is the highest rowFileBytes since detectRowDeletion last returned true.
	peakRowFileBytes atomic.Int64
	// rangeDeletionCount counts the committed batches that delete a range.
	rangeDeletionCount   atomic.Int64
	compactionResumeTime atomic.Pointer[time.Time]

	// commitMutex keeps writers out of Pebble after it has panicked with its locks held.
	commitMutex sync.Mutex
	hasPanicked bool
	batchCount  uint64

	readerMutex sync.Mutex
	isClosed    bool
	readers     sync.WaitGroup
}

// newStore returns a closed store for the database in the subdirectory name of directory.
func newStore(disk vfs.FS, directory, name string, logger *slog.Logger) *store {
	s := &store{disk: disk, directory: directory, subdirectory: name, logger: logger}
	s.files = pebblefs.New(disk, s.getDatabasePath(), logger, s.recordFailure)
	return s
}

func (s *store) getPath(name string) string { return s.disk.PathJoin(s.directory, name) }

func (s *store) getDatabasePath() string { return s.getPath(s.subdirectory) }

// isOpen reports whether any goroutine may use database, which has been measured by then.
func (s *store) isOpen() bool { return s.storedBytes.Load() > 0 }

func (s *store) getMarkerPath() string {
	return s.disk.PathJoin(s.getDatabasePath(), corruptionMarkerName)
}

// removeCorruptionMarker precedes the replacement of a repaired file. After a crash, a marker without a repairable file
// would cause a quarantine. Other damage is detected again.
func (s *store) removeCorruptionMarker() error {
	if err := s.disk.Remove(s.getMarkerPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return host.SyncDirectory(s.disk, s.getDatabasePath())
}

// recoverWriteFailure converts the panic with which Pebble reports a failed write into *err.
func (s *store) recoverWriteFailure(err *error) {
	if value := recover(); value != nil {
		s.hasPanicked = true
		*err = s.recordFailure(fmt.Errorf("pebble: %v", value))
	}
}

// recordFailure records cause unless it is nil, and returns the store's first failure.
func (s *store) recordFailure(cause error) error {
	if cause != nil && s.failure.CompareAndSwap(nil, new(fmt.Errorf("raft store in %s: %w", s.directory, cause))) {
		if pebblefs.IsCorruption(cause) && !s.isSalvageSource {
			// Without the marker the next run detects the corruption again, so an error here is harmless.
			_ = pebblefs.SyncAndClose(s.disk.Create(s.getMarkerPath(), vfs.WriteCategoryUnspecified))
			_ = host.SyncDirectory(s.disk, s.getDatabasePath())
		}
		s.failed.NotifyOne()
	}
	return s.getFailure()
}

func (s *store) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// commitBatch applies and releases batch. Batches become durable in the order of their commits.
func (s *store) commitBatch(batch *Batch, options *pebble.WriteOptions) error {
	err := s.recordFailure(batch.err)
	if s.unmeasuredBytes.Add(int64(batch.writes.Len())); err == nil {
		err = s.startCommit(batch.writes, options)
	}
	if batch.hasRangeDeletion {
		s.rangeDeletionCount.Add(1)
	}
	if err == nil && options.Sync {
		err = s.recordFailure(batch.writes.SyncWait())
	}
	if err != nil {
		return err
	}
	return s.recordFailure(batch.writes.Close())
}

func (s *store) startCommit(writes *pebble.Batch, options *pebble.WriteOptions) (err error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.recordFailure(s.addSequenceNumber(writes)); err != nil {
		return err
	}
	defer s.recoverWriteFailure(&err)
	if options.Sync {
		return s.recordFailure(s.database.ApplyNoSyncWait(writes, options))
	}
	return s.recordFailure(s.database.Apply(writes, options))
}

// refreshUsage calls measureUsage if that is due. Only the log writer calls it.
func (s *store) refreshUsage() {
	if time.Since(s.usageReadAt) >= usageRefreshInterval || s.space.isMeasurementDue(s.unmeasuredBytes.Load()) {
		s.usageReadAt = time.Now()
		s.measureUsage()
	}
}

// measureUsage updates storedBytes.
func (s *store) measureUsage() {
	s.unmeasuredBytes.Store(0)
	metrics := s.database.Metrics()
	// Pebble v2.1 starts this counter at zero when it opens existing blob files. All files here are local.
	metrics.BlobFiles.Local.LiveSize = metrics.BlobFiles.LiveSize
	parityBytes := parity.GetCodeSize(int64(metrics.Table.Local.LiveSize + metrics.BlobFiles.LiveSize))
	s.storedBytes.Store(int64(metrics.DiskSpaceUsage()) + parityBytes + s.files.GetMirrorSize())
	s.unflushedBytes.Store(int64(metrics.WAL.Size))
	s.space.measured.NotifyOne()
}

// readSnapshot calls read with a consistent view of the database, which stays open meanwhile.
func (s *store) readSnapshot(read func(pebble.Reader) error) error {
	s.readerMutex.Lock()
	if s.isClosed {
		s.readerMutex.Unlock()
		return errStopped
	}
	s.readers.Add(1)
	s.readerMutex.Unlock()
	defer s.readers.Done()
	snapshot := s.database.NewSnapshot()
	defer func() { _ = s.recordFailure(snapshot.Close()) }()
	err := read(snapshot)
	if pebblefs.IsCorruption(err) { // Pebble raises no DataCorruption event for blob files.
		return s.recordFailure(err)
	}
	return err
}

func (s *store) close() error {
	s.readerMutex.Lock()
	s.isClosed = true
	s.readerMutex.Unlock()
	s.readers.Wait()
	for _, files := range s.rowFiles.Range {
		_ = files.(*rowFiles).closeOutput() // Every committed row is synced.
	}
	if s.database == nil || s.hasPanicked {
		return nil
	}
	return s.database.Close()
}
