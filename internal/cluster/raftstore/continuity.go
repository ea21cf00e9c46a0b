package raftstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble treats a damaged MANIFEST record as an unfinished write. It then opens without the tables that
// the record added, but with all newer writes, so a replica would have a current log and an incomplete
// state. To detect that, each batch sets lastBatchKey to its sequence number and adds 1 to batchCountKey.
// The two are equal exactly if the store holds a prefix of the batches.
const (
	batchCountKey = "c"
	lastBatchKey  = "d"
)

// counterMerger is a pebble.ValueMerger that sums varints.
type counterMerger struct{ sum uint64 }

func newCounterMerger(_, value []byte) (pebble.ValueMerger, error) {
	merger := &counterMerger{}
	return merger, merger.MergeNewer(value)
}

func (m *counterMerger) MergeNewer(value []byte) error {
	addend, _ := binary.Uvarint(value)
	m.sum += addend
	return nil
}

func (m *counterMerger) MergeOlder(value []byte) error { return m.MergeNewer(value) }

func (m *counterMerger) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendUvarint(nil, m.sum), nil, nil
}

// addSequenceNumber makes writes the next batch. The caller holds commitMutex until it is committed.
func (s *Store) addSequenceNumber(writes *pebble.Batch) error {
	if writes.Empty() {
		return nil
	}
	s.batchCount++
	return errors.Join(
		writes.Merge([]byte(batchCountKey), []byte{1}, nil),
		writes.Set([]byte(lastBatchKey), binary.AppendUvarint(nil, s.batchCount), nil),
	)
}

// checkContinuity sets batchCount, and returns a corruption error if a batch before the last is missing.
func (s *Store) checkContinuity() error {
	var values [2]uint64
	for index, key := range []string{batchCountKey, lastBatchKey} {
		value, err := (&Reader{source: s.database}).Get([]byte(key))
		if err != nil {
			return err
		}
		values[index], _ = binary.Uvarint(value)
	}
	if values[0] != values[1] {
		return fmt.Errorf("store holds %d of %d batches: %w", values[0], values[1], pebble.ErrCorruption)
	}
	s.batchCount = values[0]
	return nil
}

// checkVisibility returns a corruption error if a table is newer than Pebble's sequence number, which a damaged
// MANIFEST record can reset. The store would seem empty, and the table's keys would later replace newer writes.
func (s *Store) checkVisibility() error {
	snapshot := s.database.NewSnapshot()
	firstInvisible := s.database.Metrics().Snapshots.EarliestSeqNum
	levels, err := s.database.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= firstInvisible {
			err = fmt.Errorf("table %s has sequence number %d, but the store's next is %d: %w",
				table.FileNum, table.LargestSeqNum, firstInvisible, pebble.ErrCorruption)
		}
	}
	return errors.Join(err, snapshot.Close())
}
