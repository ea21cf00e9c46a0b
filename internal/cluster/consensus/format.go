package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
)

// formatVersion is the version of the keys and values in docs/formats/raft-store.md.
const formatVersion = 2

// The first byte of a key.
const (
	rowFileKeyTag     = 'f'
	logKeyTag         = 'l'
	quarantinedKeyTag = 'q'
	recordKeyTag      = 'r'
	stateKeyTag       = 's'
	rowKeyTag         = 'v'
)

// The first byte of a key within a state generation.
const (
	appliedKeyTag       = 'a'
	deletedRowsKeyTag   = 'd'
	machineKeyTag       = 'm'
	discardedRowsKeyTag = 'x'
)

const (
	entryHeaderSize = 9
	rowLocationSize = 28
)

// logPosition identifies a log entry.
type logPosition struct{ Term, Index uint64 }

// compare orders the last positions of two logs as a Raft election does.
func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// replicaRecord is the durable state of a replica, apart from its log and its state machine.
type replicaRecord struct {
	FormatVersion int
	ID            uint64
	// IsRemoved marks a tombstone, whose Membership directs outdated replicas to newer ones.
	IsRemoved          bool
	Term, Vote, Commit uint64
	// Truncated is the position before the first log entry.
	Truncated logPosition
	// Generation selects the key range of the state. A snapshot is received into the next one.
	Generation uint32
	// Membership is the newest that is known to be committed. It is empty before the first snapshot.
	Membership membership
	// Proposed is the membership of the log's last configuration entry, which is at ProposedIndex.
	Proposed      membership
	ProposedIndex uint64
}

func makeGroupKey(tag byte, group GroupID) []byte {
	return binary.BigEndian.AppendUint32([]byte{tag}, uint32(group))
}

func makeLogKey(group GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(makeGroupKey(logKeyTag, group), index)
}

func makeStatePrefix(group GroupID, generation uint32) []byte {
	return binary.BigEndian.AppendUint32(makeGroupKey(stateKeyTag, group), generation)
}

func makeAppliedKey(group GroupID, generation uint32) []byte {
	return append(makeStatePrefix(group, generation), appliedKeyTag)
}

func makeDeletedRowsKey(group GroupID, generation uint32) []byte {
	return append(makeStatePrefix(group, generation), deletedRowsKeyTag)
}

func makeDiscardedRowsPrefix(group GroupID, generation uint32) []byte {
	return append(makeStatePrefix(group, generation), discardedRowsKeyTag)
}

func makeRowFileKey(file *rowFile) []byte {
	return binary.BigEndian.AppendUint64(makeGroupKey(rowFileKeyTag, file.Group), file.Number)
}

func makeMachinePrefix(group GroupID, generation uint32) []byte {
	return append(makeStatePrefix(group, generation), machineKeyTag)
}

// rowLocation is the position of an attached row's value in a rowFile.
type rowLocation struct {
	fileNumber, checksum uint64
	offset               int64
	size                 int
}

func (l rowLocation) encode() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, rowLocationSize), l.fileNumber)
	data = binary.BigEndian.AppendUint64(data, uint64(l.offset))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, uint32(l.size)), l.checksum)
}

func decodeRowLocation(data []byte) (rowLocation, error) {
	if len(data) != rowLocationSize {
		return rowLocation{}, fmt.Errorf("row location has %d bytes: %w", len(data), pebble.ErrCorruption)
	}
	return rowLocation{
		fileNumber: binary.BigEndian.Uint64(data), offset: int64(binary.BigEndian.Uint64(data[8:])),
		size: int(binary.BigEndian.Uint32(data[16:])), checksum: binary.BigEndian.Uint64(data[20:]),
	}, nil
}

func (g *Group) writeEntry(batch *Batch, entry *raftpb.Entry) {
	header, body := append(binary.BigEndian.AppendUint64(nil, entry.GetTerm()), byte(getKind(entry))), getPayload(entry)
	if getKind(entry) == attachedEntry {
		keys, command := g.detachValues(batch, body)
		header, body = append(append(header, keys.data...), 0), command
		bufferpool.Put(keys.data)
	}
	batch.SetParts(makeLogKey(g.id, entry.GetIndex()), header, body)
}

// deleteEntries deletes the entries first to last. Frequent range tombstones would slow down every read.
func deleteEntries(batch *Batch, group GroupID, first, last uint64) {
	for index := first; index <= last; index++ {
		batch.Delete(makeLogKey(group, index))
	}
}

func deleteLog(batch *Batch, group GroupID) {
	prefix := makeGroupKey(logKeyTag, group)
	batch.DeleteRange(prefix, GetPrefixEnd(prefix))
}

// decodeEntry returns the entry of a log key, without its tag and group, and its value.
func decodeEntry(key, value []byte) (*raftpb.Entry, error) {
	if len(key) != 8 || len(value) < entryHeaderSize {
		return nil, fmt.Errorf("log entry %x has %d bytes: %w", key, len(value), pebble.ErrCorruption)
	}
	position := logPosition{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(key)}
	return copyEntry(position, entryKind(value[entryHeaderSize-1]), value[entryHeaderSize:]), nil
}

// decodeEntries calls decodeEntry for rows in the format of AttachedRows, which must be consecutive from firstIndex on.
func decodeEntries(rows []byte, firstIndex uint64) (entries []*raftpb.Entry, err error) {
	_, rowError := visitRows(rows, func(key, value []byte, _ int) {
		entry, decodeError := decodeEntry(key, value)
		if index := firstIndex + uint64(len(entries)); entry.GetIndex() != index {
			err = cmp.Or(err, decodeError, fmt.Errorf("entry %d is missing", index))
		}
		entries = append(entries, entry)
	})
	return entries, cmp.Or(err, rowError)
}

// scanEntries visits the group's consecutive entries from firstIndex on, until visit returns false.
func scanEntries(source pebble.Reader, group GroupID, firstIndex uint64, visit func(*raftpb.Entry) bool) error {
	reader := Reader{source: source, prefix: makeGroupKey(logKeyTag, group)}
	index := firstIndex
	return reader.Scan(binary.BigEndian.AppendUint64(nil, index), nil, func(key, value []byte) (bool, error) {
		entry, err := decodeEntry(key, value)
		if err != nil || entry.GetIndex() != index {
			return false, fmt.Errorf("entry %d of group %d is missing: %w", index, group, pebble.ErrCorruption)
		}
		index++
		return visit(entry), nil
	})
}

// readAppliedPosition returns the last entry applied to a state generation, or zero if there is none.
func readAppliedPosition(source pebble.Reader, group GroupID, generation uint32) (position logPosition, err error) {
	value, err := (&Reader{source: source}).Get(makeAppliedKey(group, generation))
	if value != nil && err == nil {
		err = codec.Decode(value, &position)
	}
	return position, err
}

func decodeRecord(value []byte) (record replicaRecord, err error) {
	if err = codec.Decode(value, &record); err == nil && record.FormatVersion != formatVersion {
		err = fmt.Errorf("%w %d: this build supports version %d", errUnsupportedVersion, record.FormatVersion, formatVersion)
	}
	return record, err
}

func readRecords(source pebble.Reader) (map[GroupID]replicaRecord, error) {
	records := map[GroupID]replicaRecord{}
	reader := Reader{source: source, prefix: []byte{recordKeyTag}}
	return records, reader.Scan(nil, nil, func(key, value []byte) (bool, error) {
		record, err := decodeRecord(value)
		records[GroupID(binary.BigEndian.Uint32(key))] = record
		return true, err
	})
}
