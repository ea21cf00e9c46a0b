package subset

import (
	"cmp"
	"math/bits"
	"slices"

	"flowdedup/internal/platform/hashsort"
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
	postingCount := 0
	for index := range containers {
		postingCount += len(containers[index].tokens)
	}
	postings := make([]posting, 0, postingCount)
	for rank, container := range containers {
		yield()
		c.headers[rank], c.lifetimes[rank] = container.header, container.lifetime
		c.signatures[rank] = computeSignature(container.tokens)
		for _, token := range container.tokens {
			postings = append(postings, posting{token, uint16(rank)})
		}
		if container.isTruncated {
			c.truncated = append(c.truncated, uint16(rank))
		}
	}
	hashsort.Sort(postings, func(p *posting) uint64 { return p.token }, comparePostings)
	yield()
	c.setPostings(postings)
	return c
}

// posting is a token of the container with rank.
type posting struct {
	token uint64
	rank  uint16
}

func comparePostings(a, b posting) int {
	if a.token != b.token {
		return cmp.Compare(a.token, b.token)
	}
	return cmp.Compare(a.rank, b.rank)
}

// setPostings sets tokens, offsets, postings and directory. sorted is in the order of comparePostings.
func (c *chunk) setPostings(sorted []posting) {
	isFirst := func(index int) bool { return index == 0 || sorted[index].token != sorted[index-1].token }
	tokenCount := 0
	for index := range sorted {
		if isFirst(index) {
			tokenCount++
		}
	}
	prefixBits := bits.Len(uint(tokenCount / 2))
	c.tokens, c.offsets = make([]uint64, 0, tokenCount), make([]uint32, 0, tokenCount+1)
	c.postings, c.directory, c.shift = make([]uint16, len(sorted)), make([]uint32, 1<<prefixBits+1), 64-prefixBits
	for index, added := range sorted {
		c.postings[index] = added.rank
		if isFirst(index) {
			c.tokens, c.offsets = append(c.tokens, added.token), append(c.offsets, uint32(index))
			c.directory[added.token>>c.shift+1]++
		}
	}
	c.offsets = append(c.offsets, uint32(len(sorted)))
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
