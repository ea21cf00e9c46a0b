package subset

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"flowdedup/internal/platform/model"
)

// maxChunkLength keeps the ranks of a chunk within 16 bits.
const maxChunkLength = 1 << 16

// chunk is an immutable inverted index whose arrays have no pointers. A container's rank is its position in the order
// of Match.Precedes, so the first hit in a list of postings is the best one.
type chunk struct {
	// headers, lifetimes and signatures are indexed by rank. An expired container has the lifetime expiredLifetime.
	headers    []header
	lifetimes  []model.TimeRange
	signatures []uint64
	// tokens is in ascending order. The ascending ranks that have tokens[i] are postings[offsets[i]:offsets[i+1]].
	tokens   []uint64
	offsets  []uint32
	postings []uint16
	// directory[p] is the index of the first token whose prefix, token>>shift, is at least p.
	directory []uint32
	shift     int
	// truncated has the ascending ranks of the truncated containers.
	truncated    []uint16
	expiredCount int
	// spilled is nil unless the arrays other than lifetimes are in a Store.
	spilled *spilledArrays
}

// computeSignature returns a Bloom filter of 64 bits, which rejects most containers without a search of the postings.
func computeSignature(tokens []uint64) (signature uint64) {
	for _, token := range tokens {
		signature |= 1 << (token >> 58)
	}
	return signature
}

// buildChunk reorders containers, which are at most maxChunkLength. It calls yield for each of them.
func buildChunk(containers []Container, yield func()) *chunk {
	slices.SortFunc(containers, func(a, b Container) int {
		return cmp.Or(cmp.Compare(a.size, b.size), a.fingerprint.Compare(b.fingerprint))
	})
	c := &chunk{
		headers: make([]header, len(containers)), lifetimes: make([]model.TimeRange, len(containers)),
		signatures: make([]uint64, len(containers)),
	}
	counts := map[uint64]uint32{}
	for rank, container := range containers {
		yield()
		c.headers[rank], c.lifetimes[rank] = container.header, container.lifetime
		c.signatures[rank] = computeSignature(container.tokens)
		for _, token := range container.tokens {
			counts[token]++
		}
		if container.isTruncated {
			c.truncated = append(c.truncated, uint16(rank))
		}
	}
	c.buildDictionary(counts)
	c.postings = make([]uint16, c.offsets[len(c.tokens)])
	ends := slices.Clone(c.offsets)
	for rank, container := range containers {
		yield()
		for _, token := range container.tokens {
			index := c.findToken(token)
			c.postings[ends[index]] = uint16(rank)
			ends[index]++
		}
	}
	return c
}

// buildDictionary sets tokens, offsets and directory from the number of containers that have each token.
func (c *chunk) buildDictionary(counts map[uint64]uint32) {
	c.tokens = slices.AppendSeq(make([]uint64, 0, len(counts)), maps.Keys(counts))
	slices.Sort(c.tokens)
	prefixBits := bits.Len(uint(len(c.tokens) / 2))
	c.offsets, c.directory, c.shift = make([]uint32, len(c.tokens)+1), make([]uint32, 1<<prefixBits+1), 64-prefixBits
	for index, token := range c.tokens {
		c.offsets[index+1] = c.offsets[index] + counts[token]
		c.directory[token>>c.shift+1]++
	}
	for prefix := range c.directory[1:] {
		c.directory[prefix+1] += c.directory[prefix]
	}
}

// findToken returns the index of token in c.tokens, or -1.
func (c *chunk) findToken(token uint64) int {
	prefix := token >> c.shift
	for index := c.directory[prefix]; index < c.directory[prefix+1]; index++ {
		if c.tokens[index] == token {
			return int(index)
		}
	}
	return -1
}

func (c *chunk) getPostings(token uint64) []uint16 {
	index := c.findToken(token)
	if index < 0 {
		return nil
	}
	return c.postings[c.offsets[index]:c.offsets[index+1]]
}

// appendContainers appends the containers of c that have not expired.
func (c *chunk) appendContainers(containers []Container) []Container {
	counts := make([]int32, len(c.headers))
	for _, rank := range c.postings {
		counts[rank]++
	}
	lists, storage := make([][]uint64, len(c.headers)), make([]uint64, len(c.postings))
	for rank, count := range counts {
		lists[rank], storage = storage[:0:count], storage[count:]
	}
	for index, token := range c.tokens {
		for _, rank := range c.postings[c.offsets[index]:c.offsets[index+1]] {
			lists[rank] = append(lists[rank], token)
		}
	}
	for rank, lifetime := range c.lifetimes {
		if lifetime != expiredLifetime {
			containers = append(containers, Container{header: c.headers[rank], lifetime: lifetime, tokens: lists[rank]})
		}
	}
	return containers
}

// getMemorySize returns the bytes of c's arrays.
func (c *chunk) getMemorySize() int {
	size := len(resizeArray(&c.lifetimes, -1))
	for _, part := range c.listParts(nil) {
		size += len(part)
	}
	return size
}
