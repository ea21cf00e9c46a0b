package raftstore

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/priority"
)

// RowRecovery returns the value of the attached row of key, whose read at location has failed with cause.
type RowRecovery func(ctx context.Context, key, location []byte, cause error) ([]byte, error)

// RowRead returns what values.ReadValue returns for location, which is that of the attached row of key.
type RowRead func(ctx context.Context, values *RowReader, key, location []byte) ([]byte, error)

// RowDeletions lists the attached rows that the commands of a state have given up.
type RowDeletions struct {
	// End is the last argument upper of Batch.DeleteAttachedRows, or nil.
	End []byte
	// Prefixes holds the arguments of Batch.DiscardAttachedRows.
	Prefixes [][]byte
}

// NewStateReader returns a state machine's view of generation in source. gate may be nil.
func NewStateReader(
	source pebble.Reader, files *RowFiles, generation uint32, gate *priority.Gate, recoverRow RowRecovery,
) *Reader {
	reader := NewReader(source, makeMachinePrefix(files.group, generation), gate)
	reader.rowFiles, reader.generation, reader.recoverRow = files, generation, recoverRow
	return reader
}

// NewStateBatch is NewStateReader for a state machine that also writes.
func NewStateBatch(
	writes *pebble.Batch, files *RowFiles, generation uint32, gate *priority.Gate, recoverRow RowRecovery,
) *Batch {
	return &Batch{Reader: *NewStateReader(writes, files, generation, gate, recoverRow), writes: writes}
}

// SetRowRead makes a result of NewStateReader read its attached rows with read.
func SetRowRead(reader *Reader, read RowRead) { reader.readRow = read }

// GetSource returns the snapshot or the batch that reader reads.
func GetSource(reader *Reader) pebble.Reader { return reader.source }

// HasMissedRow reports whether Reader.VisitAttachedRows has found no key or no value for a row in batch.
func HasMissedRow(batch *Batch) bool { return batch.hasMissingRow }

// GetRowDeletions returns what the commands in batch have given up.
func GetRowDeletions(batch *Batch) RowDeletions {
	return RowDeletions{End: batch.deletedRowsEnd, Prefixes: batch.discardedPrefixes}
}

// FinishApply adds applied and the RowDeletions to a result of NewStateBatch.
func FinishApply(batch *Batch, applied Position) {
	group, generation := batch.rowFiles.group, batch.generation
	batch.recordError(batch.writes.Set(makeAppliedKey(group, generation), codec.Encode(applied), nil))
	if batch.deletedRowsEnd != nil {
		batch.recordError(batch.writes.Set(makeDeletedRowsKey(group, generation), batch.deletedRowsEnd, nil))
	}
	batch.writeDiscardedPrefixes(group, generation)
}

// DiscardAttachedRows deletes the attached rows whose keys start with prefix, which no later command will read.
// Their space is freed some time after the commit.
func (b *Batch) DiscardAttachedRows(prefix []byte) {
	b.DeleteEach(prefix, GetPrefixEnd(prefix))
	b.discardedPrefixes = append(b.discardedPrefixes, slices.Clone(prefix))
}

// writeDiscardedPrefixes adds discardedPrefixes to the state, for the replicas that restart or install a snapshot. It
// removes those that DeleteAttachedRows has passed.
func (b *Batch) writeDiscardedPrefixes(group GroupID, generation uint32) {
	list := Batch{Reader: Reader{source: b.writes, prefix: makeDiscardedRowsPrefix(group, generation)}, writes: b.writes}
	for _, prefix := range b.discardedPrefixes {
		list.Set(prefix, nil)
	}
	if b.deletedRowsEnd != nil {
		list.DeleteEach(nil, b.deletedRowsEnd)
	}
	b.recordError(list.err)
}

// ReadRowDeletions returns what FinishApply has stored in generation.
func (s *Store) ReadRowDeletions(group GroupID, generation uint32) (deletions RowDeletions, err error) {
	if deletions.End, err = NewReader(s.database, nil, nil).Get(makeDeletedRowsKey(group, generation)); err != nil {
		return deletions, err
	}
	list := NewReader(s.database, makeDiscardedRowsPrefix(group, generation), nil)
	err = list.Scan(nil, nil, func(prefix, _ []byte) (bool, error) {
		deletions.Prefixes = append(deletions.Prefixes, slices.Clone(prefix))
		return true, nil
	})
	return deletions, err
}

// DeleteOlderStates deletes the generations of group below generation, without an fsync.
func (s *Store) DeleteOlderStates(group GroupID, generation uint32) error {
	batch := NewBatch(s.database.NewBatch())
	batch.DeleteRange(MakeStatePrefix(group, 0), MakeStatePrefix(group, generation))
	return s.CommitBatch(batch, pebble.NoSync)
}
