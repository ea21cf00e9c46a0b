// Package subset finds the smallest stored shape of which a flow could be a torn trace. docs/new-flows.md states the
// rule. The package is pure.
//
// A shape becomes a set of tokens, one for each pair of a label and an occurrence number, so that the inclusion of
// multisets is the inclusion of sets. Nodes exchange tokens, so a change of their definition needs a new peer method.
package subset

import (
	"cmp"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// serviceMask selects the bits of a label's token that depend only on its service.
const serviceMask = 1<<24 - 1

// The tokens that stand for no label.
var (
	// universalToken is in every shape.
	universalToken = xxh3.HashString("any shape")
	// anyOmissionToken is in a truncated shape that may omit spans of any service.
	anyOmissionToken = xxh3.HashString("any service")
)

func hashService(service string) uint64 { return xxh3.HashString(service) & serviceMask }

// getOmissionToken returns the token of a truncated shape that omits spans of the service of token.
func getOmissionToken(token uint64) uint64 { return model.MixBits(token&serviceMask + 1<<32) }

// getPresenceToken returns the token of a truncated shape that has a label of the service of token.
func getPresenceToken(token uint64) uint64 { return model.MixBits(token&serviceMask + 1<<33) }

// hashLabel returns the token of the first occurrence of label.
func hashLabel(label shape.Label) uint64 {
	service := xxh3.HashString(label.Service)
	hash := xxh3.HashStringSeed(label.Name, service)
	for _, tag := range label.Tags {
		hash += xxh3.HashStringSeed(tag.Value, xxh3.HashString(tag.Key))
	}
	return model.MixBits(hash)&^serviceMask | service&serviceMask
}

// listTokens returns the tokens of the nodes of flow for which isIncluded is true. occurrence counts from zero.
func listTokens(flow *shape.Shape, isIncluded func(index, occurrence int) bool) []uint64 {
	type labelState struct {
		token uint64
		count int
	}
	// Labels that differ only in the type of a tag or in the end of a long string have one hash.
	states, byHash := make([]*labelState, len(flow.Labels)), make(map[uint64]*labelState, len(flow.Labels))
	storage := make([]labelState, len(flow.Labels))
	for index, label := range flow.Labels {
		storage[index].token = hashLabel(label)
		states[index] = cmp.Or(byHash[storage[index].token], &storage[index])
		byHash[storage[index].token] = states[index]
	}
	tokens := make([]uint64, 0, len(flow.Nodes)+1)
	for index, node := range flow.Nodes {
		if state := states[node.Label]; isIncluded(index, state.count) {
			tokens = append(tokens, state.token)
			state.token, state.count = model.MixBits(state.token)&^serviceMask|state.token&serviceMask, state.count+1
		}
	}
	return tokens
}

// root is what the rule compares of two shapes' roots.
type root struct {
	band time.Duration
	// label is a hash of the root's label.
	label uint32
	kind  shape.RootKind
}

func describeRoot(flow *shape.Shape) root {
	return root{band: flow.DurationThreshold, label: uint32(hashLabel(flow.GetRoot()) >> 32), kind: flow.GetRootKind()}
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
	return r.band == whole.band && (r.label == whole.label || r.kind == shape.SharedRoot)
}

// header is a Container without its tokens and its lifetime.
type header struct {
	fingerprint model.Fingerprint
	root        root
	// size counts the labels, including those that a truncation omits.
	size        int32
	isTruncated bool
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
	container := Container{
		header: header{
			fingerprint: fingerprint, root: describeRoot(flow),
			size: int32(flow.SpanCount - flow.IgnoredCount), isTruncated: flow.IsTruncated(),
		},
		lifetime: lifetime, tokens: append(listTokens(flow, func(int, int) bool { return true }), universalToken),
	}
	if container.isTruncated {
		container.tokens = append(container.tokens, listServiceTokens(flow)...)
	}
	return container, container.root.kind != shape.SeveralRoots
}

// listServiceTokens returns the distinct omission and presence tokens of a truncated shape.
func listServiceTokens(flow *shape.Shape) (tokens []uint64) {
	isListed := map[uint64]bool{}
	addToken := func(token uint64) {
		if !isListed[token] {
			isListed[token], tokens = true, append(tokens, token)
		}
	}
	services, omitsAnyService := flow.ListOmittedServices()
	if omitsAnyService {
		addToken(anyOmissionToken)
	}
	for _, service := range services {
		addToken(getOmissionToken(hashService(service)))
	}
	for _, label := range flow.Labels {
		addToken(getPresenceToken(hashService(label.Service)))
	}
	return tokens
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
	Tokens  []uint64
	// omittedServices has the results of hashService for a truncated shape.
	omittedServices []uint64
}

// NewCandidate returns the candidate for a record that opened at start. mergesSiblings is true under
// model.IdentityRules.MaxSiblingCount: merged siblings differ once some have lost spans, so a torn trace can then have
// a label more often than its whole flow.
func NewCandidate(fingerprint model.Fingerprint, start model.Time, flow *shape.Shape, mergesSiblings bool) Candidate {
	candidate := Candidate{Fingerprint: fingerprint, Start: start, root: describeRoot(flow)}
	candidate.Tokens = listTokens(flow, func(index, occurrence int) bool {
		return !flow.IsIgnoredOrphan(index) && (occurrence == 0 || !mergesSiblings)
	})
	candidate.minSize = int32(len(candidate.Tokens))
	if !mergesSiblings {
		candidate.minSize += int32(flow.SpanCount-flow.IgnoredCount-len(flow.Nodes)) + 1
	}
	if len(candidate.Tokens) == 0 {
		candidate.Tokens = append(candidate.Tokens, universalToken)
	}
	services, _ := flow.ListOmittedServices()
	for _, service := range services {
		candidate.omittedServices = append(candidate.omittedServices, hashService(service))
	}
	return candidate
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
