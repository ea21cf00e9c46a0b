package shape

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// A flow is a fragment of another one if the loss of some spans can turn that one into it.

// Parts has a hash for each node's label, and one for its position unless it is an orphan, in ascending order. The
// parts of a fragment are among those of the whole flow. Nodes exchange them.
type Parts []uint64

// ListParts returns the parts of s.
func (s *Shape) ListParts() Parts {
	labels, parts := s.hashLabels(nil), make(Parts, 0, 2*len(s.Nodes))
	for _, node := range s.Nodes {
		label := labels[node.Label]
		if parts = append(parts, label); node.Parent == RootParent {
			parts = append(parts, model.MixBits(label))
		} else if node.Parent != OrphanParent {
			parts = append(parts, model.MixBits(label)+labels[s.Nodes[node.Parent].Label])
		}
	}
	slices.Sort(parts)
	return parts
}

// containsAll reports whether p has each element of others, at least as often if isCounted.
func (p Parts) containsAll(others Parts, isCounted bool) bool {
	for _, part := range others {
		index, isFound := slices.BinarySearch(p, part)
		if !isFound {
			return false
		}
		if p = p[index:]; isCounted {
			p = p[1:]
		}
	}
	return true
}

// FragmentSearch finds which of some flows may be fragments of others.
type FragmentSearch struct {
	// Found has the index of each such flow once.
	Found []int
	// candidates has nil for the flows in Found.
	candidates []Parts
	// byPart lists the candidates that have a part, and byRarestPart each candidate once.
	byPart, byRarestPart map[uint64][]int
}

// NewFragmentSearch returns a search for the flows with the given parts.
func NewFragmentSearch(candidates []Parts) *FragmentSearch {
	s := &FragmentSearch{candidates: slices.Clone(candidates)}
	s.byPart, s.byRarestPart = map[uint64][]int{}, map[uint64][]int{}
	for index, parts := range candidates {
		for _, part := range parts {
			s.byPart[part] = append(s.byPart[part], index)
		}
	}
	for index, parts := range candidates {
		if len(parts) > 0 {
			rarest := slices.MinFunc(parts, func(a, b uint64) int { return len(s.byPart[a]) - len(s.byPart[b]) })
			s.byRarestPart[rarest] = append(s.byRarestPart[rarest], index)
		}
	}
	return s
}

// AddFlow adds the possible fragments of flow to s.Found. If flow is truncated, any shared part suffices.
func (s *FragmentSearch) AddFlow(flow *Shape) {
	whole, indexes := flow.ListParts(), s.byRarestPart
	if flow.IsTruncated() {
		indexes = s.byPart
	}
	for _, part := range slices.Compact(slices.Clone(whole)) {
		for _, index := range indexes[part] {
			// Siblings that the identity rules have merged differ once some have lost spans, so a fragment can have more.
			if parts := s.candidates[index]; parts != nil &&
				(flow.IsTruncated() || whole.containsAll(parts, flow.IgnoredCount == 0) && !slices.Equal(whole, parts)) {
				s.candidates[index], s.Found = nil, append(s.Found, index)
			}
		}
	}
}
