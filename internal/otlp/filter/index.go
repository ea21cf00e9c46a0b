package filter

import "slices"

// Index evaluates any number of concealed filters. One pass over a trace finds the filters whose terms it has, and only
// those are evaluated. It is immutable.
type Index struct {
	filters []*Filter
	// unhashed has, for each filter, the comparisons that have no hashed literal and so count as satisfiable.
	unhashed []uint64
	byTerm   map[indexTerm][]indexEntry
	// unindexed has the positions of the filters that can match a trace without any of their terms.
	unindexed []int
}

// indexEntry is the comparison with bit in the filter at position.
type indexEntry struct {
	position int
	bit      uint64
}

// NewIndex takes results of ParseConcealed.
func NewIndex(filters []*Filter) *Index {
	x := &Index{filters: filters, unhashed: make([]uint64, len(filters)), byTerm: map[indexTerm][]indexEntry{}}
	for position, filter := range filters {
		for index := range filter.comparisons {
			if hashed := filter.comparisons[index].hashed; hashed != nil {
				x.byTerm[hashed.getTerm()] = append(x.byTerm[hashed.getTerm()], indexEntry{position, 1 << index})
			} else {
				x.unhashed[position] |= 1 << index
			}
		}
		if filter.root.evaluate(x.unhashed[position]) {
			x.unindexed = append(x.unindexed, position)
		}
	}
	return x
}

// listCandidates returns the ascending positions of the filters that may match data.
func (x *Index) listCandidates(data []byte) []int {
	foundTerms, satisfiable := map[indexTerm]bool{}, map[int]uint64{}
	VisitTerms(data, func(hash uint64) {
		if entries := x.byTerm[indexTerm(hash)]; entries != nil && !foundTerms[indexTerm(hash)] {
			foundTerms[indexTerm(hash)] = true
			for _, entry := range entries {
				satisfiable[entry.position] |= entry.bit
			}
		}
	})
	positions := slices.Clone(x.unindexed)
	for position, bits := range satisfiable {
		if x.filters[position].root.evaluate(bits | x.unhashed[position]) {
			positions = append(positions, position)
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// HasMatch reports whether a filter at or after the position first matches a span of data, which is a TracesData.
func (x *Index) HasMatch(data []byte, first int) bool {
	if first >= len(x.filters) {
		return false
	}
	var candidates []*Filter
	for _, position := range x.listCandidates(data) {
		if position >= first {
			candidates = append(candidates, x.filters[position])
		}
	}
	for chunk := range slices.Chunk(candidates, MaxSetSize) {
		if NewSet(chunk...).MatchTraces(data) != 0 {
			return true
		}
	}
	return false
}
