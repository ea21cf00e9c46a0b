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

func newTokenSet(capacity int, mergesSiblings bool) tokenSet {
	return tokenSet{
		tokens: make([]uint64, 0, capacity), next: make(map[uint64]uint64, capacity), mergesSiblings: mergesSiblings,
	}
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

// addLabel counts label in text, and in variants if it has one.
func addLabel(text, variants *tokenSet, label shape.KeyCount) {
	text.addOccurrences(label.Text, label.Count)
	if label.Variant != 0 {
		variants.addOccurrences(hashVariant(label.LabelKey), label.Count)
	}
}

// listTokens returns the tokens of every node of flow.
func listTokens(flow *shape.Shape) (text, variants tokenSet) {
	text, variants = newTokenSet(len(flow.Labels), false), newTokenSet(0, false)
	keys := make([]shape.LabelKey, len(flow.Labels))
	for index := range keys {
		keys[index] = flow.GetLabelKey(index)
	}
	for _, node := range flow.Nodes {
		addLabel(&text, &variants, shape.KeyCount{LabelKey: keys[node.Label], Count: 1})
	}
	return text, variants
}
