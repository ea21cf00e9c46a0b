package subset

import "slices"

// yieldPostingCount is the number of postings that a merge copies between two calls of yield.
const yieldPostingCount = 4096

// mergeInput is the state of one chunk in a merge.
type mergeInput struct {
	*chunk
	// newRanks has the rank in the result of each container so far, or noRank if it has expired.
	newRanks []uint16
	// tokenIndex is that of the next token, and ranks is a buffer.
	tokenIndex int
	ranks      []uint16
}

// mergeChunks returns a chunk with the unexpired containers of two, which have at most maxChunkLength together. It goes
// token by token, so it needs little memory besides the result. It returns nil if that would exceed maxSize bytes.
func mergeChunks(older, newer *chunk, maxSize int, yield func()) *chunk {
	left, right := &mergeInput{chunk: older}, &mergeInput{chunk: newer}
	merged := mergeContainers(left, right)
	merged.tokens = make([]uint64, 0, len(left.tokens)+len(right.tokens))
	merged.offsets = make([]uint32, 0, cap(merged.tokens)+1)
	merged.postings = make([]uint16, 0, len(left.postings)+len(right.postings))
	merged.bitmaps = make([]uint64, 0, len(left.bitmaps)+len(right.bitmaps))
	var ranks []uint16
	for postingCount := 0; left.tokenIndex < len(left.tokens) || right.tokenIndex < len(right.tokens); {
		token := min(left.peekToken(), right.peekToken())
		ranks = appendMerged(ranks[:0], left.takeRanks(token), right.takeRanks(token))
		merged.addToken(token, ranks)
		if postingCount += len(ranks); postingCount >= yieldPostingCount {
			if merged.getMemorySize() > maxSize {
				return nil
			}
			postingCount = 0
			yield()
		}
	}
	merged.finishTokens()
	return merged
}

// mergeContainers returns a chunk without tokens, and sets the newRanks of both inputs.
func mergeContainers(left, right *mergeInput) *chunk {
	count := len(left.headers) + len(right.headers)
	merged := newChunk(count - left.expiredCount - right.expiredCount)
	for range count {
		next := left
		if leftRank, rightRank := len(left.newRanks), len(right.newRanks); leftRank == len(left.headers) ||
			rightRank < len(right.headers) && compareHeaders(&right.headers[rightRank], &left.headers[leftRank]) < 0 {
			next = right
		}
		rank, newRank := len(next.newRanks), uint16(noRank)
		if next.lifetimes[rank] != expiredLifetime {
			newRank = merged.addContainer(next.headers[rank], next.lifetimes[rank], next.signatures[rank])
		}
		next.newRanks = append(next.newRanks, newRank)
	}
	return merged
}

// peekToken returns the next token, or the highest possible one after the last.
func (m *mergeInput) peekToken() uint64 {
	if m.tokenIndex == len(m.tokens) {
		return 1<<64 - 1
	}
	return m.tokens[m.tokenIndex]
}

// takeRanks returns the new ranks that have token, and passes that token if it is the next.
func (m *mergeInput) takeRanks(token uint64) []uint16 {
	if m.tokenIndex == len(m.tokens) || m.tokens[m.tokenIndex] != token {
		return nil
	}
	var set rankSet
	m.readRankSet(m.tokenIndex, &set)
	m.ranks, m.tokenIndex = set.appendRanks(m.ranks[:0]), m.tokenIndex+1
	for position, rank := range m.ranks {
		m.ranks[position] = m.newRanks[rank]
	}
	if m.expiredCount == 0 {
		return m.ranks
	}
	return slices.DeleteFunc(m.ranks, func(rank uint16) bool { return rank == noRank })
}

// appendMerged appends the union of two ascending lists.
func appendMerged(merged, left, right []uint16) []uint16 {
	for len(left) > 0 && len(right) > 0 {
		if left[0] < right[0] {
			merged, left = append(merged, left[0]), left[1:]
		} else {
			merged, right = append(merged, right[0]), right[1:]
		}
	}
	return append(append(merged, left...), right...)
}
