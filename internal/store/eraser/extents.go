package eraser

import (
	"cmp"
	"slices"

	"flowdedup/internal/store/registry"
)

// extentSet is a union of ranges. Its memory is proportional to the most gaps that it has had.
type extentSet struct {
	extents []registry.Extent
	// mergedCount is the length of extents after the last merge.
	mergedCount int
}

func (s *extentSet) addExtent(added registry.Extent) {
	s.extents = append(s.extents, added)
	if len(s.extents) > 2*s.mergedCount {
		s.mergeExtents()
	}
}

func (s *extentSet) mergeExtents() {
	slices.SortFunc(s.extents, func(a, b registry.Extent) int { return cmp.Compare(a.Start, b.Start) })
	merged := s.extents[:1]
	for _, next := range s.extents[1:] {
		if last := &merged[len(merged)-1]; next.Start <= last.End {
			last.End = max(last.End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	s.extents, s.mergedCount = slices.Clone(merged), len(merged)
}

// findEnd returns the end of the last range, and whether an offset from zero to there is in none. s must not be empty.
func (s *extentSet) findEnd() (end int, hasGap bool) {
	s.mergeExtents()
	return s.extents[len(s.extents)-1].End, len(s.extents) > 1 || s.extents[0].Start > 0
}
