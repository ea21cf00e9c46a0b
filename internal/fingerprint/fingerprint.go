// Package fingerprint computes the identity of a flow from the span summaries of one trace.
//
// The spans form a forest with one node per span ID. A node's hash covers its labels and the sum
// of its children's hashes, so sibling order is ignored and sibling multiplicity counts. Nodes are
// hashed from the leaves up, without recursion; those that remain lie on parent cycles.
//
// Fingerprints are stored and compared across releases. docs/formats/fingerprint.md defines them.
package fingerprint

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/model"
	"flowdedup/internal/summary"
)

// Shape is the identity of a trace.
type Shape struct {
	Fingerprint model.Fingerprint
	// IsComplete is true if the trace has one root and no orphan.
	IsComplete bool
	// SpanCount counts copies of a span once.
	SpanCount int
}

// The first word of a hash input.
const (
	singleSpanDomain  = 1
	sharedNodeDomain  = 2
	sharedLabelDomain = 3
)

// Values of node.parent that are not node indexes.
const (
	rootParent   = -1
	orphanParent = -2
)

// hashedNode is the value of node.pendingChildren once the node's hash has been added to its parent.
const hashedNode = -1

// digest is a 128-bit hash, or a sum of hashes modulo 2^128.
type digest struct{ low, high uint64 }

// node holds the spans that share a span ID.
type node struct {
	id uint64
	// sum covers the hashes of the children and, if isShared, of the labels.
	sum             digest
	firstSpan       int32
	parent          int32
	pendingChildren int32
	isShared        bool
}

// Hasher holds buffers that Compute reuses. The zero value is ready for use by one goroutine.
type Hasher struct {
	nodes []node
	// slots is an open-addressing table from span ID to node index plus one.
	slots []int32
	// seed randomizes slots, so that no fixed set of span IDs causes long probe sequences.
	seed uint64
	// sharers holds the spans that differ from the first span with their ID.
	sharers []summary.Span
}

// Compute returns the shape of the trace that consists of spans, in any order. It reads the fields
// ID, ParentID, Label and TimeDigest.
func (h *Hasher) Compute(spans []summary.Span) Shape {
	h.createNodes(spans)
	h.resolveParents(spans)
	if len(h.sharers) > 0 {
		h.mergeSharers(spans)
	}
	shape := h.hashForest(spans)
	shape.SpanCount = len(h.nodes) + len(h.sharers)
	return shape
}

// createNodes creates one node for each span ID and collects the other distinct spans in sharers.
func (h *Hasher) createNodes(spans []summary.Span) {
	if h.seed == 0 {
		h.seed = rand.Uint64()
	}
	slotCount := 4 << bits.Len(uint(len(spans)))
	h.slots = slices.Grow(h.slots[:0], slotCount)[:slotCount]
	clear(h.slots)
	h.nodes, h.sharers = slices.Grow(h.nodes[:0], len(spans))[:len(spans)], h.sharers[:0]
	nodeCount := int32(0)
	for index := range spans {
		span := &spans[index]
		if slot := h.findSlot(span.ID); *slot == 0 {
			h.nodes[nodeCount] = node{id: span.ID, firstSpan: int32(index)}
			nodeCount++
			*slot = nodeCount
		} else if compareSpans(*span, spans[h.nodes[*slot-1].firstSpan]) != 0 {
			h.sharers = append(h.sharers, *span)
		}
	}
	h.nodes = h.nodes[:nodeCount]
}

// findSlot returns the slot that holds id, or the empty slot in which id belongs.
func (h *Hasher) findSlot(id uint64) *int32 {
	high, low := bits.Mul64(id^h.seed, 0x9e3779b97f4a7c15)
	for index := high ^ low>>32; ; index++ {
		if slot := &h.slots[index&uint64(len(h.slots)-1)]; *slot == 0 || h.nodes[*slot-1].id == id {
			return slot
		}
	}
}

