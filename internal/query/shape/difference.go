package shape

import (
	"math"
	"slices"
	"time"
)

// DifferenceRow is one span of the union of two shapes. Current is nil for a removed span, and
// Previous for an added one.
type DifferenceRow struct {
	Depth             int
	Current, Previous *Label
	// Duration and PreviousDuration are those of the nodes.
	Duration, PreviousDuration time.Duration
}

// tree is a shape with the derived data that matching needs.
type tree struct {
	*Shape
	subtreeHashes []uint64
	subtreeSizes  []int
	topLevel      []int
	children      [][]int
}

func newTree(s *Shape) *tree {
	t := &tree{Shape: s, subtreeSizes: make([]int, len(s.Nodes)), children: make([][]int, len(s.Nodes))}
	var hasher Hasher
	hasher.HashStructure(s)
	t.subtreeHashes = hasher.hashes
	for index, node := range s.Nodes {
		if node.Parent < 0 {
			t.topLevel = append(t.topLevel, index)
		} else {
			t.children[node.Parent] = append(t.children[node.Parent], index)
		}
	}
	for index, node := range slices.Backward(s.Nodes) {
		if t.subtreeSizes[index]++; node.Parent >= 0 {
			t.subtreeSizes[node.Parent] += t.subtreeSizes[index]
		}
	}
	return t
}

type comparison struct {
	current, previous *tree
	rows              []DifferenceRow
}

// ComputeDifference aligns two shapes from the roots down and returns their union, depth first. Each
// node of either shape is in exactly one row. It is quadratic in the number of siblings, so it is meant
// for decoded shapes, whose size is limited.
func ComputeDifference(current, previous *Shape) []DifferenceRow {
	c := comparison{current: newTree(current), previous: newTree(previous)}
	c.appendSiblings(c.current.topLevel, c.previous.topLevel, 0)
	return c.rows
}

func (c *comparison) appendSiblings(currentNodes, previousNodes []int, depth int) {
	partners, unmatched := c.matchSiblings(currentNodes, previousNodes)
	for _, node := range currentNodes {
		row := DifferenceRow{Depth: depth, Current: c.current.getLabel(node), Duration: c.current.Nodes[node].Duration}
		var previousChildren []int
		if partner, isMatched := partners[node]; isMatched {
			row.Previous, previousChildren = c.previous.getLabel(partner), c.previous.children[partner]
			row.PreviousDuration = c.previous.Nodes[partner].Duration
		}
		c.rows = append(c.rows, row)
		c.appendSiblings(c.current.children[node], previousChildren, depth+1)
	}
	for _, node := range unmatched {
		c.rows = append(c.rows, DifferenceRow{
			Depth: depth, Previous: c.previous.getLabel(node), PreviousDuration: c.previous.Nodes[node].Duration,
		})
		c.appendSiblings(nil, c.previous.children[node], depth+1)
	}
}

// matchSiblings pairs nodes of equal service and name: equal subtrees first, then the closest.
func (c *comparison) matchSiblings(currentNodes, previousNodes []int) (partners map[int]int, unmatched []int) {
	partners, unmatched = map[int]int{}, slices.Clone(previousNodes)
	for _, costLimit := range []int{1, math.MaxInt} {
		for _, node := range currentNodes {
			if _, isMatched := partners[node]; isMatched {
				continue
			}
			bestIndex, bestCost := -1, costLimit
			for index := 0; index < len(unmatched) && bestCost > 0; index++ {
				if cost := c.getMatchCost(node, unmatched[index]); cost < bestCost {
					bestIndex, bestCost = index, cost
				}
			}
			if bestIndex >= 0 {
				partners[node] = unmatched[bestIndex]
				unmatched = slices.Delete(unmatched, bestIndex, bestIndex+1)
			}
		}
	}
	return partners, unmatched
}

// getMatchCost returns 0 for equal subtrees, and math.MaxInt for nodes that cannot be paired.
func (c *comparison) getMatchCost(node, candidate int) int {
	if c.current.subtreeHashes[node] == c.previous.subtreeHashes[candidate] {
		return 0
	}
	label, other := c.current.getLabel(node), c.previous.getLabel(candidate)
	if label.Name != other.Name || label.Service != other.Service {
		return math.MaxInt
	}
	sizeDifference := c.current.subtreeSizes[node] - c.previous.subtreeSizes[candidate]
	cost := 1 + max(sizeDifference, -sizeDifference)
	if !slices.Equal(label.Tags, other.Tags) {
		cost++
	}
	return cost
}
