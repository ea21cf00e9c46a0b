package subset

import (
	"slices"
	"sort"
)

// chunkSearch is the search of one chunk for one candidate after another.
type chunkSearch struct {
	*chunk
	candidate *Candidate
	// best is the best match so far.
	best *Match
	// lists is a buffer for the postings of the candidate's tokens.
	lists [][]uint16
}

func (c *chunk) getMatch(rank uint16) Match {
	return Match{Fingerprint: c.headers[rank].fingerprint, Size: c.headers[rank].size, End: c.lifetimes[rank].To}
}

func hasRank(ranks []uint16, rank uint16) bool {
	_, isFound := slices.BinarySearch(ranks, rank)
	return isFound
}

// selectBySize returns those of the ascending ranks that are large enough, and not larger than the best match.
func (s *chunkSearch) selectBySize(ranks []uint16) []uint16 {
	countBelow := func(size int32) int {
		return sort.Search(len(ranks), func(index int) bool { return s.headers[ranks[index]].size >= size })
	}
	if s.best.IsFound() {
		ranks = ranks[:countBelow(s.best.Size+1)]
	}
	return ranks[countBelow(s.candidate.minSize):]
}

// isEligible applies the parts of the rule that concern no token.
func (s *chunkSearch) isEligible(rank uint16) bool {
	container := &s.headers[rank]
	return s.candidate.root.mayRemainOf(container.root) && s.lifetimes[rank].From <= s.candidate.Start &&
		container.fingerprint != s.candidate.Fingerprint
}

func (s *chunkSearch) offerMatch(rank uint16) {
	if match := s.getMatch(rank); match.Precedes(*s.best) {
		*s.best = match
	}
}

// searchUntruncated scans the postings of the candidate's rarest token.
func (s *chunkSearch) searchUntruncated() {
	var rarest []uint16
	s.lists = s.lists[:0]
	text, variants := s.candidate.splitTokens()
	for _, token := range text {
		list := s.getPostings(token)
		if len(list) == 0 {
			return
		}
		s.lists = append(s.lists, list)
		if rarest == nil || len(list) < len(rarest) {
			rarest = list
		}
	}
	signature := computeSignature(text)
	for _, rank := range s.selectBySize(rarest) {
		if s.signatures[rank]&signature == signature && !s.headers[rank].isTruncated && s.isEligible(rank) &&
			!slices.ContainsFunc(s.lists, func(list []uint16) bool { return !hasRank(list, rank) }) &&
			s.hasVariants(rank, variants) {
			s.offerMatch(rank)
			return
		}
	}
}

// hasVariants reports whether the untruncated container at rank has the tokens variants, or has no variants at all.
func (s *chunkSearch) hasVariants(rank uint16, variants []uint64) bool {
	return !s.headers[rank].hasVariants ||
		!slices.ContainsFunc(variants, func(token uint64) bool { return !hasRank(s.getPostings(token), rank) })
}

// searchTruncated tries each truncated container, because those have labels that no list of postings shows.
func (s *chunkSearch) searchTruncated() {
	for _, rank := range s.selectBySize(s.truncated) {
		if s.isEligible(rank) && s.isInTruncated(rank) {
			s.offerMatch(rank)
			return
		}
	}
}

func (s *chunkSearch) isInTruncated(rank uint16) bool {
	hasToken := func(token uint64) bool { return hasRank(s.getPostings(token), rank) }
	lacksLabel := func(token uint64) bool { return !hasToken(token) && !hasToken(getOmissionToken(token)) }
	tokens := s.candidate.Tokens
	if !s.headers[rank].hasVariants {
		tokens, _ = s.candidate.splitTokens()
	}
	return hasToken(anyOmissionToken) || !slices.ContainsFunc(tokens, lacksLabel)
}
