package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"

	"github.com/cockroachdb/pebble/v2"
)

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
	if _, err := s.loadRecords(true); err != nil {
		return nil, err
	}
	if err := s.database.Close(); err != nil {
		return nil, err
	}
	// New damage can make the second replay of the write-ahead log end before the first one did.
	return s.loadRecords(false)
}

// loadRecords opens the database, checks it and returns its records. After an error the database is closed.
func (s *store) loadRecords(isReadOnly bool) (map[GroupID]replicaRecord, error) {
	if err := s.openInMode(isReadOnly); err != nil {
		return nil, err
	}
	records, err := readRecords(s.database)
	if err = cmp.Or(err, s.checkVisibility(), s.checkContinuity()); err != nil {
		return nil, cmp.Or(err, s.database.Close())
	}
	return records, nil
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
