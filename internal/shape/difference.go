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
	topLevel      []int
	children      [][]int
}

func newTree(s *Shape) *tree {
	t := &tree{Shape: s, children: make([][]int, len(s.Nodes))}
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
	return t
}

// operationCache holds the results of listOperations for the nodes of one tree.
type operationCache struct {
	*tree
	operations map[int][]uint64
}

// listOperations returns the sorted hashes of the services and names of the descendants of node.
func (c operationCache) listOperations(node int) []uint64 {
	operations, isCached := c.operations[node]
	if !isCached {
		for queue := slices.Clone(c.children[node]); len(queue) > 0; queue = append(queue[1:], c.children[queue[0]]...) {
			operations = append(operations, c.getLabel(queue[0]).hashOperation())
		}
		slices.Sort(operations)
		c.operations[node] = operations
	}
	return operations
}

// countShared returns the size of the intersection of two sorted multisets.
func countShared(left, right []uint64) (count int) {
	for len(left) > 0 && len(right) > 0 {
		switch {
		case left[0] < right[0]:
			left = left[1:]
		case left[0] > right[0]:
			right = right[1:]
		default:
			count, left, right = count+1, left[1:], right[1:]
		}
	}
	return count
}

// The match cost of subtrees that differ only in tags is below changedOperationsCost. It is at least unrelatedCost if
// their descendants differ and share no operation.
const (
	changedOperationsCost = 3
	unrelatedCost         = 1 << 24
)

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
	current, previous := operationCache{c.current, map[int][]uint64{}}, operationCache{c.previous, map[int][]uint64{}}
	measureDescendants := func(node, candidate int) int {
		if len(currentNodes) == 1 && len(previousNodes) == 1 {
			return 0 // There is no choice, and a deep chain would take quadratic time.
		}
		return getOperationsCost(current.listOperations(node), previous.listOperations(candidate))
	}
	// Each node in pending has a cheaper claim than the one before it, so the cheapest pairs form first.
	pending := slices.Clone(currentNodes)
	slices.Reverse(pending)
	for unpaired := slices.Clone(currentNodes); len(pending) > 0; {
		node, candidateIndex := pending[len(pending)-1], -1
		if _, isMatched := partners[node]; !isMatched {
			candidateIndex = findCheapest(unmatched, func(candidate int) int {
				return c.getMatchCost(node, candidate, measureDescendants)
			})
		}
		if candidateIndex < 0 {
			pending = pending[:len(pending)-1]
			continue
		}
		nodeIndex := findCheapest(unpaired, func(other int) int {
			return c.getMatchCost(other, unmatched[candidateIndex], measureDescendants)
		})
		if unpaired[nodeIndex] != node {
			pending = append(pending, unpaired[nodeIndex])
			continue
		}
		partners[node] = unmatched[candidateIndex]
		unmatched = slices.Delete(unmatched, candidateIndex, candidateIndex+1)
		unpaired = slices.Delete(unpaired, nodeIndex, nodeIndex+1)
	}
	return partners, unmatched
}

// findCheapest returns the index of the first of nodes with the lowest cost, or -1 if every cost is math.MaxInt.
func findCheapest(nodes []int, getCost func(node int) int) int {
	bestIndex, bestCost := -1, math.MaxInt
	for index := 0; index < len(nodes) && bestCost > 0; index++ {
		if cost := getCost(nodes[index]); cost < bestCost {
			bestIndex, bestCost = index, cost
		}
	}
	return bestIndex
}

// getMatchCost returns 0 for equal subtrees, and math.MaxInt for nodes that cannot be paired.
func (c *comparison) getMatchCost(node, candidate int, measureDescendants func(node, candidate int) int) int {
	if c.current.subtreeHashes[node] == c.previous.subtreeHashes[candidate] {
		return 0
	}
	label, other := c.current.getLabel(node), c.previous.getLabel(candidate)
	if label.Name != other.Name || label.Service != other.Service {
		return math.MaxInt
	}
	cost := 1 + measureDescendants(node, candidate)
	if !slices.Equal(label.Tags, other.Tags) {
		cost++
	}
	return cost
}

// getOperationsCost compares two results of listOperations.
func getOperationsCost(left, right []uint64) int {
	sharedCount := countShared(left, right)
	cost := changedOperationsCost * (len(left) + len(right) - 2*sharedCount)
	if cost > 0 && sharedCount == 0 {
		cost += unrelatedCost
	}
	return cost
}
