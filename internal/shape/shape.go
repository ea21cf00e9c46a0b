// Package shape describes a flow as a tree of readable span labels, and analyses such trees: search,
// distance, difference and the causes of high cardinality.
//
// The registry stores one encoded shape with each record, so that none of these reads span bodies.
// A shape is descriptive only: the fingerprint, not the shape, decides flow identity. The package is
// pure. docs/formats/shape.md specifies the encoding.
package shape

import (
	"slices"
	"time"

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
	// SpanCount counts the trace's distinct spans. Nodes omits IgnoredCount of them because of
	// model.IdentityRules.MaxSiblingCount or name rules, and others in a truncated shape.
	SpanCount, IgnoredCount int
	// DurationThreshold is the start of the flow's duration band, or zero.
	DurationThreshold time.Duration
	// omitted counts only if the shape is truncated.
	omitted omittedServices
	top     topLevel
	// variants is nil, or has the LabelKey.Variant of each label. Only Decoder sets it.
	variants []uint32
}

// Label is the part of a span that belongs to flow identity. Name is the result of the name rules.
type Label struct {
	Service, Name string
	Tags          []otlp.Tag
	// Identity is zero or otlp.SpanDescription.Label, which also covers the types of tags and the ends of long strings.
	// Only the LabelKey.Variant that derives from it is encoded.
	Identity uint64
}

// Node is one span. findParent arranges those that share a span ID.
type Node struct {
	// Label is an index into Shape.Labels, and Parent an index into Shape.Nodes.
	Label, Parent int
	// Duration is a result of otlp.GetSpanDuration. It is not encoded.
	Duration time.Duration
}

// IsTruncated reports whether the size limit of the encoding has removed nodes.
func (s *Shape) IsTruncated() bool { return len(s.Nodes)+s.IgnoredCount < s.SpanCount }

// MayOmitLabels reports whether s may lack a label of its trace. hasIgnoreRule describes the rules of that trace.
func (s *Shape) MayOmitLabels(hasIgnoreRule bool) bool {
	return s.IsTruncated() || s.HasCutString() || s.IgnoredCount > 0 && hasIgnoreRule
}

// HasCutString reports whether the encoding may have cut a string of s.
func (s *Shape) HasCutString() bool {
	isCut := func(text string) bool { return len(text) >= maxStringSize }
	return slices.ContainsFunc(s.Labels, func(label Label) bool {
		return isCut(label.Service) || isCut(label.Name) ||
			slices.ContainsFunc(label.Tags, func(tag otlp.Tag) bool { return isCut(tag.Key) || isCut(tag.Value) })
	})
}

// GetLabelSize returns the approximate bytes of s.Labels.
func (s *Shape) GetLabelSize() (size int) {
	for _, label := range s.Labels {
		size += 2*entrySize + len(label.Service) + len(label.Name)
		for _, tag := range label.Tags {
			size += entrySize + len(tag.Key) + len(tag.Value)
		}
	}
	return size
}

func (s *Shape) getLabel(node int) *Label { return &s.Labels[s.Nodes[node].Label] }

// GetRoot returns the label of the first root or, without one, of the first orphan.
func (s *Shape) GetRoot() Label {
	if len(s.Labels) == 0 {
		return Label{}
	}
	return s.Labels[0]
}

// Build returns the whole shape of spans. It has no DurationThreshold.
func Build(spans []otlp.SpanDescription, maxSiblingCount int) *Shape {
	return new(forest).buildShape(spans, maxSiblingCount)
}
