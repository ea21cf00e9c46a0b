// Package hashsort sorts items by a key that starts with a hash, in linear time.
package hashsort

import (
	"math"
	"math/bits"
	"slices"
)

// Sort is slices.SortFunc for a compare under which getHash does not decrease. It is a bucket sort, and no slower than
// a comparison sort if the hashes are not evenly distributed.
func Sort[Item any](items []Item, getHash func(*Item) uint64, compare func(a, b Item) int) {
	if len(items) < 2 {
		return
	}
	lowest, highest := uint64(math.MaxUint64), uint64(0)
	for index := range items {
		hash := getHash(&items[index])
		lowest, highest = min(lowest, hash), max(highest, hash)
	}
	shift := max(bits.Len64(highest-lowest)-bits.Len(uint(len(items))), 0)
	// targets holds the bucket of each item, and then its new index.
	targets, starts := make([]int32, len(items)), make([]int32, (highest-lowest)>>shift+2)
	for index := range items {
		targets[index] = int32((getHash(&items[index]) - lowest) >> shift)
		starts[targets[index]]++
	}
	for bucket := range starts[1:] {
		starts[bucket+1] += starts[bucket]
	}
	for index, bucket := range slices.Backward(targets) {
		starts[bucket]--
		targets[index] = starts[bucket]
	}
	for index := range items {
		for target := targets[index]; int(target) != index; target = targets[index] {
			items[index], items[target] = items[target], items[index]
			targets[index], targets[target] = targets[target], target
		}
	}
	for bucket, end := range starts[1:] {
		if end-starts[bucket] > 1 {
			slices.SortFunc(items[starts[bucket]:end], compare)
		}
	}
}
