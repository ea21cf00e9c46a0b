package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/host"
	"flowdedup/internal/notify"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Names within Config.Directory.
const (
	databaseName = "pebble"
	// corruptionMarkerName is a file that makes the next start quarantine the database.
	corruptionMarkerName = "CORRUPT"
	quarantinePrefix     = "quarantine-"
)

const (
	// Every flush overlaps the tables of all groups, so larger memtables save most of the compaction.
	minMemTableSize = 8 << 20
	maxMemTableSize = 32 << 20
	// memTablesPerCache sizes the block cache, which includes the memtables.
	memTablesPerCache = 8
	// Pebble keeps up to 8 log files of a memtable's size, even while it is idle. They count against the
	// disk budget, so a memtable takes at most 1/memTablesPerDiskBudget of that.
	memTablesPerDiskBudget = 128
	// backgroundRetryDelay slows Pebble's immediate retries of a failed flush or compaction.
	backgroundRetryDelay = 20 * time.Millisecond
	usageRefreshInterval = 5 * time.Second
)

// store is the node's Pebble database. Its first error is permanent and stops the service.
type store struct {
	memoryBudget int64
	diskBudget   int64
	disk         vfs.FS
	directory    string
	logger       *slog.Logger
	// failed signals that failure may be set.
	failed notify.Signal

	// database is set before the first write, which precedes all other uses.
	database *pebble.DB
	// hasQuarantine is true if directory holds a corrupt database.
	hasQuarantine bool
	failure       atomic.Pointer[error]
	storedBytes   atomic.Int64
	usageReadAt   time.Time

	// commitMutex keeps writers out of Pebble after it has panicked with its locks held.
	commitMutex sync.Mutex
	hasPanicked bool
	batchCount  uint64

	readerMutex sync.Mutex
	isClosed    bool
	readers     sync.WaitGroup
}

func (s *store) getPath(name string) string { return s.disk.PathJoin(s.directory, name) }

// openExisting returns the records of the database, if one exists. A corrupt database is renamed
// and never deleted, and the node continues as with an empty disk.
func (s *store) openExisting() (map[GroupID]replicaRecord, error) {
	names, err := s.disk.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s.hasQuarantine = slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, quarantinePrefix)
	})
	if !slices.Contains(names, databaseName) {
		return nil, nil
	}
	if _, err := s.disk.Stat(s.getMarkerPath()); err == nil {
		return nil, s.quarantineDatabase(names, errors.New("the previous run detected corruption"))
	}
	records, err := s.openVerified()
	if isCorruption(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, s.quarantineDatabase(names, err)
	}
	return records, err
}

// openVerified checks the database in read-only mode first, because opening it for writing deletes the
// tables that a damaged MANIFEST omits.
func (s *store) openVerified() (map[GroupID]replicaRecord, error) {
	if err := s.removeOptionsFiles(); err != nil {
		return nil, err
	}
	description, err := pebble.Peek(s.getPath(databaseName), s.disk)
	if err != nil || !description.Exists {
		return nil, err
	}
	if err := s.openInMode(true); err != nil {
		return nil, err
	}
	records, err := readRecords(s.database)
	if err = cmp.Or(err, s.checkContinuity(), s.database.Close()); err != nil {
		return nil, err
	}
	return records, s.openDatabase()
}

// removeOptionsFiles deletes Pebble's copies of its options. They have no checksum, and a damaged one
// would prevent every start.
func (s *store) removeOptionsFiles() error {
	names, err := s.disk.List(s.getPath(databaseName))
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, s.disk.Remove(s.disk.PathJoin(s.directory, databaseName, name)))
		}
	}
	return err
}

func isCorruption(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrCorruption)
}

func (s *store) getMarkerPath() string {
	return s.disk.PathJoin(s.directory, databaseName, corruptionMarkerName)
}

func (s *store) quarantineDatabase(existingNames []string, cause error) error {
	name := quarantinePrefix + "1"
	for number := 2; slices.Contains(existingNames, name); number++ {
		name = fmt.Sprint(quarantinePrefix, number)
	}
	s.logger.Error("Raft store is corrupt; its replicas will be copied from other nodes",
		"moved_to", s.getPath(name), "error", cause)
	s.database, s.hasQuarantine = nil, true
	s.failure.Store(nil)
	if err := s.disk.Rename(s.getPath(databaseName), s.getPath(name)); err != nil {
		return err
	}
	return host.SyncDirectory(s.disk, s.directory)
}

func syncAndClose(file vfs.File, openError error) error {
	if openError != nil {
		return openError
	}
	return errors.Join(file.Sync(), file.Close())
}

func (s *store) openDatabase() error { return s.openInMode(false) }

