package raftstore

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
	LogKeyTag         = 'l'
	quarantinedKeyTag = 'q'
	recordKeyTag      = 'r'
	StateKeyTag       = 's'
	RowKeyTag         = 'v'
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

// GroupID identifies a Raft group within the cluster.
type GroupID uint32

// MetadataGroup is the group that holds the cluster metadata.
const MetadataGroup GroupID = 0

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// Compare orders the last positions of two logs as a Raft election does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Record is the durable state of a replica, apart from its log and its state machine.
type Record struct {
	FormatVersion int
	ID            uint64
	// IsRemoved marks a tombstone, whose Membership directs outdated replicas to newer ones.
	IsRemoved          bool
	Term, Vote, Commit uint64
	// Truncated is the position before the first log entry.
	Truncated Position
	// Generation selects the key range of the state. A snapshot is received into the next one.
	Generation uint32
	// Membership is the newest that is known to be committed. It is empty before the first snapshot.
	Membership Membership
	// Proposed is the membership of the log's last configuration entry, which is at ProposedIndex.
	Proposed      Membership
	ProposedIndex uint64
}

// MakeGroupKey returns the prefix of the keys of group with tag.
func MakeGroupKey(tag byte, group GroupID) []byte {
	return binary.BigEndian.AppendUint32([]byte{tag}, uint32(group))
}

func makeLogKey(group GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(MakeGroupKey(LogKeyTag, group), index)
}

// MakeStatePrefix returns the prefix of all keys of a state generation.
func MakeStatePrefix(group GroupID, generation uint32) []byte {
	return binary.BigEndian.AppendUint32(MakeGroupKey(StateKeyTag, group), generation)
}

func makeAppliedKey(group GroupID, generation uint32) []byte {
	return append(MakeStatePrefix(group, generation), appliedKeyTag)
}

func makeDeletedRowsKey(group GroupID, generation uint32) []byte {
	return append(MakeStatePrefix(group, generation), deletedRowsKeyTag)
}

func makeDiscardedRowsPrefix(group GroupID, generation uint32) []byte {
	return append(MakeStatePrefix(group, generation), discardedRowsKeyTag)
}

func makeRowFileKey(file *RowFile) []byte {
	return binary.BigEndian.AppendUint64(MakeGroupKey(rowFileKeyTag, file.Group), file.Number)
}

func makeMachinePrefix(group GroupID, generation uint32) []byte {
	return append(MakeStatePrefix(group, generation), machineKeyTag)
}

// RowLocation is the position of an attached row's value in a RowFile.
type RowLocation struct {
	FileNumber, checksum uint64
	offset               int64
	Size                 int
}

func (l RowLocation) encode() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, rowLocationSize), l.FileNumber)
	data = binary.BigEndian.AppendUint64(data, uint64(l.offset))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, uint32(l.Size)), l.checksum)
}

// DecodeRowLocation decodes the value of a key with RowKeyTag.
func DecodeRowLocation(data []byte) (RowLocation, error) {
	if len(data) != rowLocationSize {
		return RowLocation{}, fmt.Errorf("row location has %d bytes: %w", len(data), pebble.ErrCorruption)
	}
	return RowLocation{
		FileNumber: binary.BigEndian.Uint64(data), offset: int64(binary.BigEndian.Uint64(data[8:])),
		Size: int(binary.BigEndian.Uint32(data[16:])), checksum: binary.BigEndian.Uint64(data[20:]),
	}, nil
}

// WriteEntry adds entry to the group's log, and stores its attached rows. Only the log writer calls it.
func (f *RowFiles) WriteEntry(batch *Batch, entry *raftpb.Entry) {
	header, body := append(binary.BigEndian.AppendUint64(nil, entry.GetTerm()), byte(GetKind(entry))), GetPayload(entry)
	if GetKind(entry) == AttachedEntry {
		keys, command := f.detachValues(batch, body)
		header, body = append(append(header, keys.data...), 0), command
		bufferpool.Put(keys.data)
	}
	batch.SetParts(makeLogKey(f.group, entry.GetIndex()), header, body)
}

