// Package subset finds the smallest stored shape of which a flow could be a torn trace. docs/new-flows.md states the
// rule. The package is pure.
//
// A shape becomes a set of tokens, one for each pair of a label and an occurrence number, so that the inclusion of
// multisets is the inclusion of sets. Nodes exchange tokens, so a change of their definition needs a new peer method.
package subset

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

const serviceMask = shape.ServiceMask

// The tokens that stand for no label.
var (
	// universalToken is in every shape.
	universalToken = xxh3.HashString("any shape")
	// truncatedToken is in every truncated shape.
	truncatedToken = xxh3.HashString("truncated shape")
	// anyOmissionToken is in a truncated shape that may omit spans of any service.
	anyOmissionToken = xxh3.HashString("any service")
)

// getOmissionToken returns the token of a truncated shape that omits spans of the service of token.
func getOmissionToken(token uint64) uint64 { return model.MixBits(token&serviceMask + 1<<32) }

// root is what the rule compares of two shapes' roots.
type root struct {
	band time.Duration
	// label and variant are parts of the root's shape.LabelKey. A variant of zero matches any other.
	label   uint32
	variant uint16
	kind    shape.RootKind
}

func describeRoot(flow *shape.Shape) root {
	var key shape.LabelKey
	if len(flow.Labels) > 0 {
		key = flow.GetLabelKey(0)
	}
	return root{
		band: flow.DurationThreshold, label: uint32(key.Text >> 32), variant: uint16(key.Variant), kind: flow.GetRootKind(),
	}
}

// mayRemainOf reports whether a trace with the root whole can have r after losing spans.
func (r root) mayRemainOf(whole root) bool {
	switch {
	case r.kind == shape.NoRoot || whole.kind == shape.NoRoot:
		return true
	case whole.kind == shape.SharedRoot:
		// The trace may have lost the longest span of its root.
		return r.band <= whole.band
	}
	hasEqualLabel := r.label == whole.label && (r.variant == whole.variant || min(r.variant, whole.variant) == 0)
	return r.band == whole.band && (hasEqualLabel || r.kind == shape.SharedRoot)
}

// header is a Container without its tokens and its lifetime.
type header struct {
	fingerprint model.Fingerprint
	root        root
	// size counts the labels, including those that a truncation omits.
	size int32
	// hasVariants is false for a shape of an earlier release, which is compared by display text alone.
	hasVariants bool
}

// Container is a stored shape, of which a flow may be a subset.
type Container struct {
	header
	// lifetime starts at the opening of the shape's first record, and ends with a bucket that has a record of it.
	lifetime model.TimeRange
	tokens   []uint64
}

// NewContainer returns false if flow has several roots. Those are several requests with one trace ID, and one such
// trace can contain most flows.
func NewContainer(fingerprint model.Fingerprint, lifetime model.TimeRange, flow *shape.Shape) (Container, bool) {
	text, variants := listTokens(flow)
	container := Container{
		header: header{
			fingerprint: fingerprint, root: describeRoot(flow),
			size: int32(flow.SpanCount - flow.IgnoredCount), hasVariants: flow.HasVariants(),
		},
		lifetime: lifetime, tokens: append(append(text.tokens, variants.tokens...), universalToken),
	}
	if flow.IsTruncated() {
		container.tokens = append(append(container.tokens, truncatedToken), listOmissionTokens(flow)...)
	}
	return container, container.root.kind != shape.SeveralRoots
}

// listOmissionTokens returns the distinct omission tokens of a truncated shape.
func listOmissionTokens(flow *shape.Shape) (tokens []uint64) {
	services, omitsAnyService := flow.ListOmittedServices()
	if omitsAnyService {
		tokens = append(tokens, anyOmissionToken)
	}
	for _, service := range services {
		tokens = append(tokens, getOmissionToken(shape.HashService(service)))
	}
	slices.Sort(tokens)
	return slices.Compact(tokens)
}

// CountTokens returns a measure of the memory and the time that adding c to an Index takes.
func (c *Container) CountTokens() int { return len(c.tokens) }

// Candidate is the first record of a flow.
type Candidate struct {
	Fingerprint model.Fingerprint
	Start       model.Time
	root        root
	// minSize is the lowest size of a container.
	minSize int32
	// Tokens ends with the variantCount tokens of variants.
	Tokens       []uint64
	variantCount int
}

// NewCandidate returns the candidate for a record that opened at start. labels has all labels of flow, also those that
// a truncation omits.
func NewCandidate(
	fingerprint model.Fingerprint, start model.Time, flow *shape.Shape, labels []shape.KeyCount,
	rules *model.IdentityRules,
) Candidate {
	// Merged siblings differ once some have lost spans, so a torn trace can have a label more often than its whole flow.
	mergesSiblings := rules.MaxSiblingCount > 0
	candidate := Candidate{Fingerprint: fingerprint, Start: start, root: describeRoot(flow), minSize: 1}
	text, variants := newTokenSet(len(labels), mergesSiblings), newTokenSet(0, mergesSiblings)
	for _, label := range labels {
		addLabel(&text, &variants, label)
		candidate.minSize += int32(label.Count)
	}
	if mergesSiblings {
		candidate.minSize = int32(len(text.tokens))
	}
	if len(text.tokens) == 0 {
		text.tokens = append(text.tokens, universalToken)
	}
	candidate.Tokens, candidate.variantCount = slices.Concat(text.tokens, variants.tokens), len(variants.tokens)
	return candidate
}

// splitTokens returns the tokens of display text, which every container must have, and those of variants.
func (c *Candidate) splitTokens() (text, variants []uint64) {
	textCount := len(c.Tokens) - c.variantCount
	return c.Tokens[:textCount], c.Tokens[textCount:]
}

// Match is a container of a candidate. The zero value stands for none.
type Match struct {
	Fingerprint model.Fingerprint
	Size        int32
	// End is the end of a bucket that has a record of Fingerprint.
	End model.Time
}

// IsFound reports whether m is not the zero value.
func (m Match) IsFound() bool { return m.End != 0 }

// Precedes reports whether m is found, and other is not or is larger or has a higher fingerprint at the same size.
func (m Match) Precedes(other Match) bool {
	return m.IsFound() &&
		(!other.IsFound() || cmp.Or(cmp.Compare(m.Size, other.Size), m.Fingerprint.Compare(other.Fingerprint)) < 0)
}

// MergeMatches replaces each of best with the element of others at its index, if that precedes it.
func MergeMatches(best, others []Match) {
	for index, match := range others {
		if match.Precedes(best[index]) {
			best[index] = match
		}
	}
}
