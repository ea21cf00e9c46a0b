// Package shape describes a flow as a tree of readable span labels, and analyses such trees: search,
// distance, difference and the causes of high cardinality.
//
// The registry stores one encoded shape with each record, so that none of these reads span bodies.
// A shape is descriptive only: the fingerprint, not the shape, decides flow identity. The package is
// pure. docs/formats/shape.md specifies the encoding.
package shape

import (
	"cmp"
	"slices"

	"flowdedup/internal/model"
	"flowdedup/internal/otlp"
)

// The values of Node.Parent that are not indexes.
const (
	RootParent   = -1
	OrphanParent = -2
)

// Shape is the forest of one trace.
type Shape struct {
	// Labels are distinct, in order of first use by Nodes.
	Labels []Label
	// Nodes are in breadth-first order, roots first, so a parent precedes its children.
	Nodes []Node
	// SpanCount counts the trace's distinct spans. It exceeds len(Nodes) in a truncated shape.
	SpanCount int
}

// Label is the part of a span that belongs to flow identity. Name is the result of the name rules.
type Label struct {
	Service, Name string
	Tags          []otlp.Tag
}

// Node is one span. Spans that share a span ID form a chain in order of label hash.
type Node struct {
	// Label is an index into Shape.Labels, and Parent an index into Shape.Nodes.
	Label, Parent int
}

// IsTruncated reports whether the size limit of the encoding has removed nodes.
func (s *Shape) IsTruncated() bool { return len(s.Nodes) < s.SpanCount }

// GetRoot returns the label of the first root or, without one, of the first orphan.
func (s *Shape) GetRoot() Label {
	if len(s.Labels) == 0 {
		return Label{}
	}
	return s.Labels[0]
}

// Build returns the whole shape of data, a part of an otlp.StoredTrace, under rules.
func Build(data []byte, rules *model.IdentityRules) (*Shape, error) {
	spans, err := otlp.DescribeTrace(data, rules)
	if err != nil {
		return nil, err
	}
	return buildFromSpans(spans), nil
}

// spanGroup holds the distinct spans that share a span ID.
type spanGroup struct {
	spans    []otlp.SpanDescription
	children []*spanGroup
	// parent is the Node.Parent of the first span. It is set together with isQueued.
	parent   int
	isQueued bool
}

// buildFromSpans returns the shape of spans, whose elements it overwrites.
func buildFromSpans(spans []otlp.SpanDescription) *Shape {
	groups, queue := groupSpans(spans)
	result := &Shape{Nodes: make([]Node, 0, len(spans)), Labels: make([]Label, 0, min(len(spans), 64))}
	labelIndexes := map[uint64]int{}
	for len(groups) > 0 {
		if len(queue) == 0 {
			// A group that no root or orphan reaches is on or below a parent cycle.
			queue, groups = enqueueGroup(queue, groups[0], OrphanParent), groups[1:]
		}
		for ; len(queue) > 0; queue = queue[1:] {
			parent := queue[0].parent
			for _, span := range queue[0].spans {
				labelIndex, isKnown := labelIndexes[span.Label]
				if !isKnown {
					labelIndex = len(result.Labels)
					labelIndexes[span.Label] = labelIndex
					result.Labels = append(result.Labels, Label{Service: span.Service, Name: span.Operation, Tags: span.Tags})
				}
				result.Nodes = append(result.Nodes, Node{Label: labelIndex, Parent: parent})
				parent = len(result.Nodes) - 1
			}
			for _, child := range queue[0].children {
				queue = enqueueGroup(queue, child, parent)
			}
		}
	}
	result.SpanCount = len(result.Nodes)
	return result
}

// groupSpans removes copies, groups spans by ID and links each group to its parent. It returns all
// groups, and the roots followed by the orphans. Both are in order of start time.
func groupSpans(spans []otlp.SpanDescription) (groups, topLevel []*spanGroup) {
	compareSpans := func(left, right otlp.SpanDescription) int {
		return cmp.Or(cmp.Compare(left.ID, right.ID), cmp.Compare(left.Label, right.Label),
			cmp.Compare(left.ParentID, right.ParentID), cmp.Compare(left.StartTime, right.StartTime),
			cmp.Compare(left.EndTime, right.EndTime))
	}
	slices.SortFunc(spans, compareSpans)
	spans = slices.CompactFunc(spans, func(left, right otlp.SpanDescription) bool {
		return compareSpans(left, right) == 0
	})
	groupsByID := make(map[uint64]*spanGroup, len(spans))
	for index := range spans {
		if group := groupsByID[spans[index].ID]; group != nil {
			group.spans = group.spans[:len(group.spans)+1]
			continue
		}
		groups = append(groups, &spanGroup{spans: spans[index : index+1]})
		groupsByID[spans[index].ID] = groups[len(groups)-1]
	}
	slices.SortStableFunc(groups, func(left, right *spanGroup) int {
		return cmp.Compare(left.spans[0].StartTime, right.spans[0].StartTime)
	})
	var roots, orphans []*spanGroup
	for _, group := range groups {
		parentID := group.spans[0].ParentID
		hasOneParent := !slices.ContainsFunc(group.spans, func(s otlp.SpanDescription) bool { return s.ParentID != parentID })
		switch parent := groupsByID[parentID]; {
		case hasOneParent && parentID == 0:
			roots = enqueueGroup(roots, group, RootParent)
		case hasOneParent && parent != nil:
			parent.children = append(parent.children, group)
		default:
			orphans = enqueueGroup(orphans, group, OrphanParent)
		}
	}
	return groups, append(roots, orphans...)
}

func enqueueGroup(queue []*spanGroup, group *spanGroup, parent int) []*spanGroup {
	if group.isQueued {
		return queue
	}
	group.parent, group.isQueued = parent, true
	return append(queue, group)
}
