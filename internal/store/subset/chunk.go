package subset

import (
	"cmp"
	"math/bits"
	"slices"

	"flowdedup/internal/platform/hashsort"
	"flowdedup/internal/platform/model"
)

const (
	// maxChunkLength keeps the ranks of a chunk within 16 bits, and below noRank.
	maxChunkLength = 1<<16 - 1
	noRank         = maxChunkLength
	// A token has a bitmap if it has minBitmapCount containers, and the bitmap takes at most bitsPerPosting for each.
	minBitmapCount = 16
	bitsPerPosting = 64
)

// chunk is an immutable inverted index whose arrays have no pointers. A container's rank is its position in the order
// of Match.Precedes, so the first hit in a rank set is the best one.
type chunk struct {
	// headers, lifetimes and signatures are indexed by rank. An expired container has the lifetime expiredLifetime.
	headers    []header
	lifetimes  []model.TimeRange
	signatures []uint64
	// tokens is in ascending order. The ascending ranks that have tokens[i] are postings[offsets[i]:offsets[i+1]]. If
	// that begins with noRank, it locates a part of bitmaps instead.
	tokens   []uint64
	offsets  []uint32
	postings []uint16
	bitmaps  []uint64
	// directory[p] is the index of the first token whose prefix, token>>shift, is at least p.
	directory    []uint32
	shift        int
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

func compareHeaders(a, b *header) int {
	return cmp.Or(cmp.Compare(a.size, b.size), a.fingerprint.Compare(b.fingerprint))
}

func newChunk(capacity int) *chunk {
	return &chunk{
		headers: make([]header, 0, capacity), lifetimes: make([]model.TimeRange, 0, capacity),
		signatures: make([]uint64, 0, capacity),
	}
}

// addContainer returns the rank of added, which must not precede an earlier one in the order of compareHeaders.
func (c *chunk) addContainer(added header, lifetime model.TimeRange, signature uint64) uint16 {
	c.headers, c.lifetimes = append(c.headers, added), append(c.lifetimes, lifetime)
	c.signatures = append(c.signatures, signature)
	return uint16(len(c.headers) - 1)
}

// buildChunk reorders containers, which are at most maxChunkLength. It calls yield for each of them.
func buildChunk(containers []Container, yield func()) *chunk {
	slices.SortFunc(containers, func(a, b Container) int { return compareHeaders(&a.header, &b.header) })
	c, postingCount := newChunk(len(containers)), 0
	for index := range containers {
		postingCount += len(containers[index].tokens)
	}
	postings := make([]posting, 0, postingCount)
	for _, container := range containers {
		yield()
		rank := c.addContainer(container.header, container.lifetime, computeSignature(container.tokens))
		for _, token := range container.tokens {
			postings = append(postings, posting{token, rank})
		}
	}
	hashsort.Sort(postings, func(p *posting) uint64 { return p.token }, comparePostings)
	yield()
	var ranks []uint16
	for index, next := range postings {
		if ranks = append(ranks, next.rank); index+1 == len(postings) || postings[index+1].token != next.token {
			c.addToken(next.token, slices.Compact(ranks))
			ranks = ranks[:0]
		}
	}
	c.finishTokens()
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

// addToken takes tokens in ascending order, each with its ascending ranks. finishTokens must follow the last.
func (c *chunk) addToken(token uint64, ranks []uint16) {
	if len(ranks) == 0 {
		return
	}
	c.tokens, c.offsets = append(c.tokens, token), append(c.offsets, uint32(len(c.postings)))
	firstWord, offset := ranks[0]/wordBits, len(c.bitmaps)
	wordCount := ranks[len(ranks)-1]/wordBits - firstWord + 1
	if len(ranks) < minBitmapCount || int(wordCount)*wordBits > len(ranks)*bitsPerPosting {
		c.postings = append(c.postings, ranks...)
		return
	}
	c.postings = append(c.postings, noRank, uint16(len(ranks)), firstWord, wordCount, uint16(offset), uint16(offset>>16))
	c.bitmaps = append(c.bitmaps, make([]uint64, wordCount)...)
	for _, rank := range ranks {
		c.bitmaps[offset+int(rank/wordBits-firstWord)] |= 1 << (rank % wordBits)
	}
}

// finishTokens builds the directory, and frees the arrays' unused capacity.
func (c *chunk) finishTokens() {
	c.tokens, c.offsets = slices.Clone(c.tokens), slices.Clone(append(c.offsets, uint32(len(c.postings))))
	c.postings, c.bitmaps = slices.Clone(c.postings), slices.Clone(c.bitmaps)
	prefixBits := bits.Len(uint(len(c.tokens) / 2))
	c.directory, c.shift = make([]uint32, 1<<prefixBits+1), 64-prefixBits
	for _, token := range c.tokens {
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

// readRankSet fills set, which is zero, for the token at tokenIndex.
func (c *chunk) readRankSet(tokenIndex int, set *rankSet) {
	list := c.postings[c.offsets[tokenIndex]:c.offsets[tokenIndex+1]]
	if list[0] != noRank {
		set.list, set.count = list, len(list)
		return
	}
	set.count, set.firstWord, set.bitmap = int(list[1]), int(list[2]), c.bitmaps[int(list[4])|int(list[5])<<16:][:list[3]]
}

func (c *chunk) findRankSet(token uint64) (set rankSet) {
	if tokenIndex := c.findToken(token); tokenIndex >= 0 {
		c.readRankSet(tokenIndex, &set)
	}
	return set
}

// getMemorySize returns the bytes of c's arrays.
func (c *chunk) getMemorySize() int {
	size := len(resizeArray(&c.lifetimes, -1))
	for _, part := range c.listParts(nil) {
		size += len(part)
	}
	return size
}
