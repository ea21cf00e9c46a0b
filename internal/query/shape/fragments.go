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

const (
	// serviceMask selects the bits of an element of Parts.Hashes that depend only on the service.
	serviceMask uint64 = 1<<64 - 1<<40
	// anyServicePart stands for anyService. It differs from every result of hashServicePart.
	anyServicePart = 1
)

func hashServicePart(service string) uint64 { return hashPair(service, "") & serviceMask }

// hashOmittedServices returns getOmittedServices with the results of hashServicePart, or anyServicePart, as its keys.
func (s *Shape) hashOmittedServices() map[uint64]bool {
	hashes := map[uint64]bool{}
	for service, mayBeRoot := range s.getOmittedServices() {
		hash := hashServicePart(service)
		if service == anyService {
			hash = anyServicePart
		}
		hashes[hash] = hashes[hash] || mayBeRoot
	}
	return hashes
}

// ListParts returns the parts of s.
func (s *Shape) ListParts() (parts Parts) {
	labels, hashes := s.hashLabels(nil), make([]uint64, 0, len(s.Nodes))
	for index, label := range s.Labels {
		labels[index] = hashServicePart(label.Service) | labels[index]&^serviceMask
	}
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
	// MayBeMissing, unless nil, selects the only services whose spans a fragment may lack.
	MayBeMissing func(service string) bool
	// candidates has no hashes for the flows in Found.
	candidates []Parts
	// byRarestPart lists each candidate once.
	byRarestPart map[uint64][]int
}

// NewFragmentSearch returns a search for the flows with the given parts. It ignores those without hashes.
func NewFragmentSearch(candidates []Parts) *FragmentSearch {
	s := &FragmentSearch{candidates: slices.Clone(candidates), byRarestPart: map[uint64][]int{}}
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
		}
	}
	return s
}

// mayRemainOfTruncated reports whether p may be a fragment of a truncated flow with the parts whole. omitted is the
// result of hashOmittedServices for that flow.
func (p Parts) mayRemainOfTruncated(whole Parts, omitted map[uint64]bool) bool {
	isInShape := func(part uint64) bool {
		_, isFound := slices.BinarySearch(whole.Hashes, part)
		return isFound
	}
	if len(p.Roots) > 0 && !isInShape(p.Roots[0]) && !omitted[p.Roots[0]&serviceMask] && !omitted[anyServicePart] {
		return false
	}
	_, omitsAnyService := omitted[anyServicePart]
	return omitsAnyService || !slices.ContainsFunc(p.Hashes, func(part uint64) bool {
		_, isOmitted := omitted[part&serviceMask]
		return !isOmitted && !isInShape(part)
	})
}

// AddFlow adds the possible fragments of flow to s.Found.
func (s *FragmentSearch) AddFlow(fingerprint model.Fingerprint, flow *Shape) {
	if s.MayBeMissing != nil && !flow.mayHaveService(s.MayBeMissing) {
		return
	}
	whole := flow.ListParts()
	if flow.IsTruncated() {
		// Several roots are several requests with one trace ID, and any flow could be among the omitted ones.
		if len(whole.Roots) > 1 {
			return
		}
		omitted := flow.hashOmittedServices()
		for index, parts := range s.candidates {
			if parts.Fingerprint != fingerprint && parts.mayRemainOfTruncated(whole, omitted) {
				s.addFound(index)
			}
		}
		return
	}
	for _, part := range slices.Compact(slices.Clone(whole.Hashes)) {
		for _, index := range s.byRarestPart[part] {
			parts := s.candidates[index]
			mayBeSmaller := len(parts.Hashes) < len(whole.Hashes) || parts.MergesSiblings && parts.Structure != whole.Structure
			if mayBeSmaller && parts.Fingerprint != fingerprint &&
				containsAll(whole.Hashes, parts.Hashes, !parts.MergesSiblings) && s.mayLackSelectedSpan(parts, flow, whole) {
				s.addFound(index)
			}
		}
	}
}

// mayLackSelectedSpan reports whether candidate may lack a span of flow whose service s.MayBeMissing selects. whole is
// flow.ListParts().
func (s *FragmentSearch) mayLackSelectedSpan(candidate Parts, flow *Shape, whole Parts) bool {
	if s.MayBeMissing == nil || candidate.MergesSiblings {
		return true
	}
	isSelected := map[uint64]bool{}
	for _, label := range flow.Labels {
		if s.MayBeMissing(label.Service) {
			isSelected[hashServicePart(label.Service)] = true
		}
	}
	selected := slices.DeleteFunc(slices.Clone(whole.Hashes), func(part uint64) bool {
		return !isSelected[part&serviceMask]
	})
	return !containsAll(candidate.Hashes, selected, true)
}

func (s *FragmentSearch) addFound(index int) {
	if len(s.candidates[index].Hashes) > 0 {
		s.candidates[index], s.Found = Parts{}, append(s.Found, index)
	}
}
