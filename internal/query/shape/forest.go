package shape

import (
	"cmp"
	"slices"

	"flowdedup/internal/otlp"
)

// forest arranges spans as a Shape, and keeps its memory between traces.
type forest struct {
	spans []*otlp.SpanDescription
	// groups and their ids are in order of span ID.
	groups []spanGroup
	ids    []uint64
	// byStart has the groups in order of start time, and queue in the order of their nodes.
	byStart, queue []*spanGroup
	labelIndexes   map[uint64]int
	shape          Shape
}

// spanGroup holds the distinct spans that share a span ID.
type spanGroup struct {
	spans []*otlp.SpanDescription
	// Siblings are in order of start time.
	firstChild, nextSibling *spanGroup
	// parent is the Node.Parent of the first span. For a group with a parent, it is set together with isQueued.
	parent   int
	isQueued bool
}

// buildShape returns the shape of spans, which is valid until the next call.
func (f *forest) buildShape(spans []otlp.SpanDescription) *Shape {
	const maxReusedLabels = 256 // Clearing a map takes time in proportion to its capacity.
	if f.labelIndexes == nil || len(f.labelIndexes) > maxReusedLabels {
		f.labelIndexes = map[uint64]int{}
	}
	clear(f.labelIndexes)
	f.groupSpans(spans)
	f.linkGroups()
	f.shape = Shape{Nodes: f.shape.Nodes[:0], Labels: f.shape.Labels[:0], SpanCount: len(f.spans)}
	for index, unreached := 0, f.byStart; index < len(f.groups); index++ {
		// A group that no root or orphan reaches is on or below a parent cycle.
		for ; index == len(f.queue); unreached = unreached[1:] {
			f.enqueueGroup(unreached[0], OrphanParent)
		}
		f.addNodes(f.queue[index])
	}
	return &f.shape
}

// groupSpans removes copies and groups spans by ID.
func (f *forest) groupSpans(spans []otlp.SpanDescription) {
	f.spans, f.groups, f.ids = f.spans[:0], f.groups[:0], f.ids[:0]
	for index := range spans {
		f.spans = append(f.spans, &spans[index])
	}
	slices.SortFunc(f.spans, compareSpans)
	f.spans = slices.CompactFunc(f.spans, func(a, b *otlp.SpanDescription) bool { return compareSpans(a, b) == 0 })
	for index, span := range f.spans {
		if last := len(f.ids) - 1; last >= 0 && f.ids[last] == span.ID {
			f.groups[last].spans = f.groups[last].spans[:len(f.groups[last].spans)+1]
		} else {
			f.groups, f.ids = append(f.groups, spanGroup{spans: f.spans[index : index+1]}), append(f.ids, span.ID)
		}
	}
}

func compareSpans(a, b *otlp.SpanDescription) int {
	if a.ID != b.ID {
		return cmp.Compare(a.ID, b.ID)
	}
	return cmp.Or(cmp.Compare(a.Label, b.Label), cmp.Compare(a.ParentID, b.ParentID),
		cmp.Compare(a.StartTime, b.StartTime), cmp.Compare(a.EndTime, b.EndTime))
}

// linkGroups links each group to its parent, and queues the roots followed by the orphans.
func (f *forest) linkGroups() {
	f.byStart, f.queue = f.byStart[:0], f.queue[:0]
	for index := range f.groups {
		f.byStart = append(f.byStart, &f.groups[index])
	}
	slices.SortStableFunc(f.byStart, func(a, b *spanGroup) int {
		return cmp.Compare(a.spans[0].StartTime, b.spans[0].StartTime)
	})
	for _, group := range slices.Backward(f.byStart) {
		parentID := group.spans[0].ParentID
		hasOtherParent := func(span *otlp.SpanDescription) bool { return span.ParentID != parentID }
		switch index, hasParent := slices.BinarySearch(f.ids, parentID); {
		case slices.ContainsFunc(group.spans, hasOtherParent) || parentID != 0 && !hasParent:
			group.parent = OrphanParent
		case parentID == 0:
			group.parent = RootParent
		default:
			group.nextSibling, f.groups[index].firstChild = f.groups[index].firstChild, group
		}
	}
	for _, parent := range [...]int{RootParent, OrphanParent} {
		for _, group := range f.byStart {
			if group.parent == parent {
				f.enqueueGroup(group, parent)
			}
		}
	}
}

func (f *forest) enqueueGroup(group *spanGroup, parent int) {
	if !group.isQueued {
		group.parent, group.isQueued, f.queue = parent, true, append(f.queue, group)
	}
}

// addNodes adds the spans of group to the shape, and queues its children.
func (f *forest) addNodes(group *spanGroup) {
	parent, result := group.parent, &f.shape
	for _, span := range group.spans {
		labelIndex, isKnown := f.labelIndexes[span.Label]
		if !isKnown {
			labelIndex = len(result.Labels)
			f.labelIndexes[span.Label] = labelIndex
			result.Labels = append(result.Labels, Label{Service: span.Service, Name: span.Operation, Tags: span.Tags})
		}
		result.Nodes = append(result.Nodes, Node{Label: labelIndex, Parent: parent})
		parent = len(result.Nodes) - 1
	}
	for child := group.firstChild; child != nil; child = child.nextSibling {
		f.enqueueGroup(child, parent)
	}
}
