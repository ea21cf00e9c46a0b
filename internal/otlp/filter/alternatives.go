package filter

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// maxAlternatives bounds the index lookups for one regular expression.
const maxAlternatives = 32

// listAlternatives returns all strings that tree matches, or nil unless they are few. Grafana's query builder writes a
// choice of several values as such an expression.
func listAlternatives(tree *syntax.Regexp) (texts []string) {
	switch tree.Op {
	case syntax.OpEmptyMatch:
		return []string{""}
	case syntax.OpLiteral:
		// U+FFFD also matches an invalid byte.
		if tree.Flags&syntax.FoldCase == 0 && !slices.Contains(tree.Rune, utf8.RuneError) {
			return []string{string(tree.Rune)}
		}
	case syntax.OpCharClass:
		return listCharacters(tree.Rune)
	case syntax.OpCapture:
		return listAlternatives(tree.Sub[0])
	case syntax.OpAlternate:
		for _, child := range tree.Sub {
			added := listAlternatives(child)
			texts = append(texts, added...)
			if added == nil || len(texts) > maxAlternatives {
				return nil
			}
		}
	case syntax.OpConcat:
		texts = []string{""}
		for _, child := range tree.Sub {
			texts = joinAlternatives(texts, listAlternatives(child))
		}
	}
	return texts
}

// listCharacters is listAlternatives for pairs of a first and a last character.
func listCharacters(ranges []rune) (texts []string) {
	for bounds := range slices.Chunk(ranges, 2) {
		for character := bounds[0]; character <= bounds[1]; character++ {
			if character == utf8.RuneError || len(texts) == maxAlternatives {
				return nil
			}
			texts = append(texts, string(character))
		}
	}
	return texts
}

// joinAlternatives is listAlternatives for one of prefixes followed by one of suffixes.
func joinAlternatives(prefixes, suffixes []string) (texts []string) {
	if len(prefixes)*len(suffixes) > maxAlternatives {
		return nil
	}
	for _, prefix := range prefixes {
		for _, suffix := range suffixes {
			texts = append(texts, prefix+suffix)
		}
	}
	return texts
}
