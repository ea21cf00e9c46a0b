package compact

import (
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/bufferpool"
)

// Table has each entry of many encoded fragments once. The zero value is empty. It is safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	// data is from bufferpool.
	data    []byte
	offsets map[xxh3.Uint128]int
}

// GetData returns the argument for Fragment.Decode. It is valid until the next fragment is encoded.
func (t *Table) GetData() []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.data
}

// appendReferences is AppendReferences for t.
func (t *Table) appendReferences(output []byte, entries [][]byte) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.offsets == nil {
		t.offsets = map[xxh3.Uint128]int{}
	}
	return AppendReferences(output, entries, t.offsets, func(entry []byte) int {
		t.data = bufferpool.Append(t.data, entry)
		return len(t.data) - len(entry)
	})
}

// AppendReferences appends the number of entries, and the offset and the size of each, as varints. offsets has the
// known entries by hash, and writeEntry returns the offset at which it has written another.
func AppendReferences(
	output []byte, entries [][]byte, offsets map[xxh3.Uint128]int, writeEntry func([]byte) int,
) []byte {
	output = binary.AppendUvarint(output, uint64(len(entries)))
	for _, entry := range entries {
		hash := xxh3.Hash128(entry)
		offset, isKnown := offsets[hash]
		if !isKnown {
			offset = writeEntry(entry)
			offsets[hash] = offset
		}
		output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(offset)), uint64(len(entry)))
	}
	return output
}