// DeleteEntries deletes the entries first to last. Frequent range tombstones would slow down every read.
func DeleteEntries(batch *Batch, group GroupID, first, last uint64) {
	for index := first; index <= last; index++ {
		batch.Delete(makeLogKey(group, index))
	}
}

// DeleteLog deletes all entries of group.
func DeleteLog(batch *Batch, group GroupID) {
	prefix := MakeGroupKey(LogKeyTag, group)
	batch.DeleteRange(prefix, GetPrefixEnd(prefix))
}

// DecodeEntry returns the entry of a log key, without its tag and group, and its value.
func DecodeEntry(key, value []byte) (*raftpb.Entry, error) {
	if len(key) != 8 || len(value) < entryHeaderSize {
		return nil, fmt.Errorf("log entry %x has %d bytes: %w", key, len(value), pebble.ErrCorruption)
	}
	position := Position{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(key)}
	return CopyEntry(position, EntryKind(value[entryHeaderSize-1]), value[entryHeaderSize:]), nil
}

// DecodeEntries calls DecodeEntry for rows in the format of AttachedRows, which must be consecutive from firstIndex on.
func DecodeEntries(rows []byte, firstIndex uint64) (entries []*raftpb.Entry, err error) {
	_, rowError := VisitRows(rows, func(key, value []byte, _ int) {
		entry, decodeError := DecodeEntry(key, value)
		if index := firstIndex + uint64(len(entries)); entry.GetIndex() != index {
			err = cmp.Or(err, decodeError, fmt.Errorf("entry %d is missing", index))
		}
		entries = append(entries, entry)
	})
	return entries, cmp.Or(err, rowError)
}

// ScanEntries visits the group's consecutive entries from firstIndex on, until visit returns false.
func ScanEntries(source pebble.Reader, group GroupID, firstIndex uint64, visit func(*raftpb.Entry) bool) error {
	reader := Reader{source: source, prefix: MakeGroupKey(LogKeyTag, group)}
	index := firstIndex
	return reader.Scan(binary.BigEndian.AppendUint64(nil, index), nil, func(key, value []byte) (bool, error) {
		entry, err := DecodeEntry(key, value)
		if err != nil || entry.GetIndex() != index {
			return false, fmt.Errorf("entry %d of group %d is missing: %w", index, group, pebble.ErrCorruption)
		}
		index++
		return visit(entry), nil
	})
}

// ReadAppliedPosition returns the last entry applied to a state generation, or zero if there is none.
func ReadAppliedPosition(source pebble.Reader, group GroupID, generation uint32) (position Position, err error) {
	value, err := (&Reader{source: source}).Get(makeAppliedKey(group, generation))
	if value != nil && err == nil {
		err = codec.Decode(value, &position)
	}
	return position, err
}

func decodeRecord(value []byte) (record Record, err error) {
	if err = codec.Decode(value, &record); err == nil && record.FormatVersion != formatVersion {
		err = fmt.Errorf("%w %d: this build supports version %d", errUnsupportedVersion, record.FormatVersion, formatVersion)
	}
	return record, err
}

func readRecords(source pebble.Reader) (map[GroupID]Record, error) {
	records := map[GroupID]Record{}
	reader := Reader{source: source, prefix: []byte{recordKeyTag}}
	return records, reader.Scan(nil, nil, func(key, value []byte) (bool, error) {
		record, err := decodeRecord(value)
		records[GroupID(binary.BigEndian.Uint32(key))] = record
		return true, err
	})
}

// GetEmptySuccessor returns the record of the same replica after the loss of its log and its state.
func (r *Record) GetEmptySuccessor() Record {
	return Record{FormatVersion: formatVersion, ID: r.ID, Generation: r.Generation + 2}
}

// GetFoundingPosition returns the position after which a founder's log starts. It is not zero, so that
// every later replica begins with a snapshot, which includes the membership.
func GetFoundingPosition() Position { return Position{Term: 1, Index: 1} }

// WriteRecord stores the record of group.
func WriteRecord(batch *Batch, group GroupID, record Record) {
	record.FormatVersion = formatVersion
	batch.Set(MakeGroupKey(recordKeyTag, group), codec.Encode(record))
}
