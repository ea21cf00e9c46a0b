package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/platform/bufferpool"
)

// attachedEntryType marks an entry that has AttachedRows, an empty key and then a command, which may be empty.
const attachedEntryType raftpb.EntryType = 3

// AttachedRows are keys of the state machine that accompany a proposal. A replica writes them to its state when it
// appends the entry, and its log keeps only the keys, so each value is written once instead of twice.
//
// The rows therefore exist when the entry is applied, but may also exist earlier, or remain from an entry that never
// commits. A key must be unique to its value, and be read or deleted only on behalf of the proposal's command or a
// later one. The zero value is empty.
type AttachedRows struct{ data []byte }

// AddRow copies key, which is not empty, and value.
func (r *AttachedRows) AddRow(key, value []byte) {
	r.data = bufferpool.Resize(r.data, len(r.data)+2*binary.MaxVarintLen32+len(key)+len(value))[:len(r.data)]
	r.data = protowire.AppendBytes(protowire.AppendBytes(r.data, key), value)
}

// GetSize returns the encoded size of the rows.
func (r *AttachedRows) GetSize() int { return len(r.data) }

// encodeEntry recycles the memory of r, which must not be used afterwards.
func (r *AttachedRows) encodeEntry(command []byte) []byte {
	defer bufferpool.Put(r.data)
	return bytes.Join([][]byte{r.data, command}, []byte{0})
}

// visitAttachedRows decodes the data of an entry of attachedEntryType.
func visitAttachedRows(data []byte, visit func(key, value []byte)) (command []byte, err error) {
	for {
		key, keySize := protowire.ConsumeBytes(data)
		if keySize == 1 {
			return data[keySize:], nil
		}
		value, valueSize := protowire.ConsumeBytes(data[max(keySize, 0):])
		if valueSize < 0 {
			return nil, fmt.Errorf("attached row %x is truncated: %w", key, pebble.ErrCorruption)
		}
		visit(key, value)
		data = data[keySize+valueSize:]
	}
}

// getCommand returns the state machine's command in entry, which is empty if there is none.
func getCommand(entry *raftpb.Entry) (command []byte, err error) {
	switch entry.GetType() {
	case raftpb.EntryNormal:
		command = entry.Data
	case attachedEntryType:
		command, err = visitAttachedRows(entry.Data, func(_, _ []byte) {})
	}
	return command, err
}

// detachValues writes the attached rows of data under prefix, and returns data with sizes in place of values.
func detachValues(batch *Batch, prefix, data []byte) []byte {
	var keys AttachedRows
	command, err := visitAttachedRows(data, func(key, value []byte) {
		batch.Set(append(prefix, key...), value)
		keys.AddRow(key, binary.AppendUvarint(nil, uint64(len(value))))
	})
	batch.err = errors.Join(batch.err, err)
	return keys.encodeEntry(command)
}

// attachValues is the inverse of detachValues. It omits the rows that have been deleted.
func attachValues(state *Reader, entry *raftpb.Entry) (isWhole bool, err error) {
	if entry.GetType() != attachedEntryType {
		return true, nil
	}
	var keys [][]byte
	command, err := visitAttachedRows(entry.Data, func(key, _ []byte) { keys = append(keys, key) })
	if err != nil {
		return false, err
	}
	rows, foundCount := AttachedRows{}, 0
	err = state.VisitValues(keys, func(index int, value []byte) {
		rows.AddRow(keys[index], value)
		foundCount++
	})
	entry.Data = rows.encodeEntry(command)
	return foundCount == len(keys), err
}

// getDetachedSize returns the size of the values that detachValues has removed from entry.
func getDetachedSize(entry *raftpb.Entry) (size int64) {
	if entry.GetType() == attachedEntryType {
		// Reading or applying the entry reports the error.
		_, _ = visitAttachedRows(entry.Data, func(_, value []byte) {
			valueSize, _ := binary.Uvarint(value)
			size += int64(valueSize)
		})
	}
	return size
}