// openInMode also returns if Pebble reports a fatal error, after which pebble.Open may block for ever.
func (s *store) openInMode(isReadOnly bool) error {
	fatal, opened := notify.NewSignal(), make(chan struct{})
	var database *pebble.DB
	var err error
	go func() {
		defer close(opened)
		defer s.recoverWriteFailure(&err)
		options := s.buildOptions(fatal)
		options.ReadOnly = isReadOnly
		database, err = pebble.Open(s.getPath(databaseName), options)
	}()
	select {
	case <-opened:
		s.database = database
		return err
	case <-fatal:
		// The cause is not wrapped, because a database that may still be open must not be quarantined.
		return errors.New(s.getFailure().Error())
	}
}

// limitMemTableSize reduces size to what the disk budget allows.
func (s *store) limitMemTableSize(size int64) int64 {
	const lowestLimit = 256 << 10
	if s.diskBudget == 0 {
		return size
	}
	return min(size, max(s.diskBudget/memTablesPerDiskBudget, lowestLimit))
}

func (s *store) buildOptions(fatal notify.Signal) *pebble.Options {
	walDirectory := s.disk.PathJoin(s.directory, databaseName, "wal")
	memTableSize := min(max(s.memoryBudget/memTablesPerCache, minMemTableSize), maxMemTableSize)
	options := &pebble.Options{
		WALDir:                      walDirectory,
		FS:                          diskGuard{FS: s.disk, store: s, walDirectory: walDirectory},
		Logger:                      pebbleLogger{raftLogger{s.logger}, s, fatal},
		Merger:                      &pebble.Merger{Name: "flowdedup.counter", Merge: newCounterMerger},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   memTablesPerCache * memTableSize,
		MemTableSize:                uint64(s.limitMemTableSize(memTableSize)),
		MemTableStopWritesThreshold: 6,
		L0CompactionThreshold:       12,
		L0StopWritesThreshold:       100,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = s.fail(errors.Join(pebble.ErrCorruption, info.Details))
			},
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				s.logger.Warn("Raft store delays writes until a flush or compaction ends", "reason", info.Reason)
			},
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					_ = s.fail(err)
					time.Sleep(backgroundRetryDelay)
				}
			},
		},
	}
	options.Levels[0] = pebble.LevelOptions{BlockSize: 16 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	// Most bytes are trace blocks, which the registry has already compressed.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.FileCacheShards = 2
	// Large values, log entries among them, go to blob files, which compactions do not rewrite.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 64,
			RewriteMinimumAge: 10 * time.Minute, TargetGarbageRatio: 0.25,
		}
	}
	return options
}

// recoverWriteFailure converts the panic with which Pebble reports a failed write into *err.
func (s *store) recoverWriteFailure(err *error) {
	if value := recover(); value != nil {
		s.hasPanicked = true
		*err = s.fail(fmt.Errorf("pebble: %v", value))
	}
}

// fail records cause unless it is nil, and returns the store's first failure.
func (s *store) fail(cause error) error {
	if cause != nil && s.failure.CompareAndSwap(nil, new(fmt.Errorf("raft store in %s: %w", s.directory, cause))) {
		if isCorruption(cause) {
			// Without the marker the next run detects the corruption again, so an error here is harmless.
			_ = syncAndClose(s.disk.Create(s.getMarkerPath(), vfs.WriteCategoryUnspecified))
			_ = host.SyncDirectory(s.disk, s.getPath(databaseName))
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
	err := s.fail(batch.err)
	if err == nil {
		err = s.startCommit(batch.writes, options)
	}
	if err == nil && options.Sync {
		err = s.fail(batch.writes.SyncWait())
	}
	if err != nil {
		return err
	}
	return s.fail(batch.writes.Close())
}

func (s *store) startCommit(writes *pebble.Batch, options *pebble.WriteOptions) (err error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.fail(s.addSequenceNumber(writes)); err != nil {
		return err
	}
	defer s.recoverWriteFailure(&err)
	if options.Sync {
		return s.fail(s.database.ApplyNoSyncWait(writes, options))
	}
	return s.fail(s.database.Apply(writes, options))
}

// refreshUsage updates storedBytes. Only the log writer calls it.
func (s *store) refreshUsage() {
	if time.Since(s.usageReadAt) >= usageRefreshInterval {
		s.usageReadAt = time.Now()
		s.storedBytes.Store(int64(s.database.Metrics().DiskSpaceUsage()))
	}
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
	defer func() { _ = s.fail(snapshot.Close()) }()
	err := read(snapshot)
	if isCorruption(err) { // Pebble raises no DataCorruption event for blob files.
		return s.fail(err)
	}
	return err
}

func (s *store) close() error {
	s.readerMutex.Lock()
	s.isClosed = true
	s.readerMutex.Unlock()
	s.readers.Wait()
	if s.database == nil || s.hasPanicked {
		return nil
	}
	return s.database.Close()
}
