package raftstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Errors of opening a database that do not imply damage.
var (
	errUnsupportedVersion = errors.New("unsupported format version")
	errStillOpen          = errors.New("the database has failed while opening")
)

// Config configures a store.
type Config struct {
	Disk vfs.FS
	// Directory belongs to the store alone.
	Directory string
	// MemoryBudget sizes the memtables and the block cache. DiskBudget is the whole node's, or 0 for no limit.
	MemoryBudget, DiskBudget int64
	Logger                   *slog.Logger
}

// Replicas holds what a store had at its start.
type Replicas struct {
	Records     map[GroupID]Record
	Quarantined map[GroupID]*QuarantinedReplica
}

// Open opens the store in config.Directory if one exists, after a repair or a quarantine if it is damaged.
// Otherwise the first write creates it. The end of ctx ends the pauses of its compactions.
func Open(ctx context.Context, config Config) (s *Store, replicas Replicas, err error) {
	pacer := &compactionPacer{FS: config.Disk, ctx: ctx}
	s = newStore(pacer, config.Directory, databaseName, config.Logger)
	s.memoryBudget, s.diskBudget, pacer.resumeTime = config.MemoryBudget, config.DiskBudget, &s.compactionResumeTime
	if replicas.Records, err = s.openExisting(); err != nil || s.database == nil {
		return s, replicas, err
	}
	s.measureUsage()
	replicas.Quarantined, err = readQuarantinedReplicas(s.database)
	if err = errors.Join(err, s.loadRowFiles()); err != nil {
		err = errors.Join(err, s.Close())
	}
	return s, replicas, err
}

// openExisting returns the records of the database, if one exists. A corrupt database is renamed and never deleted,
// and the node continues with what salvageGroups has copied from it, or as with an empty disk.
func (s *Store) openExisting() (map[GroupID]Record, error) {
	names, err := s.disk.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lastNumber := 0
	for _, name := range names {
		if suffix, isQuarantine := strings.CutPrefix(name, quarantinePrefix); isQuarantine {
			number, _ := strconv.Atoi(suffix)
			s.hasQuarantine, lastNumber = true, max(lastNumber, number)
		}
	}
	if !slices.Contains(names, databaseName) {
		if lastNumber > 0 && slices.Contains(names, salvageName) {
			return s.openSalvage(fmt.Sprint(quarantinePrefix, lastNumber))
		}
		return nil, nil
	}
	if err := s.files.RepairLogs(); err != nil {
		return nil, err
	}
	var records map[GroupID]Record
	if _, err = s.disk.Stat(s.getMarkerPath()); err == nil {
		err = fmt.Errorf("the previous run detected corruption: %w", pebble.ErrCorruption)
	} else {
		records, err = s.openVerified()
	}
	if impliesDamage(err) {
		records, err = s.openRepaired(err)
	}
	if impliesDamage(err) {
		return s.quarantineDatabase(fmt.Sprint(quarantinePrefix, lastNumber+1), err)
	}
	return records, err
}

func impliesDamage(openError error) bool {
	return pebblefs.IsCorruption(openError) || errors.Is(openError, fs.ErrNotExist) ||
		errors.Is(openError, io.ErrUnexpectedEOF)
}

// resetFailure prepares the store for another attempt to open its database.
func (s *Store) resetFailure() {
	s.database, s.hasPanicked = nil, false
	s.failure.Store(nil)
}

// openRepaired opens a database that has failed with cause. It returns cause if it can repair no file.
func (s *Store) openRepaired(cause error) (map[GroupID]Record, error) {
	if isRepaired, err := s.files.RepairTables(s.removeCorruptionMarker); err != nil || !isRepaired {
		return nil, cmp.Or(err, cause)
	}
	s.resetFailure()
	return s.openVerified()
}

func (s *Store) openSalvage(quarantine string) (map[GroupID]Record, error) {
	if err := s.installSalvage(quarantine); err != nil {
		return nil, err
	}
	return s.openVerified()
}

// openVerified checks the database in read-only mode first, because opening it for writing deletes the
// tables that a damaged MANIFEST omits.
func (s *Store) openVerified() (map[GroupID]Record, error) {
	description, err := pebble.Peek(s.getPath(databaseName), s.disk)
	if err != nil {
		return nil, err // Peek reads only file names, which include Pebble's format version.
	}
	if !description.Exists {
		return nil, s.checkUnused()
	}
	if _, err := s.loadRecords(true); err != nil {
		return nil, classifyOpenError(err)
	}
	if err := errors.Join(s.database.Close(), s.removeOptionsFiles()); err != nil {
		return nil, err
	}
	// New damage can make the second replay of the write-ahead log end before the first one did.
	return s.loadRecords(false)
}

// classifyOpenError marks the error of a read-only open as corruption unless it has another known cause, because Pebble
// marks only some of its errors. A failed system call says nothing about the content.
func classifyOpenError(err error) error {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if isSystemError || errors.Is(err, errUnsupportedVersion) || errors.Is(err, errStillOpen) {
		return err
	}
	return errors.Join(err, pebble.ErrCorruption)
}

