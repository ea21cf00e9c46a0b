package raftstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"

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

// maxRetainedBatchSize is the size up to which Pebble reuses the memory of a batch of entries.
const maxRetainedBatchSize = 4 << 20

var errClosed = errors.New("the Raft store is closed")

// Store is the node's Pebble database. Its first error is permanent and stops the service.
type Store struct {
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
	rowFiles                  sync.Map // GroupID to *RowFiles
	// usageReadAt belongs to the log writer. unmeasuredBytes is the size of the batches since storedBytes was set.
	usageReadAt     time.Time
	unmeasuredBytes atomic.Int64
	unflushedBytes  atomic.Int64
	// space is nil for a disk without a limit. measured is notified after the sizes have been measured.
	space                   atomic.Pointer[DiskSpace]
	measured, compactionDue notify.Signal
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
func newStore(disk vfs.FS, directory, name string, logger *slog.Logger) *Store {
	s := &Store{disk: disk, directory: directory, subdirectory: name, logger: logger}
	s.failed, s.measured, s.compactionDue = notify.NewSignal(), notify.NewSignal(), notify.NewSignal()
	s.files = pebblefs.New(disk, s.getDatabasePath(), logger, s.RecordFailure)
	return s
}

func (s *Store) getPath(name string) string { return s.disk.PathJoin(s.directory, name) }

func (s *Store) getDatabasePath() string { return s.getPath(s.subdirectory) }

// GetDatabase requires that the store has a replica, or that IsOpen is true. The result is valid until close.
func (s *Store) GetDatabase() *pebble.DB { return s.database }

// HasQuarantine reports whether the directory held a corrupt database at the start.
func (s *Store) HasQuarantine() bool { return s.hasQuarantine }

// WatchFailure returns a channel that is ready when GetFailure may have changed.
func (s *Store) WatchFailure() <-chan struct{} { return s.failed }

// IsOpen reports whether any goroutine may use database, which has been measured by then.
func (s *Store) IsOpen() bool { return s.storedBytes.Load() > 0 }

func (s *Store) getMarkerPath() string {
	return s.disk.PathJoin(s.getDatabasePath(), corruptionMarkerName)
}

// removeCorruptionMarker precedes the replacement of a repaired file. After a crash, a marker without a repairable file
// would cause a quarantine. Other damage is detected again.
func (s *Store) removeCorruptionMarker() error {
	if err := s.disk.Remove(s.getMarkerPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return host.SyncDirectory(s.disk, s.getDatabasePath())
}

// recoverWriteFailure converts the panic with which Pebble reports a failed write into *err.
func (s *Store) recoverWriteFailure(err *error) {
	if value := recover(); value != nil {
		s.hasPanicked = true
		*err = s.RecordFailure(fmt.Errorf("pebble: %v", value))
	}
}

// RecordFailure records cause unless it is nil, and returns the store's first failure.
func (s *Store) RecordFailure(cause error) error {
	if cause != nil && s.failure.CompareAndSwap(nil, new(fmt.Errorf("raft store in %s: %w", s.directory, cause))) {
		if pebblefs.IsCorruption(cause) && !s.isSalvageSource {
			// Without the marker the next run detects the corruption again, so an error here is harmless.
			_ = pebblefs.SyncAndClose(s.disk.Create(s.getMarkerPath(), vfs.WriteCategoryUnspecified))
			_ = host.SyncDirectory(s.disk, s.getDatabasePath())
		}
		s.failed.NotifyOne()
	}
	return s.GetFailure()
}

// GetFailure returns the store's first error, or nil.
func (s *Store) GetFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// getBatchCapacity returns the capacity for a batch with dataSize bytes of entries or commands, which leaves room for
// key prefixes. A batch that grows copies its content. With a power of two, Pebble can reuse most batches.
func getBatchCapacity(dataSize int) int { return 1 << bits.Len(uint(dataSize+dataSize/4+4<<10)) }

// NewLogBatch returns a batch for about dataSize bytes of entries, and creates the database if there is none. Only the
// log writer calls it.
func (s *Store) NewLogBatch(dataSize int) (*Batch, error) {
	if s.database == nil {
		if err := s.RecordFailure(s.openDatabase()); err != nil {
			return nil, err
		}
	}
	option := pebble.WithMaxRetainedSizeBytes(maxRetainedBatchSize)
	return NewBatch(s.database.NewBatchWithSize(getBatchCapacity(dataSize), option)), nil
}

// NewApplyBatch returns a readable batch for the effects of about dataSize bytes of commands.
func (s *Store) NewApplyBatch(dataSize int) *pebble.Batch {
	return s.database.NewIndexedBatchWithSize(getBatchCapacity(dataSize))
}

// CommitBatch applies and releases batch. Batches become durable in the order of their commits.
func (s *Store) CommitBatch(batch *Batch, options *pebble.WriteOptions) error {
	err := s.RecordFailure(batch.err)
	s.unmeasuredBytes.Add(int64(batch.writes.Len()))
	if err == nil {
		err = s.startCommit(batch.writes, options)
	}
	if batch.hasRangeDeletion {
		s.rangeDeletionCount.Add(1)
	}
	if err == nil && options.Sync {
		err = s.RecordFailure(batch.writes.SyncWait())
	}
	if err != nil {
		return err
	}
	return s.RecordFailure(batch.writes.Close())
}

func (s *Store) startCommit(writes *pebble.Batch, options *pebble.WriteOptions) (err error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.RecordFailure(s.addSequenceNumber(writes)); err != nil {
		return err
	}
	defer s.recoverWriteFailure(&err)
	if options.Sync {
		return s.RecordFailure(s.database.ApplyNoSyncWait(writes, options))
	}
	return s.RecordFailure(s.database.Apply(writes, options))
}

// ReadSnapshot calls read with a consistent view of the database, which stays open meanwhile.
func (s *Store) ReadSnapshot(read func(pebble.Reader) error) error {
	s.readerMutex.Lock()
	if s.isClosed {
		s.readerMutex.Unlock()
		return errClosed
	}
	s.readers.Add(1)
	s.readerMutex.Unlock()
	defer s.readers.Done()
	snapshot := s.database.NewSnapshot()
	defer func() { _ = s.RecordFailure(snapshot.Close()) }()
	err := read(snapshot)
	if pebblefs.IsCorruption(err) { // Pebble raises no DataCorruption event for blob files.
		return s.RecordFailure(err)
	}
	return err
}

// Close waits for the running calls of ReadSnapshot. No write may be running.
func (s *Store) Close() error {
	s.readerMutex.Lock()
	s.isClosed = true
	s.readerMutex.Unlock()
	s.readers.Wait()
	for _, files := range s.rowFiles.Range {
		_ = files.(*RowFiles).closeOutput() // Every committed row is synced.
	}
	if s.database == nil || s.hasPanicked {
		return nil
	}
	return s.database.Close()
}
