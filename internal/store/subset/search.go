package subset

import (
	"math/bits"
	"sort"
)

// A search intersects the rank sets of a candidate's tokens, wordBits containers at a time and the rarest sets first.
// So it costs little for each container even where thousands of variants of one flow share all of their labels.

// blockWordCount words are intersected together, because a mispredicted branch costs as much as all of them.
const blockWordCount = 32

// chunkSearch is the search of one chunk for one candidate after another.
type chunkSearch struct {
	*chunk
	candidate *Candidate
	// best is the best match so far.
	best *Match
	// truncated has the truncated containers.
	truncated rankSet
	// sets and tokens are buffers for the candidate.
	sets   []rankSet
	tokens []uint64
	block  [blockWordCount]uint64
}

func (c *chunk) getMatch(rank int) Match {
	return Match{Fingerprint: c.headers[rank].fingerprint, Size: c.headers[rank].size, End: c.lifetimes[rank].To}
}

// selectBySize returns the positions in [from, to) of the containers that are large enough, and not larger than the
// best match, among count ones in ascending order of rank.
func (s *chunkSearch) selectBySize(count int, getRank func(position int) int) (from, to int) {
	countBelow := func(size int32) int {
		return sort.Search(count, func(position int) bool { return s.headers[getRank(position)].size >= size })
	}
	if s.best.IsFound() {
		count = countBelow(s.best.Size + 1)
	}
	return countBelow(s.candidate.minSize), count
}

// bitSelector returns the bits to keep of the word at index.
type bitSelector func(index int, word uint64) uint64

// scanSets offers the first eligible container that is in all of sets and has signature, and that selectBits keeps.
func (s *chunkSearch) scanSets(sets []rankSet, signature uint64, selectBits bitSelector) {
	ranks := &sets[0]
	if ranks.bitmap != nil {
		from, to := s.selectBySize(len(s.headers), func(rank int) int { return rank })
		end := min((to+wordBits-1)/wordBits, ranks.firstWord+len(ranks.bitmap))
		for index := max(from/wordBits, ranks.firstWord); index < end; index += blockWordCount {
			count := copy(s.block[:], ranks.bitmap[index-ranks.firstWord:end-ranks.firstWord])
			if s.searchBlock(index, s.block[:count], sets[1:], selectBits) {
				return
			}
		}
		return
	}
	from, to := s.selectBySize(len(ranks.list), func(position int) int { return int(ranks.list[position]) })
	for list := ranks.list[from:to]; len(list) > 0; {
		rank := list[0]
		if list = list[1:]; s.signatures[rank]&signature != signature {
			continue
		}
		for s.block[0] = 1 << (rank % wordBits); len(list) > 0 && list[0]/wordBits == rank/wordBits; list = list[1:] {
			s.block[0] |= 1 << (list[0] % wordBits)
		}
		if s.searchBlock(int(rank/wordBits), s.block[:1], sets[1:], selectBits) {
			return
		}
	}
}

// searchBlock is scanSets for the containers of words, the first of which has index. It reports whether it found one.
func (s *chunkSearch) searchBlock(index int, words []uint64, sets []rankSet, selectBits bitSelector) bool {
	for position := range sets {
		if !sets[position].intersectWords(index, words) {
			return false
		}
	}
	for position, word := range words {
		if word != 0 && s.offerFirst(index+position, selectBits(index+position, word)) {
			return true
		}
	}
	return false
}

// offerFirst applies the parts of the rule that concern no token to the containers of the word at index, and reports
// whether one satisfies them.
func (s *chunkSearch) offerFirst(index int, word uint64) bool {
	for ; word != 0; word &= word - 1 {
		rank := index*wordBits + bits.TrailingZeros64(word)
		container := &s.headers[rank]
		if container.size >= s.candidate.minSize && s.candidate.root.mayRemainOf(container.root) &&
			s.lifetimes[rank].From <= s.candidate.Start && container.fingerprint != s.candidate.Fingerprint {
			if match := s.getMatch(rank); match.Precedes(*s.best) {
				*s.best = match
			}
			return true
		}
	}
	return false
}

// searchByTokens finds the containers that have every token of the candidate.
func (s *chunkSearch) searchByTokens() {
	text, variants := s.candidate.splitTokens()
	if s.findSets(text) {
		s.scanSets(s.sets, computeSignature(text), func(index int, word uint64) uint64 {
			return s.selectByVariants(index, word, variants)
		})
	}
}

// findSets reports whether each of tokens is in some container. If so, s.sets has their rank sets: first the smallest,
// and then those below the mean size. It omits further sets that have every container.
func (s *chunkSearch) findSets(tokens []uint64) bool {
	s.sets = s.sets[:0]
	totalCount := 0
	for _, token := range tokens {
		tokenIndex := s.findToken(token)
		if tokenIndex < 0 {
			return false
		}
		s.sets = append(s.sets, rankSet{})
		added := &s.sets[len(s.sets)-1]
		if s.readRankSet(tokenIndex, added); added.count == len(s.headers) && len(s.sets) > 1 {
			s.sets = s.sets[:len(s.sets)-1]
		} else {
			totalCount += added.count
		}
	}
	smallCount := 0
	for position := range s.sets {
		if s.sets[position].count*len(s.sets) <= totalCount {
			s.sets[smallCount], s.sets[position] = s.sets[position], s.sets[smallCount]
			if s.sets[smallCount].count < s.sets[0].count {
				s.sets[0], s.sets[smallCount] = s.sets[smallCount], s.sets[0]
			}
			smallCount++
		}
	}
	return true
}

// searchTruncated finds the truncated containers, which have labels that no token shows.
func (s *chunkSearch) searchTruncated() {
	text, variants := s.candidate.splitTokens()
	s.tokens = append(s.tokens[:0], text...)
	s.scanSets([]rankSet{s.truncated}, 0, func(index int, word uint64) uint64 {
		hasAnyLabel := word & s.findWord(anyOmissionToken, index)
		word &^= hasAnyLabel
		// A token that excludes a container probably excludes the next ones too, so it moves to the front.
		for position, frontCount := 0, 0; position < len(s.tokens) && word != 0; position++ {
			if remaining := s.selectByLabel(index, word, s.tokens[position]); remaining != word {
				s.tokens[frontCount], s.tokens[position] = s.tokens[position], s.tokens[frontCount]
				word, frontCount = remaining, frontCount+1
			}
		}
		return hasAnyLabel | s.selectByVariants(index, word, variants)
	})
}

// selectByLabel keeps the containers of the word at index that have token, or omit its service.
func (s *chunkSearch) selectByLabel(index int, word, token uint64) uint64 {
	lacking := word &^ s.findWord(token, index)
	if lacking != 0 && s.truncated.count > 0 {
		lacking &^= s.findWord(getOmissionToken(token), index)
	}
	return word &^ lacking
}

// selectByVariants keeps the containers of the word at index that have the labels variants, or no variants at all.
func (s *chunkSearch) selectByVariants(index int, word uint64, variants []uint64) uint64 {
	remaining := word
	for position := 0; position < len(variants) && remaining != 0; position++ {
		remaining = s.selectByLabel(index, remaining, variants[position])
	}
	for lacking := word &^ remaining; lacking != 0; lacking &= lacking - 1 {
		if bit := bits.TrailingZeros64(lacking); !s.headers[index*wordBits+bit].hasVariants {
			remaining |= 1 << bit
		}
	}
	return remaining
}

// findWord returns the word at index of the rank set of token.
func (c *chunk) findWord(token uint64, index int) uint64 {
	set := c.findRankSet(token)
	return set.getWord(index)
}
