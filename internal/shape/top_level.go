package shape

import (
	"encoding/binary"
	"slices"

	"flowdedup/internal/otlp"
)

// RootKind tells which spans of a shape can be the root of what remains when spans are lost.
type RootKind byte

// The values of RootKind. They count roots as the fingerprint does, with one node for each span ID.
const (
	// NoRoot also covers a shape in which the spans of one ID disagree on having a parent.
	NoRoot RootKind = iota + 1
	SingleRoot
	// SharedRoot is one root that consists of several spans.
	SharedRoot
	SeveralRoots
)

// topLevel has the facts about roots and orphans that the nodes do not show. It is zero for nearly all shapes.
type topLevel struct {
	// rootKind is zero unless a span without a parent ID shares its ID.
	rootKind RootKind
	// ignoredOrphans has the ascending node indexes of the orphans that a name rule ignores.
	ignoredOrphans []int
}

func (t *topLevel) isZero() bool { return t.rootKind == 0 && len(t.ignoredOrphans) == 0 }

// GetRootKind returns the RootKind of s.
func (s *Shape) GetRootKind() RootKind {
	switch {
	case s.top.rootKind != 0:
		return s.top.rootKind
	case len(s.Nodes) == 0 || s.Nodes[0].Parent != RootParent:
		return NoRoot
	case len(s.Nodes) > 1 && s.Nodes[1].Parent == RootParent:
		return SeveralRoots
	}
	return SingleRoot
}

// IsIgnoredOrphan reports whether the node at index is in s only because its parent is absent.
func (s *Shape) IsIgnoredOrphan(index int) bool {
	_, isFound := slices.BinarySearch(s.top.ignoredOrphans, index)
	return isFound
}

// describeTopLevel must directly follow linkVertices, when f.queue has the roots and the orphans.
func (f *forest) describeTopLevel() topLevel {
	top := topLevel{rootKind: classifySharedRoots(f.spans)}
	for index, queued := range f.queue {
		if queued.span.IsIgnored {
			top.ignoredOrphans = append(top.ignoredOrphans, index)
		}
	}
	return top
}

// classifySharedRoots returns topLevel.rootKind. spans is sorted by compareSpans.
func classifySharedRoots(spans []*otlp.SpanDescription) RootKind {
	hasParent := func(span *otlp.SpanDescription) bool { return span.ParentID != 0 }
	rootCount, hasSharedRoot, hasConflict := 0, false, false
	for index := 0; index < len(spans); index++ {
		if hasParent(spans[index]) {
			continue
		}
		first := findFirst(spans, spans[index].ID)
		sharing := listSharing(spans, first)
		index = first + len(sharing) - 1
		if slices.ContainsFunc(sharing, hasParent) {
			hasConflict = true
		} else {
			rootCount, hasSharedRoot = rootCount+1, hasSharedRoot || len(sharing) > 1
		}
	}
	switch {
	case !hasSharedRoot && !hasConflict:
		return 0
	case rootCount > 1:
		return SeveralRoots
	case hasConflict:
		return NoRoot
	}
	return SharedRoot
}

func (t *topLevel) appendEncoding(output []byte) []byte {
	output = binary.AppendUvarint(append(output, byte(t.rootKind)), uint64(len(t.ignoredOrphans)))
	for _, index := range t.ignoredOrphans {
		output = binary.AppendUvarint(output, uint64(index))
	}
	return output
}

func (d *Decoder) readTopLevel() topLevel {
	top := topLevel{rootKind: RootKind(d.readNumber())}
	for remaining := d.readNumber(); remaining > 0 && !d.isMalformed; remaining-- {
		top.ignoredOrphans = append(top.ignoredOrphans, d.readNumber())
	}
	return top
}
