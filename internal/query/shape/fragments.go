package shape

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// A flow is a fragment of another one if the loss of some spans can turn that one into it.

// Parts describes a flow. The parts of a fragment are among those of the whole flow. Nodes exchange them.
type Parts struct {
	// Fingerprint is set by the caller.
	Fingerprint model.Fingerprint
	// Hashes has one for each node's label, in ascending order. Positions do not count, because a span gets another
	// parent, or becomes a root, if its lost parent shared a span ID.
	Hashes []uint64
	// Roots has the hashes of the roots' labels.
	Roots []uint64
	// Structure is the result of Hasher.HashStructure.
	Structure uint64
	// MergesSiblings is set by the caller under model.IdentityRules.MaxSiblingCount. Merged siblings differ once some
	// have lost spans, so a fragment can then have a part more often than its whole flow.
	MergesSiblings bool
}

// ListParts returns the parts of s.
func (s *Shape) ListParts() (parts Parts) {
	labels, hashes := s.hashLabels(nil), make([]uint64, 0, len(s.Nodes))
	for _, node := range s.Nodes {
		label := labels[node.Label]
		if hashes = append(hashes, label); node.Parent == RootParent {
			parts.Roots = append(parts.Roots, label)
		}
	}
	slices.Sort(hashes)
	parts.Hashes, parts.Structure = hashes, new(Hasher).HashStructure(s)
	return parts
}

// HasOrphan reports whether s has an orphan for whose label isSelected is true, or whose label is truncated.
func (s *Shape) HasOrphan(isSelected func(service, name string) bool) bool {
	return slices.ContainsFunc(s.Nodes, func(node Node) bool {
		label := &s.Labels[node.Label]
		isTruncated := max(len(label.Service), len(label.Name)) >= maxStringSize
		return node.Parent == OrphanParent && (isTruncated || isSelected(label.Service, label.Name))
	})
}

// getFirstRoot returns zero for a flow without a root.
func (p Parts) getFirstRoot() uint64 {
	if len(p.Roots) == 0 {
		return 0
	}
	return p.Roots[0]
}

// containsAll reports whether the sorted hashes have each element of others, at least as often if isCounted.
func containsAll(hashes, others []uint64, isCounted bool) bool {
	for _, part := range others {
		index, isFound := slices.BinarySearch(hashes, part)
		if !isFound {
			return false
		}
		if hashes = hashes[index:]; isCounted {
			hashes = hashes[1:]
		}
	}
	return true
}

// FragmentSearch finds which of some flows may be fragments of others.
type FragmentSearch struct {
	// Found has the index of each such flow once.
	Found []int
	// candidates has no hashes for the flows in Found.
	candidates []Parts
	// Each of these maps lists each candidate once.
	byRarestPart, byFirstRoot map[uint64][]int
}

// NewFragmentSearch returns a search for the flows with the given parts. It ignores those without hashes.
func NewFragmentSearch(candidates []Parts) *FragmentSearch {
	s := &FragmentSearch{candidates: slices.Clone(candidates)}
	s.byRarestPart, s.byFirstRoot = map[uint64][]int{}, map[uint64][]int{}
	counts := map[uint64]int{}
	for _, parts := range candidates {
		for _, part := range parts.Hashes {
			counts[part]++
		}
	}
	for index, parts := range candidates {
		if len(parts.Hashes) > 0 {
			rarest := slices.MinFunc(parts.Hashes, func(a, b uint64) int { return counts[a] - counts[b] })
			s.byRarestPart[rarest] = append(s.byRarestPart[rarest], index)
			s.byFirstRoot[parts.getFirstRoot()] = append(s.byFirstRoot[parts.getFirstRoot()], index)
		}
	}
	return s
}

// listOpenRoots returns the results of getFirstRoot with which any candidate may be a fragment of flow, because that
// has spans which its shape omits. whole is flow.ListParts().
func listOpenRoots(flow *Shape, whole Parts) []uint64 {
	if flow.IsTruncated() {
		return append(slices.Compact(slices.Clone(whole.Hashes)), 0)
	}
	return nil
}

// AddFlow adds the possible fragments of flow to s.Found.
func (s *FragmentSearch) AddFlow(fingerprint model.Fingerprint, flow *Shape) {
	whole := flow.ListParts()
	for _, root := range listOpenRoots(flow, whole) {
		indexes := s.byFirstRoot[root]
		delete(s.byFirstRoot, root)
		for _, index := range indexes {
			if s.candidates[index].Fingerprint == fingerprint {
				s.byFirstRoot[root] = append(s.byFirstRoot[root], index)
			} else {
				s.addFound(index)
			}
		}
	}
	for _, part := range slices.Compact(slices.Clone(whole.Hashes)) {
		for _, index := range s.byRarestPart[part] {
			parts := s.candidates[index]
			mayBeSmaller := len(parts.Hashes) < len(whole.Hashes) || parts.MergesSiblings && parts.Structure != whole.Structure
			if mayBeSmaller && parts.Fingerprint != fingerprint &&
				containsAll(whole.Hashes, parts.Hashes, !parts.MergesSiblings) {
				s.addFound(index)
			}
		}
	}
}

func (s *FragmentSearch) addFound(index int) {
	if s.candidates[index].Hashes != nil {
		s.candidates[index], s.Found = Parts{}, append(s.Found, index)
	}
}
