package shape

import (
	"slices"
	"strings"

	"flowdedup/internal/otlp"
)

// Filter selects shapes by their labels. An empty field selects every shape.
type Filter struct {
	// Service and Operation must match the same span.
	Service, Operation string
	// Tags has elements "key" or "key=value". Each must match some span.
	Tags []string
	// Words are in lower case. Each must occur in some service, span name or tag value, in any case.
	Words []string
}

// IsEmpty reports whether f selects every shape.
func (f *Filter) IsEmpty() bool {
	return f.Service == "" && f.Operation == "" && len(f.Tags) == 0 && len(f.Words) == 0
}

// MatchesShape reports whether s satisfies every condition of f.
func (f *Filter) MatchesShape(s *Shape) bool {
	if !slices.ContainsFunc(s.Labels, f.matchesOperation) {
		return false
	}
	for _, tag := range f.Tags {
		key, value, hasValue := strings.Cut(tag, "=")
		matchesTag := func(tag otlp.Tag) bool { return tag.Key == key && (!hasValue || tag.Value == value) }
		if !slices.ContainsFunc(s.Labels, func(label Label) bool { return slices.ContainsFunc(label.Tags, matchesTag) }) {
			return false
		}
	}
	for _, word := range f.Words {
		if !slices.ContainsFunc(s.Labels, func(label Label) bool { return label.containsWord(word) }) {
			return false
		}
	}
	return true
}

func (f *Filter) matchesOperation(label Label) bool {
	return (f.Service == "" || f.Service == label.Service) && (f.Operation == "" || f.Operation == label.Name)
}

func (l *Label) containsWord(word string) bool {
	hasWord := func(text string) bool { return len(text) >= len(word) && strings.Contains(strings.ToLower(text), word) }
	return hasWord(l.Service) || hasWord(l.Name) ||
		slices.ContainsFunc(l.Tags, func(tag otlp.Tag) bool { return hasWord(tag.Value) })
}
