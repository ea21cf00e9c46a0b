package raftstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/platform/codec"
)

// QuarantinedReplica describes a replica that salvageGroups has dropped. The store has it until the node has a log of
// the group again, so it is never older than another state of that node.
type QuarantinedReplica struct {
	// Directory is the name of the quarantined database.
	Directory string
	Record    Record
	// Applied is zero if it is unreadable.
	Applied, Last Position
}

// DescribeReplica returns nil if the replica has no log, or the end of its log is unreadable.
func DescribeReplica(source pebble.Reader, group GroupID, record Record, directory string) *QuarantinedReplica {
	replica := &QuarantinedReplica{Directory: directory, Record: record, Last: record.Truncated}
	err := VisitLogValues(source, group, max(record.Commit, record.Truncated.Index+1),
		func(key, value []byte) (bool, error) {
			entry, err := DecodeEntry(key, value)
			replica.Last = Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
			return true, err
		})
	if err != nil || replica.Last.Index < max(record.Commit, 1) {
		return nil
	}
	if applied, err := ReadAppliedPosition(source, group, record.Generation); err == nil {
		replica.Applied = applied
		if applied.Index < record.Truncated.Index {
			replica.Applied = record.Truncated
		}
	}
	return replica
}

// lookUpKey is Reader.Get, which ignores the Bloom filters of the last level. After an error, it uses those to prove
// that key is absent.
func lookUpKey(reader *Reader, key []byte) ([]byte, error) {
	value, err := reader.Get(key)
	if err != nil {
		err = reader.VisitValues([][]byte{key}, func(_ int, found []byte) { value = append([]byte{}, found...) })
	}
	return value, err
}

// VisitLogValues is Reader.Scan for the consecutive entries from firstIndex on. Its lookups avoid the blocks of older
// tables, which may be damaged.
func VisitLogValues(
	source pebble.Reader, group GroupID, firstIndex uint64, visit func(key, value []byte) (bool, error),
) error {
	reader := Reader{source: source, prefix: MakeGroupKey(LogKeyTag, group)}
	for index := firstIndex; ; index++ {
		key := binary.BigEndian.AppendUint64(nil, index)
		value, err := lookUpKey(&reader, key)
		if value == nil || err != nil {
			return err
		}
		if shouldContinue, err := visit(key, value); !shouldContinue || err != nil {
			return err
		}
	}
}

func readQuarantinedReplicas(source pebble.Reader) (map[GroupID]*QuarantinedReplica, error) {
	replicas := map[GroupID]*QuarantinedReplica{}
	reader := Reader{source: source, prefix: []byte{quarantinedKeyTag}}
	return replicas, reader.Scan(nil, nil, func(key, value []byte) (bool, error) {
		replica := &QuarantinedReplica{}
		if err := codec.Decode(value, replica); err != nil {
			return false, fmt.Errorf("decode quarantined replica %x: %w", key, err)
		}
		replicas[GroupID(binary.BigEndian.Uint32(key))] = replica
		return true, nil
	})
}

func (s *Store) writeQuarantinedReplicas(replicas map[GroupID]*QuarantinedReplica) error {
	batch := &Batch{writes: s.database.NewBatch()}
	for group, replica := range replicas {
		batch.Set(MakeGroupKey(quarantinedKeyTag, group), codec.Encode(replica))
	}
	return s.CommitBatch(batch, pebble.NoSync)
}

// DeleteQuarantinedReplica forgets the quarantined replica of group. Its files stay.
func DeleteQuarantinedReplica(batch *Batch, group GroupID) {
	batch.Delete(MakeGroupKey(quarantinedKeyTag, group))
}

// UseQuarantine calls use with the read-only database of replica, if that still holds a prefix of its batches. Calls
// must not overlap.
func (s *Store) UseQuarantine(group GroupID, replica *QuarantinedReplica, use func(*pebble.DB) error) (err error) {
	source := s.newSibling(replica.Directory)
	source.isSalvageSource = true
	defer source.recoverWriteFailure(&err)
	if err := source.openInMode(true); err != nil {
		return err
	}
	defer func() { _ = source.Close() }() // It is read-only.
	// Further damage since the quarantine could have removed batches.
	current := DescribeReplica(source.database, group, replica.Record, replica.Directory)
	if current == nil || current.Applied != replica.Applied || current.Last != replica.Last {
		return fmt.Errorf("the replica in %s has changed since its quarantine", replica.Directory)
	}
	if err := errors.Join(source.checkVisibility(), source.checkContinuity()); err != nil {
		return err
	}
	return use(source.database)
}
