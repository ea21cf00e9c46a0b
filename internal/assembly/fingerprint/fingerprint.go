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
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// Shape is the identity of a trace.
type Shape struct {
	Fingerprint model.Fingerprint
	// IsComplete is true if the trace has one root and no orphan.
	IsComplete bool
	// HasExternalParent is true if the trace is one tree under server or consumer spans whose parent is absent.
	HasExternalParent bool
	// Duration is that of the longest root or, without a root, of the only orphan.
	Duration model.DurationCode
	// HasRootError is true if the status of a root or, without a root, of the only orphan is ERROR.
	HasRootError bool
	// DurationBand is the result of model.IdentityRules.FindDurationBand.
	DurationBand int
	// SpanCount counts copies of a span once.
	SpanCount int
}

// The first word of a hash input.
const (
	singleSpanDomain   = 1
	sharedNodeDomain   = 2
	sharedLabelDomain  = 3
	durationBandDomain = 4
)

// The first two nodes stand for the parents of the orphans and of the roots. Their pendingChildren
// starts at zero, so it ends as the negated number of their children.
const (
	orphanParent = iota
	rootParent
	firstSpanNode
)

// minSlotCount makes collisions, which the processor cannot predict, rare in small traces.
const minSlotCount = 256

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
	// isCrowded is true if the node has more children than model.IdentityRules.MaxSiblingCount.
	isCrowded bool
	// isIgnorable is true if the rules ignore the first span and all its copies, whose status may differ.
	isIgnorable bool
}

// Hasher holds buffers that Compute reuses. The zero value is ready for use by one goroutine.
type Hasher struct {
	nodes []node
	// queue holds the indexes of the nodes whose children have all been hashed.
	queue []int32
	// slots is an open-addressing table from span ID to node index. Zero marks an empty slot.
	slots []int32
	// siblingSlots is such a table for the distinct children of the crowded nodes.
	siblingSlots []int32
	// seed randomizes slots, so that no fixed set of span IDs causes long probe sequences.
	seed uint64
	// sharers holds the indexes of the spans that differ from the first span with their ID.
	sharers []int32
}

// Compute returns the shape of the trace that consists of spans, in any order. It ignores PreviousLabel
// and Service.
func (h *Hasher) Compute(spans []summary.Span, rules *model.IdentityRules) Shape {
	h.createNodes(spans, rules)
	lastRootSpan := h.resolveParents(spans)
	if len(h.sharers) > 0 {
		h.mergeSharers(spans)
	}
	roots, orphans := &h.nodes[rootParent], &h.nodes[orphanParent]
	roots.pendingChildren, orphans.pendingChildren = 0, 0
	if rules.MaxSiblingCount > 0 {
		h.markCrowdedNodes(rules.MaxSiblingCount)
	}
	hash := h.hashForest(spans, rules.MaxSiblingCount)
	shape := Shape{SpanCount: len(h.nodes) - firstSpanNode + len(h.sharers)}
	rootCount, orphanCount := -roots.pendingChildren, -orphans.pendingChildren
	shape.IsComplete = rootCount == 1 && orphanCount == 0
	switch {
	case rootCount == 1 && len(h.sharers) == 0:
		shape.addTopSpan(&spans[lastRootSpan])
	case rootCount > 0:
		h.describeRoots(&shape, spans)
	case orphanCount == 1:
		h.describeOnlyOrphan(&shape, spans)
	}
	shape.Fingerprint = hash.getFingerprint()
	if shape.DurationBand = rules.FindDurationBand(shape.Duration); shape.DurationBand > 0 {
		shape.Fingerprint = AddBand(shape.Fingerprint, rules.GetBandThreshold(shape.DurationBand))
	}
	return shape
}

// AddBand returns the fingerprint in the duration band from threshold of the flow that has base in the first band.
func AddBand(base model.Fingerprint, threshold time.Duration) model.Fingerprint {
	hash := digest{high: binary.BigEndian.Uint64(base[:8]), low: binary.BigEndian.Uint64(base[8:])}
	return hashWords(durationBandDomain, uint64(threshold), hash).getFingerprint()
}

func (d digest) getFingerprint() model.Fingerprint {
	return xxh3.Uint128{Hi: d.high, Lo: d.low}.Bytes()
}

// addTopSpan takes the duration and the status of a root or of the only orphan.
func (s *Shape) addTopSpan(span *summary.Span) {
	s.Duration, s.HasRootError = s.Duration.SelectLonger(span.Duration.GetCode()), s.HasRootError || span.HasError()
}

func (h *Hasher) describeRoots(shape *Shape, spans []summary.Span) {
	for index := range spans {
		if span := &spans[index]; span.ParentID == 0 && h.nodes[*h.findSlot(span.ID)].parent == rootParent {
			shape.addTopSpan(span)
		}
	}
}

// describeOnlyOrphan is for a trace with one orphan and no root. It takes the orphan's spans whose parent is not
// another node.
func (h *Hasher) describeOnlyOrphan(shape *Shape, spans []summary.Span) {
	var top *summary.Span
	for index := range spans {
		if span := &spans[index]; span.ParentID == span.ID || *h.findSlot(span.ParentID) == 0 {
			top = span
			shape.addTopSpan(span)
		}
	}
	if top == nil || top.ParentID == 0 || top.ParentID == top.ID {
		return
	}
	shape.HasExternalParent = !slices.ContainsFunc(spans, func(span summary.Span) bool {
		return span.ID == top.ID && (!span.IsEntry() || span.ParentID != top.ParentID)
	})
}

