package shape

import (
	"slices"

	"flowdedup/internal/platform/model"
)

const partFilterBitCount = 1 << 21

// PartFilter is a Bloom filter of the parts of flows. The zero value is empty.
type PartFilter struct {
	// shared has those bits of all that were set more than once.
	all, shared partBits
}

type partBits [partFilterBitCount / 64]uint64

func listBitIndexes(part uint64) [2]uint64 {
	hash := model.MixBits(part)
	return [2]uint64{hash % partFilterBitCount, hash >> 32 % partFilterBitCount}
}

// AddFlow adds the parts of flow.
func (f *PartFilter) AddFlow(flow *Shape) {
	parts := flow.ListParts()
	for service := range flow.hashOmittedServices() {
		parts.Hashes = append(parts.Hashes, service)
	}
	for _, part := range slices.Compact(parts.Hashes) {
		for _, index := range listBitIndexes(part) {
			f.shared[index/64] |= f.all[index/64] & (1 << (index % 64))
			f.all[index/64] |= 1 << (index % 64)
		}
	}
}

func (b *partBits) lacksPart(part uint64) bool {
	indexes := listBitIndexes(part)
	return slices.ContainsFunc(indexes[:], func(index uint64) bool { return b[index/64]&(1<<(index%64)) == 0 })
}

// MayHaveWhole is false only if a FragmentSearch would not find candidate in the added flows. isAdded tells that
// candidate itself is one of them.
func (f *PartFilter) MayHaveWhole(candidate Parts, isAdded bool) bool {
	bits := &f.all
	if isAdded {
		bits = &f.shared
	}
	return !f.all.lacksPart(anyServicePart) || !slices.ContainsFunc(candidate.Hashes, func(part uint64) bool {
		return bits.lacksPart(part) && f.all.lacksPart(part&serviceMask)
	})
}
