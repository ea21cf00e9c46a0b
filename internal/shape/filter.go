package shape

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
	"unsafe"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

// Filter selects shapes by their labels. An empty field selects every shape. It is not safe for
// concurrent use.
type Filter struct {
	// Service and Operation must match the same span.
	Service, Operation string
	// Tags has elements "key" or "key=value". Each must match some span.
	Tags []string
	// Words are in lower case, without spaces. Each must occur in some service, span name or tag value, in any case.
	Words []string

	// text and absentWords are buffers of hasWords.
	text        []byte
	absentWords []string
}

// IsEmpty reports whether f selects every shape.
func (f *Filter) IsEmpty() bool {
	return f.Service == "" && f.Operation == "" && len(f.Tags) == 0 && len(f.Words) == 0
}

// RemoveFingerprint returns f without the words that are at least 8 leading digits of fingerprint. f is unchanged.
func (f *Filter) RemoveFingerprint(fingerprint model.Fingerprint) *Filter {
	const minDigitCount = 8
	isAbbreviation := func(word string) bool {
		return len(word) >= minDigitCount && strings.HasPrefix(fingerprint.String(), word)
	}
	if !slices.ContainsFunc(f.Words, isAbbreviation) {
		return f
	}
	remaining := *f
	remaining.Words = slices.DeleteFunc(slices.Clone(f.Words), isAbbreviation)
	return &remaining
}

// MatchesShape reports whether s satisfies every condition of f.
func (f *Filter) MatchesShape(s *Shape) bool {
	if !slices.ContainsFunc(s.Labels, f.matchesOperation) {
		return false
	}
	for _, tag := range f.Tags {
		key, value, hasValue := strings.Cut(tag, "=")
		matchesTag := func(tag otlp.Tag) bool { return tag.Key == key && (!hasValue || matchesTagValue(tag.Value, value)) }
		if !slices.ContainsFunc(s.Labels, func(label Label) bool { return slices.ContainsFunc(label.Tags, matchesTag) }) {
			return false
		}
	}
	return len(f.Words) == 0 || f.hasWords(s)
}

// matchesTagValue also accepts any notation of a double whose display text has an exponent. Other numbers are compared
// as text, because a shape has no types, and the strings "1.1" and "1.10" differ.
func matchesTagValue(text, expected string) bool {
	if text == expected || !strings.Contains(text, "e+") && !strings.Contains(text, "e-") {
		return text == expected
	}
	number, err := strconv.ParseFloat(expected, 64)
	return err == nil && strconv.FormatFloat(number, 'g', -1, 64) == text
}

// RemoveMatched returns a filter with the conditions of f that s does not satisfy, for matching a trace in parts.
func (f *Filter) RemoveMatched(s *Shape) *Filter {
	isMatched := func(condition Filter) bool { return condition.MatchesShape(s) }
	isTagMatched := func(tag string) bool { return isMatched(Filter{Tags: []string{tag}}) }
	isWordMatched := func(word string) bool { return isMatched(Filter{Words: []string{word}}) }
	unmatched := &Filter{
		Tags:  slices.DeleteFunc(slices.Clone(f.Tags), isTagMatched),
		Words: slices.DeleteFunc(slices.Clone(f.Words), isWordMatched),
	}
	if !slices.ContainsFunc(s.Labels, f.matchesOperation) {
		unmatched.Service, unmatched.Operation = f.Service, f.Operation
	}
	return unmatched
}

func (f *Filter) matchesOperation(label Label) bool {
	return (f.Service == "" || f.Service == label.Service) && (f.Operation == "" || f.Operation == label.Name)
}

// hasWords reports whether each of f.Words occurs in a service, a name or a tag value of s.
func (f *Filter) hasWords(s *Shape) bool {
	f.absentWords = append(f.absentWords[:0], f.Words...)
	// The labels of one resource share its strings, which can have megabytes.
	isSearched := map[*byte]bool{}
	searchText := func(text string) {
		if len(text) > maxStringSize {
			address := unsafe.StringData(text)
			if isSearched[address] {
				return
			}
			isSearched[address] = true
		}
		f.text = append(appendLowerCase(f.text, text), ' ')
		if len(f.text) > maxEncodedSize {
			f.removePresentWords()
		}
	}
	for _, label := range s.Labels {
		searchText(label.Service)
		searchText(label.Name)
		for _, tag := range label.Tags {
			searchText(tag.Value)
		}
	}
	f.removePresentWords()
	return len(f.absentWords) == 0
}

// removePresentWords searches and empties f.text, whose strings are separated by spaces, which no word has.
func (f *Filter) removePresentWords() {
	isPresent := func(word string) bool { return bytes.Contains(f.text, []byte(word)) }
	f.absentWords, f.text = slices.DeleteFunc(f.absentWords, isPresent), f.text[:0]
}

func appendLowerCase(output []byte, text string) []byte {
	for _, character := range text {
		switch {
		case character >= utf8.RuneSelf:
			output = utf8.AppendRune(output, unicode.ToLower(character))
		case 'A' <= character && character <= 'Z':
			output = append(output, byte(character)+'a'-'A')
		default:
			output = append(output, byte(character))
		}
	}
	return output
}
