package raftstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/host"
)

// One damaged block makes Pebble unusable, but has the keys of few groups. If the database still holds a prefix of its
// batches, each readable group is as valid as that of an old disk, and moves to a new database. Any other group keeps
// its attached rows, which its next snapshot then omits.

const (
	// salvageName is the new database, until the corrupt one has been quarantined.
	salvageName      = "salvage"
	salvageBatchSize = 4 << 20
)

// salvageGroups copies what is intact to salvageName, with an empty file in place of each file of attached rows. It
// returns the groups whose logs and states it has dropped. quarantine is the corrupt database's next name.
func (s *Store) salvageGroups(quarantine string) (dropped []GroupID, err error) {
	source, target := s.newSibling(databaseName), s.newSibling(salvageName)
	source.isSalvageSource = true
	defer source.recoverWriteFailure(&err)
	if err := source.openInMode(true); err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }() // It is read-only.
	records, err := salvageRecords(source.database)
	if err = cmp.Or(err, source.checkVisibility(), source.checkContinuity(), source.checkSalvageSpace()); err != nil {
		return nil, err
	}
	if err := target.openDatabase(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	quarantined, _ := readQuarantinedReplicas(source.database) // An unreadable one takes no part in a merge.
	for _, group := range slices.Sorted(maps.Keys(records)) {
		record := records[group]
		recordValue := codec.Encode(record)
		hasRows := target.copyGroupKeys(source, group, rowFileKeyTag, RowKeyTag) || group == MetadataGroup
		if !hasRows || !source.hasWholeLog(group, record) || !target.copyGroupKeys(source, group, LogKeyTag, StateKeyTag) {
			if replica := DescribeReplica(source.database, group, record, quarantine); replica != nil {
				quarantined[group] = replica
			}
			dropped, recordValue = append(dropped, group), codec.Encode(record.GetEmptySuccessor())
			if !hasRows ||
				group == MetadataGroup {
				continue
			}
		}
		batch := &Batch{writes: target.database.NewBatch()}
		batch.Set(MakeGroupKey(recordKeyTag, group), recordValue)
		if err := target.CommitBatch(batch, pebble.Sync); err != nil {
			return nil, err
		}
	}
	files, err := target.listRowFiles()
	for _, file := range files {
		name := s.disk.PathJoin(s.directory, salvageName, file.getName())
		err = errors.Join(err, pebblefs.SyncAndClose(s.disk.Create(name, vfs.WriteCategoryUnspecified)))
	}
	return dropped, errors.Join(err, target.writeQuarantinedReplicas(quarantined), target.GetFailure(),
		target.database.Flush(), host.SyncDirectory(s.disk, s.getPath(salvageName)), host.SyncDirectory(s.disk, s.directory))
}

// salvageRecords returns the readable records, and fails if there are none. A scan needs a block of every table, but a
// lookup only of the newest that has the key.
func salvageRecords(source pebble.Reader) (map[GroupID]Record, error) {
	records, err := readRecords(source)
	if err == nil || errors.Is(err, errUnsupportedVersion) {
		return records, err
	}
	const maxFailureCount = 64 // A failed lookup can take a tenth of a second.
	for group, failureCount := MetadataGroup, 0; group <= math.MaxUint16 && failureCount < maxFailureCount; group++ {
		if value, readError := (&Reader{source: source}).Get(MakeGroupKey(recordKeyTag, group)); readError != nil {
			failureCount++
		} else if value != nil {
			if records[group], err = decodeRecord(value); err != nil {
				break
			}
		}
	}
	return records, err
}

// newSibling returns a closed store for the database in the subdirectory name.
func (s *Store) newSibling(name string) *Store {
	sibling := newStore(s.disk, s.directory, name, s.logger)
	sibling.memoryBudget, sibling.diskBudget = s.memoryBudget, s.diskBudget
	return sibling
}

// checkSalvageSpace fails unless a copy fits, with its compactions. Writes to a full disk would wait for ever.
func (s *Store) checkSalvageSpace() error {
	s.measureUsage()
	usage, err := s.disk.GetDiskUsage(s.directory)
	if neededBytes := uint64(2 * s.storedBytes.Load()); err == nil && usage.AvailBytes < neededBytes {
		return fmt.Errorf("the file system has %d bytes free, but a copy needs %d", usage.AvailBytes, neededBytes)
	}
	return nil
}

func (s *Store) hasWholeLog(group GroupID, record Record) bool {
	lastIndex := record.Truncated.Index
	err := ScanEntries(s.database, group, lastIndex+1, func(entry *raftpb.Entry) bool {
		_, err := GetCommand(entry)
		lastIndex++
		return err == nil
	})
	return err == nil && lastIndex >= record.Commit
}

// copyGroupKeys copies either all or none of the keys of group with tags, and reports which. A failed write fails s.
func (s *Store) copyGroupKeys(source *Store, group GroupID, tags ...byte) (isCopied bool) {
	batch := &Batch{writes: s.database.NewBatch()}
	var err error
	for _, tag := range tags {
		prefix := MakeGroupKey(tag, group)
		reader := Reader{source: source.database, prefix: prefix}
		err = cmp.Or(err, reader.Scan(nil, nil, func(key, value []byte) (shouldContinue bool, err error) {
			batch.Set(append(prefix, key...), value)
			if batch.writes.Len() >= salvageBatchSize {
				err, batch = s.CommitBatch(batch, pebble.NoSync), &Batch{writes: s.database.NewBatch()}
			}
			return true, err
		}))
	}
	for index := 0; index < len(tags) && err != nil; index++ {
		batch.DeleteRange(MakeGroupKey(tags[index], group), MakeGroupKey(tags[index], group+1))
	}
	return s.CommitBatch(batch, pebble.NoSync) == nil && err == nil
}

// installSalvage moves the files of attached rows from the directory quarantine to the salvaged database, and makes
// that the store's. A start repeats it after a crash.
func (s *Store) installSalvage(quarantine string) error {
	names, err := s.disk.List(s.getPath(salvageName))
	if err != nil {
		return err
	}
	quarantined, err := s.disk.List(s.getPath(quarantine))
	for _, name := range quarantined {
		if err == nil && path.Ext(name) == rowFileExtension && slices.Contains(names, name) {
			err = s.disk.Rename(s.disk.PathJoin(s.directory, quarantine, name), s.disk.PathJoin(s.directory, salvageName, name))
		}
	}
	if err = cmp.Or(err, host.SyncDirectory(s.disk, s.getPath(salvageName))); err != nil {
		return err
	}
	if err := s.disk.Rename(s.getPath(salvageName), s.getPath(databaseName)); err != nil {
		return err
	}
	return host.SyncDirectory(s.disk, s.directory)
}
