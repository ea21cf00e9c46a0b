package shape

import (
	"cmp"
	"slices"

	"flowdedup/internal/otlp"
)

// forest arranges spans as a Shape, and keeps its memory between traces.
type forest struct {
	// spans and their vertices are in the order of compareSpans.
	spans    []*otlp.SpanDescription
	vertices []vertex
	// byStart has the vertices in order of start time, and queue in the order of their nodes.
	byStart, queue []*vertex
	labelIndexes   map[uint64]int
	hasher         Hasher
	shape          Shape
	// keepsIdentities sets Label.Identity.
	keepsIdentities bool
}

// vertex is one distinct span.
type vertex struct {
	span *otlp.SpanDescription
	// Siblings are in order of start time.
	firstChild, nextSibling *vertex
	// parent is the result of findParent until isQueued, and then the Node.Parent.
	parent   int
	isQueued bool
}

// buildShape returns the shape of spans, which is valid until the next call.
func (f *forest) buildShape(spans []otlp.SpanDescription, maxSiblingCount int) *Shape {
	f.labelIndexes = resetMap(f.labelIndexes)
	f.sortSpans(spans)
	f.linkVertices()
	f.shape = Shape{Nodes: f.shape.Nodes[:0], Labels: f.shape.Labels[:0], SpanCount: len(f.spans)}
	f.shape.top = f.describeTopLevel()
	for index, unreached := 0, f.byStart; index < len(f.vertices); index++ {
		// A span that no root or orphan reaches is on or below a parent cycle.
		for ; index == len(f.queue); unreached = unreached[1:] {
			f.enqueueVertex(unreached[0], OrphanParent)
		}
		f.addNode(f.queue[index])
	}
	f.removeIgnoredLeaves()
	f.hasher.removeRepeats(&f.shape, maxSiblingCount)
	return &f.shape
}

// removeIgnoredLeaves removes the children that a name rule ignores, unless they have other descendants or, as in
// the fingerprint, share their span ID.
func (f *forest) removeIgnoredLeaves() {
	if !slices.ContainsFunc(f.spans, func(span *otlp.SpanDescription) bool { return span.IsIgnored }) {
		return
	}
	isSharedID := map[uint64]bool{}
	for index, span := range f.spans[1:] {
		if f.spans[index].ID == span.ID {
			isSharedID[span.ID] = true
		}
	}
	isKept := make([]bool, len(f.queue))
	for index, node := range slices.Backward(f.shape.Nodes) {
		span := f.queue[index].span
		isKept[index] = isKept[index] || node.Parent < 0 || !span.IsIgnored || isSharedID[span.ID]
		if isKept[index] && node.Parent >= 0 {
			isKept[node.Parent] = true
		}
	}
	f.shape.IgnoredCount = f.shape.removeSubtrees(func(index int) bool { return !isKept[index] })
}

// sortSpans sets f.spans to spans without their copies.
func (f *forest) sortSpans(spans []otlp.SpanDescription) {
	f.spans = f.spans[:0]
	for index := range spans {
		f.spans = append(f.spans, &spans[index])
	}
	slices.SortFunc(f.spans, compareIdentities)
	f.spans = slices.CompactFunc(f.spans, func(a, b *otlp.SpanDescription) bool { return compareIdentities(a, b) == 0 })
	slices.SortStableFunc(f.spans, compareSpans)
}

// compareIdentities returns 0 for copies of one span.
func compareIdentities(a, b *otlp.SpanDescription) int {
	if a.ID != b.ID {
		return cmp.Compare(a.ID, b.ID)
	}
	return cmp.Or(cmp.Compare(a.Label, b.Label), cmp.Compare(a.ParentID, b.ParentID),
		cmp.Compare(a.StartTime, b.StartTime), cmp.Compare(a.EndTime, b.EndTime))
}

// linkVertices links each span to its parent, and queues the roots followed by the orphans.
func (f *forest) linkVertices() {
	f.vertices, f.byStart, f.queue = f.vertices[:0], f.byStart[:0], f.queue[:0]
	for index, span := range f.spans {
		f.vertices = append(f.vertices, vertex{span: span, parent: findParent(f.spans, index)})
	}
	for index := range f.vertices {
		f.byStart = append(f.byStart, &f.vertices[index])
	}
	slices.SortStableFunc(f.byStart, func(a, b *vertex) int { return cmp.Compare(a.span.StartTime, b.span.StartTime) })
	for _, child := range slices.Backward(f.byStart) {
		if child.parent >= 0 {
			child.nextSibling, f.vertices[child.parent].firstChild = f.vertices[child.parent].firstChild, child
		}
	}
	for _, parent := range [...]int{RootParent, OrphanParent} {
		for _, top := range f.byStart {
			if top.parent == parent {
				f.enqueueVertex(top, parent)
			}
		}
	}
}

func (f *forest) enqueueVertex(added *vertex, parent int) {
	if !added.isQueued {
		added.parent, added.isQueued, f.queue = parent, true, append(f.queue, added)
	}
}

// addNode adds a span to the shape, and queues its children.
func (f *forest) addNode(added *vertex) {
	span, result := added.span, &f.shape
	labelIndex, isKnown := f.labelIndexes[span.Label]
	if !isKnown {
		labelIndex = len(result.Labels)
		f.labelIndexes[span.Label] = labelIndex
		result.Labels = append(result.Labels, Label{Service: span.Service, Name: span.Operation, Tags: span.Tags})
		if f.keepsIdentities {
			result.Labels[labelIndex].Identity = span.Label
		}
	}
	if span.ParentID == 0 && added.parent != RootParent {
		// It becomes a root if the span whose ID it shares is lost.
		result.omitted = result.omitted.addService(span.Service, true)
	}
	duration := otlp.GetSpanDuration(span.StartTime, span.EndTime)
	result.Nodes = append(result.Nodes, Node{Label: labelIndex, Parent: added.parent, Duration: duration})
	for child := added.firstChild; child != nil; child = child.nextSibling {
		f.enqueueVertex(child, len(result.Nodes)-1)
	}
}
