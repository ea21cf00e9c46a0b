package subset

import (
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// mixToken returns another token of the service of token.
func mixToken(token, salt uint64) uint64 {
	return model.MixBits(token+salt)&^serviceMask | token&serviceMask
}

// hashVariant returns the token of the first occurrence of a label that has a variant.
func hashVariant(key shape.LabelKey) uint64 { return mixToken(key.Text, uint64(key.Variant)) }

// tokenSet is a multiset of labels as tokens.
type tokenSet struct {
	tokens []uint64
	// next maps the token of a label's first occurrence to that of its next one.
	next           map[uint64]uint64
	mergesSiblings bool
}

// addOccurrences adds count occurrences of the label whose first token is first. It appends only the token of the last,
// because a container that has this one has the earlier ones.
func (s *tokenSet) addOccurrences(first uint64, count int) {
	token, isRepeated := s.next[first]
	if isRepeated && s.mergesSiblings {
		return
	}
	if !isRepeated {
		token = first
	}
	for ; count > 1 && !s.mergesSiblings; count-- {
		token = mixToken(token, 0)
	}
	s.tokens, s.next[first] = append(s.tokens, token), mixToken(token, 0)
}

// listTokens returns the tokens of the nodes of flow for which isIncluded is true. Each node counts in text, and in
// variants if its label has one. With mergesSiblings, each label counts once.
func listTokens(flow *shape.Shape, isIncluded func(index int) bool, mergesSiblings bool) (text, variants tokenSet) {
	text = tokenSet{
		tokens: make([]uint64, 0, len(flow.Nodes)+1), next: make(map[uint64]uint64, len(flow.Labels)),
		mergesSiblings: mergesSiblings,
	}
	variants = tokenSet{next: map[uint64]uint64{}, mergesSiblings: mergesSiblings}
	keys := make([]shape.LabelKey, len(flow.Labels))
	for index := range keys {
		keys[index] = flow.GetLabelKey(index)
	}
	for index, node := range flow.Nodes {
		if !isIncluded(index) {
			continue
		}
		key := keys[node.Label]
		text.addOccurrences(key.Text, 1)
		if key.Variant != 0 {
			variants.addOccurrences(hashVariant(key), 1)
		}
	}
	return text, variants
}
