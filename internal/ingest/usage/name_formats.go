package usage

import (
	"math"
	"strings"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/quota"
)

// minFloodNameCount is the number of distinct names from which their format is that of a flood.
const minFloodNameCount = math.MaxUint8

// nameFormatCounts counts distinct service names by the hash of their format: the pattern, the length, and whether the
// name has a digit. Generated names share a few formats, so another format identifies a name outside the flood even at
// its first request to this process.
type nameFormatCounts [1 << 16]uint8

func (c *nameFormatCounts) getCounter(name string) *uint8 {
	seed := 2 * uint64(len(name))
	if strings.ContainsAny(name, "0123456789") {
		seed++
	}
	return &c[xxh3.HashStringSeed(quota.GetNamePattern(name), seed)%uint64(len(c))]
}

func (c *nameFormatCounts) addName(name string) {
	if counter := c.getCounter(name); *counter < minFloodNameCount {
		*counter++
	}
}

func (c *nameFormatCounts) hasFloodFormat(name string) bool {
	return *c.getCounter(name) == minFloodNameCount
}
