package fingerprint

import (
	"math/bits"
	"slices"
)

// markCrowdedNodes sets isCrowded in the nodes with more than maxCount children, and empties siblingSlots for those
// children. Most traces have no such node, and then pay only for this loop.
func (h *Hasher) markCrowdedNodes(maxCount int) {
	childCount := 0
	for index := firstSpanNode; index < len(h.nodes); index++ {
		if parent := &h.nodes[index]; int(parent.pendingChildren) > maxCount {
			parent.isCrowded = true
			childCount += int(parent.pendingChildren)
		}
	}
	if childCount > 0 {
		slotCount := 2 << bits.Len(uint(childCount))
		h.siblingSlots = slices.Grow(h.siblingSlots[:0], slotCount)[:slotCount]
		clear(h.siblingSlots)
	}
}

// countEqualSiblings returns the number of children of one parent that have been passed with hash, including the
// node at index. The first of them keeps the hash in its sum, and the negated count in its pendingChildren.
func (h *Hasher) countEqualSiblings(index int32, hash digest) int {
	child := &h.nodes[index]
	for position := h.hashKey(hash.low + uint64(child.parent)); ; position++ {
		slot := &h.siblingSlots[position&uint64(len(h.siblingSlots)-1)]
		if *slot == 0 {
			*slot, child.sum = index, hash
		}
		if first := &h.nodes[*slot]; first.sum == hash && first.parent == child.parent {
			first.pendingChildren--
			return int(-first.pendingChildren)
		}
	}
}