// createNodes creates one node for each span ID and collects the other distinct spans in sharers.
func (h *Hasher) createNodes(spans []summary.Span, rules *model.IdentityRules) {
	if h.seed == 0 {
		h.seed = rand.Uint64()
	}
	slotCount, maxNodeCount := max(2<<bits.Len(uint(len(spans))), minSlotCount), firstSpanNode+len(spans)
	h.slots = slices.Grow(h.slots[:0], slotCount)[:slotCount]
	clear(h.slots)
	h.nodes, h.sharers = slices.Grow(h.nodes[:0], maxNodeCount)[:maxNodeCount], h.sharers[:0]
	h.nodes[orphanParent], h.nodes[rootParent] = node{}, node{}
	nodeCount := int32(firstSpanNode)
	for index := range spans {
		span := &spans[index]
		if slot := h.findSlot(span.ID); *slot == 0 {
			h.nodes[nodeCount] = node{id: span.ID, firstSpan: int32(index), isIgnorable: span.IsIgnored(rules)}
			*slot = nodeCount
			nodeCount++
		} else if compareSpans(span, &spans[h.nodes[*slot].firstSpan]) != 0 {
			h.sharers = append(h.sharers, int32(index))
		} else if !span.IsIgnored(rules) {
			h.nodes[*slot].isIgnorable = false
		}
	}
	h.nodes = h.nodes[:nodeCount]
}

// hashKey returns the start of the probe sequence of key in a table.
func (h *Hasher) hashKey(key uint64) uint64 {
	high, low := bits.Mul64(key^h.seed, 0x9e3779b97f4a7c15)
	return high ^ low>>32
}

// findSlot returns the slot that holds id, or the empty slot in which id belongs.
func (h *Hasher) findSlot(id uint64) *int32 {
	for index := h.hashKey(id); ; index++ {
		if slot := &h.slots[index&uint64(len(h.slots)-1)]; *slot == 0 || h.nodes[*slot].id == id {
			return slot
		}
	}
}

// resolveParents sets each node's parent from its first span. It returns the index of the last such span
// that has no parent ID.
func (h *Hasher) resolveParents(spans []summary.Span) (lastRootSpan int32) {
	for index := firstSpanNode; index < len(h.nodes); index++ {
		firstSpan := h.nodes[index].firstSpan
		parentID := spans[firstSpan].ParentID
		// The value of an empty slot is orphanParent.
		parent := *h.findSlot(parentID)
		if parentID == 0 {
			parent, lastRootSpan = rootParent, firstSpan
		}
		h.nodes[index].parent = parent
		h.nodes[parent].pendingChildren++
	}
	return lastRootSpan
}

// mergeSharers removes copies from sharers and adds the labels of the others to their nodes. A node
// whose spans name different parents becomes an orphan.
func (h *Hasher) mergeSharers(spans []summary.Span) {
	slices.SortFunc(h.sharers, func(a, b int32) int { return cmp.Or(compareSpans(&spans[a], &spans[b]), int(a-b)) })
	h.sharers = slices.CompactFunc(h.sharers, func(a, b int32) bool { return compareSpans(&spans[a], &spans[b]) == 0 })
	for _, index := range h.sharers {
		span := &spans[index]
		shared := &h.nodes[*h.findSlot(span.ID)]
		first := &spans[shared.firstSpan]
		if !shared.isShared {
			shared.isShared = true
			shared.sum.add(hashWords(sharedLabelDomain, first.Label, digest{}))
		}
		shared.sum.add(hashWords(sharedLabelDomain, span.Label, digest{}))
		if span.ParentID != first.ParentID {
			h.nodes[shared.parent].pendingChildren--
			shared.parent = orphanParent
		}
	}
}

// hashForest hashes every node after its children and returns the hash of the forest.
func (h *Hasher) hashForest(spans []summary.Span, maxSiblingCount int) digest {
	// Every candidate is written to the queue, and the length advances only for a ready one. That
	// compiles without branches, and the hashes of consecutive entries are mostly independent.
	h.queue = slices.Grow(h.queue[:0], len(h.nodes))
	nodes, queue, queueLength := h.nodes, h.queue[:len(h.nodes)], 0
	for index := firstSpanNode; index < len(nodes); index++ {
		if queue[queueLength] = int32(index); nodes[index].pendingChildren == 0 {
			queueLength++
		}
	}
	for next := 0; next < queueLength; next++ {
		child := &nodes[queue[next]]
		parent := &nodes[child.parent]
		if !child.isIgnored() {
			hash := child.computeHash(spans)
			if !parent.isCrowded || h.countEqualSiblings(queue[next], hash) <= maxSiblingCount {
				parent.sum.add(hash)
			}
		}
		parent.pendingChildren--
		if queue[queueLength] = child.parent; parent.pendingChildren == 0 {
			queueLength++
		}
	}
	// Each remaining node lies on a cycle, and its sum covers its children outside the cycle.
	for index := firstSpanNode; queueLength < len(nodes)-firstSpanNode; index++ {
		if nodes[index].pendingChildren > 0 {
			nodes[orphanParent].sum.add(nodes[index].computeHash(spans))
			nodes[orphanParent].pendingChildren--
			queueLength++
		}
	}
	return hashWords(nodes[rootParent].sum.low, nodes[rootParent].sum.high, nodes[orphanParent].sum)
}

// isIgnored reports whether n, whose children have been hashed, adds nothing to its parent. The sum of a shared node
// is not zero.
func (n *node) isIgnored() bool {
	return n.isIgnorable && n.sum == digest{} && n.parent >= firstSpanNode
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

// compareSpans returns zero for copies.
func compareSpans(a, b *summary.Span) int {
	return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.ParentID, b.ParentID),
		cmp.Compare(a.Label, b.Label), cmp.Compare(a.TimeDigest.GetHash(), b.TimeDigest.GetHash()))
}
