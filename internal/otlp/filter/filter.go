// Package filter parses span filters, a subset of TraceQL, and evaluates them on the wire bytes of OTLP.
//
// A filter is a tree of && and || over at most 64 comparisons, each of which has one bit. The tree has no negation, so
// a filter that is false when all undecided bits are set is false for any of their values. That lets a resource, a
// span template or a Bloom filter exclude it without the span. docs/filters.md has the language.
package filter

import (
	"slices"
	"time"
)

// Filter is a parsed filter. It is immutable.
type Filter struct {
	comparisons []comparison
	root        node
}

// node joins comparisons, as bits, and other nodes with one operator. The zero value is true.
type node struct {
	isDisjunction bool
	comparisons   uint64
	children      []node
}

func (n *node) evaluate(satisfied uint64) bool {
	if n.isDisjunction && satisfied&n.comparisons != 0 || !n.isDisjunction && ^satisfied&n.comparisons != 0 {
		return n.isDisjunction
	}
	for index := range n.children {
		if n.children[index].evaluate(satisfied) == n.isDisjunction {
			return n.isDisjunction
		}
	}
	return !n.isDisjunction
}

// Field is the left side of a comparison.
type Field uint8

// The fields. The first four are attributes, which have a key.
const (
	SpanAttribute Field = iota
	ResourceAttribute
	EventAttribute
	// UnscopedAttribute is the span's attribute if it has the key, and otherwise the resource's.
	UnscopedAttribute
	Name
	Status
	Kind
	Duration
	fieldCount
)

// Equality is a comparison with the operator =.
type Equality struct {
	Field Field
	Key   string
	// Value is a string, a bool, an int64, or a float64 that equals no int64. A status and a kind are their OTLP codes,
	// and a duration is in nanoseconds. An attribute also satisfies it as a double, or as an element of an array.
	// With a time.Duration, the equality stands for any duration of at least that.
	Value any
}

// MayMatch is false if no span can match, given that mayContain is true for each equality that some span satisfies.
func (f *Filter) MayMatch(mayContain func(Equality) bool) bool {
	var possible uint64
	for index := range f.comparisons {
		if f.comparisons[index].mayBeSatisfied(mayContain) {
			possible |= 1 << index
		}
	}
	return f.root.evaluate(possible)
}

// mayBeSatisfied passes every equality that can satisfy c to mayContain, if it can list them.
func (c *comparison) mayBeSatisfied(mayContain func(Equality) bool) (isPossible bool) {
	if c.hashed != nil {
		return mayContain(Equality{c.field, c.key, c.hashed.getTerm()})
	}
	if c.operator == equal {
		return mayContain(Equality{c.field, c.key, c.literal.toAny()})
	}
	if c.field == Duration && !c.operator.accepts(-1) {
		return mayContain(Equality{Field: Duration, Value: time.Duration(c.literal.integer)})
	}
	if c.operator != matches || c.alternatives == nil {
		return true
	}
	for _, text := range c.alternatives {
		isPossible = mayContain(Equality{c.field, c.key, text}) || isPossible
	}
	return isPossible
}

// ReadsField reports whether a comparison has field and key, which is empty unless field is an attribute.
func (f *Filter) ReadsField(field Field, key []byte) bool {
	return slices.ContainsFunc(f.comparisons, func(c comparison) bool { return c.field == field && c.key == string(key) })
}

// HasOnlyEqualities is false if the filter has another operator than =, or no comparison.
func (f *Filter) HasOnlyEqualities() bool {
	return len(f.comparisons) > 0 && !slices.ContainsFunc(f.comparisons, func(c comparison) bool {
		return c.operator != equal
	})
}
