package raftstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/platform/bufferpool"
)

// AttachedRows are immutable values that accompany a proposal. A replica writes each to a file when it appends the
// entry, and never again. The state machine uses them through Reader.VisitAttachedRows and Batch.DeleteAttachedRows.
//
// The rows therefore exist when the entry is applied, but may also exist earlier, or remain from an entry that never
// commits. A key must be unique to its value, and be read only on behalf of the proposal's command or a later one.
// The zero value is empty.
type AttachedRows struct{ data []byte }

// AddRow copies key, which is not empty, and value.
func (r *AttachedRows) AddRow(key, value []byte) {
	r.data = bufferpool.Resize(r.data, len(r.data)+2*binary.MaxVarintLen32+len(key)+len(value))[:len(r.data)]
	r.data = protowire.AppendBytes(protowire.AppendBytes(r.data, key), value)
}

// GetBytes returns the memory of r.
func (r *AttachedRows) GetBytes() []byte { return r.data }

// GetSize returns the encoded size of the rows.
func (r *AttachedRows) GetSize() int { return len(r.data) }

// EncodeEntry returns an AttachedEntry in the pooled memory of r, which must not be used afterwards.
func (r *AttachedRows) EncodeEntry(command []byte) *raftpb.Entry {
	return NewEntry(AttachedEntry, bufferpool.Append(bufferpool.Append(r.data, []byte{0}), command))
}

// VisitRows decodes rows up to an empty key or the end of data, and returns their size. endOffset follows value.
func VisitRows(data []byte, visit func(key, value []byte, endOffset int)) (size int, err error) {
	for size < len(data) && data[size] != 0 {
		key, keySize := protowire.ConsumeBytes(data[size:])
		value, valueSize := protowire.ConsumeBytes(data[size+max(keySize, 0):])
		if valueSize < 0 {
			return size, fmt.Errorf("row %x is truncated: %w", key, pebble.ErrCorruption)
		}
		size += keySize + valueSize
		visit(key, value, size)
	}
	return size, nil
}

// SplitEntry decodes the payload of an AttachedEntry.
func SplitEntry(data []byte, visit func(key, value []byte)) (rows, command []byte, err error) {
	size, err := VisitRows(data, func(key, value []byte, _ int) { visit(key, value) })
	return data[:size], data[min(size+1, len(data)):], err
}

// WriteAttachedRows stores encoded rows. Only the log writer calls it.
func (f *RowFiles) WriteAttachedRows(batch *Batch, rows []byte) {
	batch.recordError(f.appendRows(batch, rows))
}

// SetRows stores each of rows, which are in the format of AttachedRows, under prefix and its key.
func (b *Batch) SetRows(prefix, rows []byte) {
	_, err := VisitRows(rows, func(key, value []byte, _ int) { b.Set(append(prefix, key...), value) })
	b.recordError(err)
}

// getRowLocations returns the view of r that has the RowLocation of each attached row.
func (r *Reader) getRowLocations() *Reader {
	return &Reader{source: r.source, prefix: MakeGroupKey(RowKeyTag, r.rowFiles.group), gate: r.gate, ctx: r.ctx}
}

// VisitAttachedRows is VisitValues for attached rows, in any order.
func (r *Reader) VisitAttachedRows(keys [][]byte, visit func(index int, value []byte)) error {
	values, missing, foundCount := RowReader{files: r.rowFiles}, slices.Clone(keys), 0
	visitFound := func(index int, value []byte) {
		foundCount++
		visit(index, value)
	}
	defer values.Close()
	var readError error
	err := r.getRowLocations().VisitValues(keys, func(index int, location []byte) {
		missing[index] = nil
		if readError == nil {
			var value []byte
			if r.readRow != nil {
				value, readError = r.readRow(r.ctx, &values, keys[index], location)
			} else {
				value, readError = values.ReadValue(location)
			}
			if errors.Is(readError, ErrRowUnreadable) {
				value, readError = r.recoverRow(r.ctx, keys[index], location, readError)
			}
			if readError == nil {
				visitFound(index, value)
			}
		}
	})
	if err = cmp.Or(readError, err, r.VisitValues(missing, visitFound)); foundCount < len(keys) {
		r.hasMissingRow = r.hasMissingRow || err == nil || errors.Is(err, ErrRowLost)
	}
	return err
}

// DeleteAttachedRows is DeleteRange for attached rows, none of which is below lower. upper must not decrease between
// calls. The rows disappear some time after the commit.
func (b *Batch) DeleteAttachedRows(lower, upper []byte) {
	b.DeleteRange(lower, upper)
	b.deletedRowsEnd = slices.Clone(upper)
}

// detachValues stores the attached rows of an entry's payload, and returns them with sizes in place of values.
func (f *RowFiles) detachValues(batch *Batch, data []byte) (keys AttachedRows, command []byte) {
	rows, command, err := SplitEntry(data, func(key, value []byte) {
		keys.AddRow(key, binary.AppendUvarint(nil, uint64(len(value))))
	})
	batch.recordError(err)
	f.WriteAttachedRows(batch, rows)
	return keys, command
}

// AttachValues is the inverse of detachValues. It omits the rows that have been deleted.
func AttachValues(state *Reader, entry *raftpb.Entry) (isWhole bool, err error) {
	if GetKind(entry) != AttachedEntry {
		return true, nil
	}
	var keys [][]byte
	_, command, err := SplitEntry(GetPayload(entry), func(key, _ []byte) { keys = append(keys, key) })
	rows, foundCount := AttachedRows{}, 0
	err = errors.Join(err, state.VisitAttachedRows(keys, func(index int, value []byte) {
		rows.AddRow(keys[index], value)
		foundCount++
	}))
	entry.Data = rows.EncodeEntry(command).Data
	return foundCount == len(keys), err
}

// GetDetachedSize returns the size of the values that detachValues has removed from entry.
func GetDetachedSize(entry *raftpb.Entry) (size int64) {
	if GetKind(entry) == AttachedEntry {
		// Reading or applying the entry reports the error.
		_, _, _ = SplitEntry(GetPayload(entry), func(_, value []byte) {
			valueSize, _ := binary.Uvarint(value)
			size += int64(valueSize)
		})
	}
	return size
}
