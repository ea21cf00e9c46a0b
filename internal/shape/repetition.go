package shape

import (
	"cmp"
	"slices"

	"flowdedup/internal/platform/model"
)

// siblingKey identifies the equal subtrees below one node.
type siblingKey struct {
	parent int
	hash   uint64
}

// Hasher hashes the subtrees of shapes, and keeps its memory between them. The zero value is ready.
type Hasher struct {
	// hashes has the hash of each node's subtree.
	hashes      []uint64
	labelHashes []uint64
	childCounts []int
	// equalCounts covers the children of the nodes that have more children than the limit.
	equalCounts map[siblingKey]int
}

// HashStructure returns a hash that is equal for the duration bands of one flow. It must not be stored.
func (h *Hasher) HashStructure(s *Shape) uint64 {
	h.labelHashes = s.hashLabels(h.labelHashes)
	return h.hashForest(s, h.labelHashes, 0)
}

// hashForest sets h.hashes and returns the hash of the whole forest. Both ignore the order of siblings, and equal
// siblings beyond maxSiblingCount unless that is zero.
func (h *Hasher) hashForest(s *Shape, labelHashes []uint64, maxSiblingCount int) (forest uint64) {
	h.hashes = slices.Grow(h.hashes[:0], len(s.Nodes))[:len(s.Nodes)]
	clear(h.hashes)
	if maxSiblingCount > 0 {
		h.countChildren(s)
	}
	for index, node := range slices.Backward(s.Nodes) {
		hash := model.MixBits(model.MixBits(labelHashes[node.Label]) + h.hashes[index])
		h.hashes[index] = hash
		if node.Parent < 0 {
			forest += model.MixBits(hash + uint64(node.Parent))
			continue
		}
		if key := (siblingKey{node.Parent, hash}); maxSiblingCount > 0 && h.childCounts[node.Parent] > maxSiblingCount {
			h.equalCounts[key]++
			if h.equalCounts[key] > maxSiblingCount {
				continue
			}
		}
		h.hashes[node.Parent] += hash
	}
	return forest
}

func (h *Hasher) countChildren(s *Shape) {
	h.equalCounts = resetMap(h.equalCounts)
	h.childCounts = slices.Grow(h.childCounts[:0], len(s.Nodes))[:len(s.Nodes)]
	clear(h.childCounts)
	for _, node := range s.Nodes {
		if node.Parent >= 0 {
			h.childCounts[node.Parent]++
		}
	}
}

// resetMap returns an empty map. It does not reuse a large one, because clearing takes time in proportion to the
// capacity.
func resetMap[Key comparable](values map[Key]int) map[Key]int {
	const maxReusedLength = 256
	if values == nil || len(values) > maxReusedLength {
		return map[Key]int{}
	}
	clear(values)
	return values
}

// removeRepeats removes the equal siblings of s beyond maxSiblingCount, if that is not zero. The longest ones remain.
func (h *Hasher) removeRepeats(s *Shape, maxSiblingCount int) {
	if maxSiblingCount == 0 || len(s.Nodes) <= 1+maxSiblingCount {
		return
	}
	h.labelHashes = s.hashLabels(h.labelHashes)
	h.hashForest(s, h.labelHashes, maxSiblingCount)
	getKey := func(index int) siblingKey { return siblingKey{s.Nodes[index].Parent, h.hashes[index]} }
	var repeats []int
	for index := range s.Nodes {
		if h.equalCounts[getKey(index)] > maxSiblingCount {
			repeats = append(repeats, index)
		}
	}
	if len(repeats) == 0 {
		return
	}
	slices.SortStableFunc(repeats, func(a, b int) int { return cmp.Compare(s.Nodes[a].Duration, s.Nodes[b].Duration) })
	isRemoved := make([]bool, len(s.Nodes))
	for _, index := range repeats {
		isRemoved[index] = h.equalCounts[getKey(index)] > maxSiblingCount
		h.equalCounts[getKey(index)]--
	}
	s.IgnoredCount += s.removeSubtrees(func(index int) bool { return isRemoved[index] })
}

// removeSubtrees removes the nodes whose indexes are selected, with their descendants, and returns their number.
func (s *Shape) removeSubtrees(isSelected func(index int) bool) (removedCount int) {
	const removed = -1
	whole := *s
	nodeIndexes := slices.Repeat([]int{removed}, len(whole.Nodes))
	labelIndexes := slices.Repeat([]int{removed}, len(whole.Labels))
	s.Nodes, s.Labels = nil, nil
	for index, node := range whole.Nodes {
		if isSelected(index) || node.Parent >= 0 && nodeIndexes[node.Parent] == removed {
			continue
		}
		if node.Parent >= 0 {
			node.Parent = nodeIndexes[node.Parent]
		}
		if labelIndexes[node.Label] == removed {
			labelIndexes[node.Label], s.Labels = len(s.Labels), append(s.Labels, whole.Labels[node.Label])
		}
		node.Label = labelIndexes[node.Label]
		nodeIndexes[index], s.Nodes = len(s.Nodes), append(s.Nodes, node)
	}
	return len(whole.Nodes) - len(s.Nodes)
}
