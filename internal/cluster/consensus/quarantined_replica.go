package consensus

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/platform/codec"
)

// quarantinedReplica describes a replica that salvageGroups has dropped. The store has it until the node has a log of
// the group again, so it is never older than another state of that node.
type quarantinedReplica struct {
	// Directory is the name of the quarantined database.
	Directory string
	Record    replicaRecord
	// Applied is zero if it is unreadable.
	Applied, Last logPosition
}

// describeReplica returns nil if the replica has no log, or the end of its log is unreadable.
func describeReplica(source pebble.Reader, group GroupID, record replicaRecord, directory string) *quarantinedReplica {
	replica := &quarantinedReplica{Directory: directory, Record: record, Last: record.Truncated}
	err := visitLogValues(source, group, max(record.Commit, record.Truncated.Index+1),
		func(key, value []byte) (bool, error) {
			entry, err := decodeEntry(key, value)
			replica.Last = logPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
			return true, err
		})
	if err != nil || replica.Last.Index < max(record.Commit, 1) {
		return nil
	}
	if applied, err := readAppliedPosition(source, group, record.Generation); err == nil {
		if replica.Applied = applied; applied.Index < record.Truncated.Index {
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

// visitLogValues is Reader.Scan for the consecutive entries from firstIndex on. Its lookups avoid the blocks of older
// tables, which may be damaged.
func visitLogValues(
	source pebble.Reader, group GroupID, firstIndex uint64, visit func(key, value []byte) (bool, error),
) error {
	reader := Reader{source: source, prefix: makeGroupKey(logKeyTag, group)}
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

func readQuarantinedReplicas(source pebble.Reader) (map[GroupID]*quarantinedReplica, error) {
	replicas := map[GroupID]*quarantinedReplica{}
	reader := Reader{source: source, prefix: []byte{quarantinedKeyTag}}
	return replicas, reader.Scan(nil, nil, func(key, value []byte) (bool, error) {
		replica := &quarantinedReplica{}
		if err := codec.Decode(value, replica); err != nil {
			return false, fmt.Errorf("decode quarantined replica %x: %w", key, err)
		}
		replicas[GroupID(binary.BigEndian.Uint32(key))] = replica
		return true, nil
	})
}

func (s *store) writeQuarantinedReplicas(replicas map[GroupID]*quarantinedReplica) error {
	batch := &Batch{writes: s.database.NewBatch()}
	for group, replica := range replicas {
		batch.Set(makeGroupKey(quarantinedKeyTag, group), codec.Encode(replica))
	}
	return s.commitBatch(batch, pebble.NoSync)
}
