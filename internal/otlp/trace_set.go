package otlp

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"flowdedup/internal/platform/model"
)

// traceSet is a hash table that finds trace IDs in a list. Most lookups fail, so the table is sparse.
type traceSet struct {
	ids []model.TraceID
	// slots has indexes in ids plus one, or zero.
	slots []uint32
	// seeds are random, because clients choose trace IDs.
	seeds [2]uint64
}

// setIDs replaces the content with ids, which it retains.
func (s *traceSet) setIDs(ids []model.TraceID) {
	const minSlotCount, slotsPerID = 256, 4
	s.ids, s.seeds = ids, [2]uint64{rand.Uint64(), rand.Uint64()}
	s.slots = append(s.slots[:0], make([]uint32, 1<<bits.Len(uint(max(slotsPerID*len(ids), minSlotCount))))...)
	for index := range ids {
		if slot := s.findSlot(&ids[index]); *slot == 0 {
			*slot = uint32(index + 1)
		}
	}
}

// findSlot returns the slot of the first occurrence of id, or an empty one.
func (s *traceSet) findSlot(id *model.TraceID) *uint32 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:])^s.seeds[0], binary.LittleEndian.Uint64(id[8:])^s.seeds[1])
	for position := (high ^ low) * goldenRatio >> 32; ; position++ {
		if slot := &s.slots[position&uint64(len(s.slots)-1)]; *slot == 0 || s.ids[*slot-1] == *id {
			return slot
		}
	}
}
