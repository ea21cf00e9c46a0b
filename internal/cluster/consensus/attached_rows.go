package consensus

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

// GetSize returns the encoded size of the rows.
func (r *AttachedRows) GetSize() int { return len(r.data) }

// encodeEntry returns an attachedEntry in the pooled memory of r, which must not be used afterwards.
func (r *AttachedRows) encodeEntry(command []byte) *raftpb.Entry {
	return newEntry(attachedEntry, bufferpool.Append(bufferpool.Append(r.data, []byte{0}), command))
}

// visitRows decodes rows up to an empty key or the end of data, and returns their size. endOffset follows value.
func visitRows(data []byte, visit func(key, value []byte, endOffset int)) (size int, err error) {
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

// splitEntry decodes the payload of an attachedEntry.
func splitEntry(data []byte, visit func(key, value []byte)) (rows, command []byte, err error) {
	size, err := visitRows(data, func(key, value []byte, _ int) { visit(key, value) })
	return data[:size], data[min(size+1, len(data)):], err
}

func (b *Batch) setRows(prefix, rows []byte) {
	_, err := visitRows(rows, func(key, value []byte, _ int) { b.Set(append(prefix, key...), value) })
	b.recordError(err)
}

// getRowLocations returns the view of r that has the rowLocation of each attached row.
func (r *Reader) getRowLocations() *Reader {
	return &Reader{source: r.source, prefix: makeGroupKey(rowKeyTag, r.rowFiles.group), gate: r.gate, ctx: r.ctx}
}

// VisitAttachedRows is VisitValues for attached rows, in any order.
func (r *Reader) VisitAttachedRows(keys [][]byte, visit func(index int, value []byte)) error {
	values, missing, foundCount := rowReader{files: r.rowFiles}, slices.Clone(keys), 0
	visitFound := func(index int, value []byte) {
		foundCount++
		visit(index, value)
	}
	defer values.close()
	var readError error
	err := r.getRowLocations().VisitValues(keys, func(index int, location []byte) {
		if missing[index] = nil; readError == nil {
			var value []byte
			if value, readError = values.readValue(location); errors.Is(readError, errRowUnreadable) {
				value, readError = r.recoverRow(r.ctx, keys[index], location, readError)
			}
			if readError == nil {
				visitFound(index, value)
			}
		}
	})
	if err = cmp.Or(readError, err, r.VisitValues(missing, visitFound)); foundCount < len(keys) {
		r.hasMissingRow = r.hasMissingRow || err == nil || errors.Is(err, errRowLost)
	}
	return err
}

// DeleteAttachedRows is DeleteRange for attached rows, none of which is below lower. upper must not decrease between
// calls. The rows disappear some time after the commit.
func (b *Batch) DeleteAttachedRows(lower, upper []byte) {
	b.DeleteRange(lower, upper)
	b.deletedRowsEnd = slices.Clone(upper)
}

// queueRowDeletion deletes the attached rows in files that are below upper, which is unbounded if nil.
func (g *Group) queueRowDeletion(upper []byte) {
	var obsolete []rowFile
	g.service.writes.pushItems(logWrite{
		write:     func(batch *Batch) { obsolete = g.rowFiles.deleteRows(batch, upper) },
		onDurable: func() { g.fileRemovals.pushItems(obsolete...) },
	})
}

// detachValues stores the attached rows of an entry's payload, and returns them with sizes in place of values.
func (g *Group) detachValues(batch *Batch, data []byte) (keys AttachedRows, command []byte) {
	rows, command, err := splitEntry(data, func(key, value []byte) {
		keys.AddRow(key, binary.AppendUvarint(nil, uint64(len(value))))
	})
	batch.recordError(err)
	batch.recordError(g.rowFiles.appendRows(batch, rows))
	return keys, command
}

// attachValues is the inverse of detachValues. It omits the rows that have been deleted.
func attachValues(state *Reader, entry *raftpb.Entry) (isWhole bool, err error) {
	if getKind(entry) != attachedEntry {
		return true, nil
	}
	var keys [][]byte
	_, command, err := splitEntry(getPayload(entry), func(key, _ []byte) { keys = append(keys, key) })
	rows, foundCount := AttachedRows{}, 0
	err = errors.Join(err, state.VisitAttachedRows(keys, func(index int, value []byte) {
		rows.AddRow(keys[index], value)
		foundCount++
	}))
	entry.Data = rows.encodeEntry(command).Data
	return foundCount == len(keys), err
}

// getDetachedSize returns the size of the values that detachValues has removed from entry.
func getDetachedSize(entry *raftpb.Entry) (size int64) {
	if getKind(entry) == attachedEntry {
		// Reading or applying the entry reports the error.
		_, _, _ = splitEntry(getPayload(entry), func(_, value []byte) {
			valueSize, _ := binary.Uvarint(value)
			size += int64(valueSize)
		})
	}
	return size
}
