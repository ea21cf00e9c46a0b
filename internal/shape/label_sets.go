package shape

// LabelCount is a label with a number of spans.
type LabelCount struct {
	Label
	Count int
}

// HashLabels returns the hash of each of s.Labels. Equal labels of different shapes have equal hashes.
func (s *Shape) HashLabels() []uint64 { return s.hashLabels(nil) }

// CountLabels returns each of s.Labels with its number of nodes.
func (s *Shape) CountLabels() []LabelCount {
	counts := make([]LabelCount, len(s.Labels))
	for index, label := range s.Labels {
		counts[index].Label = label
	}
	for _, node := range s.Nodes {
		counts[node.Label].Count++
	}
	return counts
}

// SubtractLabels returns the multiset difference of the labels of s and part, the upper levels first.
func (s *Shape) SubtractLabels(part *Shape) (remaining []LabelCount) {
	partHashes, partCounts := part.HashLabels(), map[uint64]int{}
	for _, node := range part.Nodes {
		partCounts[partHashes[node.Label]]++
	}
	hashes := s.HashLabels()
	for index, label := range s.CountLabels() {
		label.Count -= partCounts[hashes[index]]
		if label.Count > 0 {
			remaining = append(remaining, label)
		}
	}
	return remaining
}