// resolveParents sets each node's parent from its first span.
func (h *Hasher) resolveParents(spans []summary.Span) {
	for index := range h.nodes {
		child := &h.nodes[index]
		if parentID := spans[child.firstSpan].ParentID; parentID == 0 {
			child.parent = rootParent
		} else if slot := *h.findSlot(parentID); slot == 0 {
			child.parent = orphanParent
		} else {
			child.parent = slot - 1
			h.nodes[child.parent].pendingChildren++
		}
	}
}

// mergeSharers removes copies from sharers and adds the labels of the others to their nodes. A node
// whose spans name different parents becomes an orphan.
func (h *Hasher) mergeSharers(spans []summary.Span) {
	slices.SortFunc(h.sharers, compareSpans)
	h.sharers = slices.CompactFunc(h.sharers, func(a, b summary.Span) bool { return compareSpans(a, b) == 0 })
	for _, span := range h.sharers {
		shared := &h.nodes[*h.findSlot(span.ID)-1]
		first := &spans[shared.firstSpan]
		if !shared.isShared {
			shared.isShared = true
			shared.sum.add(hashWords(sharedLabelDomain, first.Label, digest{}))
		}
		shared.sum.add(hashWords(sharedLabelDomain, span.Label, digest{}))
		if span.ParentID != first.ParentID {
			if shared.parent >= 0 {
				h.nodes[shared.parent].pendingChildren--
			}
			shared.parent = orphanParent
		}
	}
}

// hashForest hashes every node after its children. It leaves Shape.SpanCount zero.
func (h *Hasher) hashForest(spans []summary.Span) Shape {
	var roots, orphans digest
	rootCount, orphanCount, hashedCount := 0, 0, 0
	for index := range h.nodes {
		for current := &h.nodes[index]; current.pendingChildren == 0; {
			hash := current.computeHash(spans)
			current.pendingChildren = hashedNode
			hashedCount++
			switch current.parent {
			case rootParent:
				roots.add(hash)
				rootCount++
			case orphanParent:
				orphans.add(hash)
				orphanCount++
			default:
				current = &h.nodes[current.parent]
				current.sum.add(hash)
				current.pendingChildren--
			}
		}
	}
	// Each remaining node lies on a cycle, and its sum covers its children outside the cycle.
	for index := 0; hashedCount < len(h.nodes); index++ {
		if current := &h.nodes[index]; current.pendingChildren != hashedNode {
			orphans.add(current.computeHash(spans))
			orphanCount++
			hashedCount++
		}
	}
	forest := hashWords(roots.low, roots.high, orphans)
	return Shape{
		Fingerprint: xxh3.Uint128{Hi: forest.high, Lo: forest.low}.Bytes(),
		IsComplete:  rootCount == 1 && orphanCount == 0,
	}
}

func (n *node) computeHash(spans []summary.Span) digest {
	domain, label := uint64(singleSpanDomain), spans[n.firstSpan].Label
	if n.isShared {
		domain, label = sharedNodeDomain, 0
	}
	return hashWords(domain, label, n.sum)
}

func (d *digest) add(other digest) {
	var carry uint64
	d.low, carry = bits.Add64(d.low, other.low, 0)
	d.high += other.high + carry
}

func hashWords(first, second uint64, sum digest) digest {
	var input [32]byte
	binary.LittleEndian.PutUint64(input[0:], first)
	binary.LittleEndian.PutUint64(input[8:], second)
	binary.LittleEndian.PutUint64(input[16:], sum.low)
	binary.LittleEndian.PutUint64(input[24:], sum.high)
	hash := xxh3.Hash128(input[:])
	return digest{low: hash.Lo, high: hash.Hi}
}

// compareSpans returns zero if a and b are copies of one span.
func compareSpans(a, b summary.Span) int {
	return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.ParentID, b.ParentID),
		cmp.Compare(a.Label, b.Label), cmp.Compare(a.TimeDigest, b.TimeDigest))
}