// checkUnused returns a corruption error if a database without a MANIFEST marker has data. Without any, its creation
// was interrupted.
func (s *Store) checkUnused() error {
	for _, directory := range []string{s.getPath(databaseName), s.files.GetWALDirectory()} {
		names, err := s.disk.List(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, name := range names {
			if slices.Contains([]string{".sst", ".blob", ".log", rowFileExtension}, path.Ext(name)) {
				return fmt.Errorf("%s belongs to no MANIFEST: %w", name, pebble.ErrCorruption)
			}
		}
	}
	return nil
}

// checkBlobFiles returns an error if a blob file is missing or has the wrong size. Pebble checks only its tables.
func (s *Store) checkBlobFiles() error {
	for file := range s.database.DebugCurrentVersion().BlobFiles.All() {
		info, err := s.disk.Stat(s.disk.PathJoin(s.directory, databaseName, file.Physical.FileNum.String()+".blob"))
		if err != nil {
			return err
		}
		if uint64(info.Size()) != file.Physical.Size {
			return fmt.Errorf("%s has %d bytes, expected %d: %w",
				info.Name(), info.Size(), file.Physical.Size, pebble.ErrCorruption)
		}
	}
	return nil
}

// loadRecords opens the database, checks it and returns its records. After an error the database is closed.
func (s *Store) loadRecords(isReadOnly bool) (map[GroupID]Record, error) {
	if err := s.openInMode(isReadOnly); err != nil {
		return nil, err
	}
	records, err := readRecords(s.database)
	if isReadOnly { // Otherwise a compaction may delete a file during the check.
		err = cmp.Or(err, s.checkBlobFiles())
	}
	if err = cmp.Or(err, s.checkVisibility(), s.checkContinuity()); err != nil {
		return nil, cmp.Or(err, s.database.Close())
	}
	return records, nil
}

// removeOptionsFiles deletes Pebble's copies of its options. They have no checksum, and a damaged one
// would prevent every start.
func (s *Store) removeOptionsFiles() error {
	names, err := s.disk.List(s.getPath(databaseName))
	for _, name := range names {
		if isOptionsFile(name) {
			err = errors.Join(err, s.disk.Remove(s.disk.PathJoin(s.directory, databaseName, name)))
		}
	}
	return err
}

func isOptionsFile(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }

// optionsFilter hides the files that removeOptionsFiles deletes, while the database must stay unchanged.
type optionsFilter struct{ vfs.FS }

func (f optionsFilter) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, isOptionsFile), err
}

func (s *Store) quarantineDatabase(name string, cause error) (map[GroupID]Record, error) {
	s.hasQuarantine = true
	s.resetFailure()
	if err := s.disk.RemoveAll(s.getPath(salvageName)); err != nil {
		return nil, err
	}
	dropped, salvageError := s.salvageGroups(name)
	if salvageError == nil {
		s.logger.Error("Raft store is corrupt; its intact replicas are kept, and the others will be copied from other nodes",
			"moved_to", s.getPath(name), "damaged_groups", dropped, "error", cause)
	} else {
		s.logger.Error("Raft store is corrupt; its replicas will be copied from other nodes",
			"moved_to", s.getPath(name), "error", cause, "salvage_error", salvageError)
		if err := cmp.Or(s.disk.RemoveAll(s.getPath(salvageName)), host.SyncDirectory(s.disk, s.directory)); err != nil {
			return nil, err
		}
	}
	if err := s.disk.Rename(s.getPath(databaseName), s.getPath(name)); err != nil {
		return nil, err
	}
	if err := host.SyncDirectory(s.disk, s.directory); err != nil || salvageError != nil {
		return nil, err
	}
	return s.openSalvage(name)
}

func (s *Store) openDatabase() error { return s.openInMode(false) }

// openInMode also returns if Pebble reports a fatal error, after which pebble.Open may block for ever.
func (s *Store) openInMode(isReadOnly bool) error {
	fatal, opened := notify.NewSignal(), make(chan struct{})
	var database *pebble.DB
	var cache *pebble.Cache
	var err error
	go func() {
		defer close(opened)
		defer s.recoverWriteFailure(&err)
		options := s.buildOptions(fatal)
		options.ReadOnly = isReadOnly
		if isReadOnly {
			options.FS = optionsFilter{options.FS}
		}
		options.Cache = pebble.NewCache(options.CacheSize)
		defer options.Cache.Unref() // An open database has its own reference.
		cache = options.Cache
		database, err = pebble.Open(s.getDatabasePath(), options)
	}()
	select {
	case <-opened:
		s.database, s.blockCache = database, cache
		return err
	case <-fatal:
		// The cause is not wrapped, because a database that may still be open must not be quarantined.
		failure := fatalError{s.GetFailure().Error(), s.GetFailure()}
		return errors.Join(fmt.Errorf("%w: %w", errStillOpen, failure), s.files.GetWithheldError())
	}
}
