package otlp

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/model"
)

// Trace is the stored form of one trace.
type Trace struct {
	// Data is a TracesData in normal form. The concatenation of several is one too.
	Data      []byte
	SpanCount int
	// LinkTargets has the distinct trace IDs that the spans link to, in order of first occurrence, without the
	// trace's own ID and the zero ID.
	LinkTargets []model.TraceID
}

// spanDigest has the hashes of the comparison forms of a span and its context.
type spanDigest struct{ resource, scope, span xxh3.Uint128 }

// lazyHash is a message whose comparison form is hashed at most once.
type lazyHash struct {
	data       []byte
	hash       xxh3.Uint128
	isComputed bool
}

// spanCandidate is the input of a spanDigest.
type spanCandidate struct {
	resource, scope *lazyHash
	span            []byte
}

type traceMerger struct {
	trace   Trace
	builder traceBuilder
	parser  spanParser
	// firstSpans has the first span of each span ID, or the zero value once that is in seenSpans.
	firstSpans  map[uint64]spanCandidate
	seenSpans   map[spanDigest]bool
	seenTargets map[model.TraceID]bool
	buffer      []byte
}

// MergeFragments joins the fragments of one trace, in order, and keeps the first of each set of spans with equal
// resource, scope and content, however they were encoded. The result does not refer to the memory of fragments.
func MergeFragments(fragments [][]byte) (Trace, error) {
	merger := traceMerger{
		firstSpans:  map[uint64]spanCandidate{},
		seenSpans:   map[spanDigest]bool{},
		seenTargets: map[model.TraceID]bool{{}: true},
	}
	size := 0
	for _, fragment := range fragments {
		size += len(fragment)
	}
	merger.builder.output = make([]byte, 0, size)
	for index, fragment := range fragments {
		if err := merger.addFragment(fragment); err != nil {
			return Trace{}, fmt.Errorf("fragment %d: %w", index, err)
		}
	}
	merger.trace.Data = merger.builder.closeContainers()
	return merger.trace, nil
}

func (m *traceMerger) addFragment(fragment []byte) error {
	normalized, err := Normalize(fragment)
	if err != nil {
		return err
	}
	var candidate spanCandidate
	iterator := newSpanIterator(normalized)
	for iterator.readSpan() {
		hasNewResource, hasNewScope := iterator.hasNewResource(), iterator.hasNewScope()
		context := iterator.getContext()
		if hasNewResource {
			candidate.resource = &lazyHash{data: context.resource}
		}
		if hasNewScope {
			candidate.scope = &lazyHash{data: context.scope}
		}
		candidate.span = iterator.getSpan()
		if err := m.parser.parseSpan(candidate.span); err != nil {
			return err
		}
		if m.registerSpan(decodeSpanID(m.parser.spanID), candidate) {
			m.builder.addSpan(context, candidate.span)
			m.trace.SpanCount++
			m.addLinkTargets()
		}
	}
	return iterator.getError()
}

// registerSpan reports whether candidate differs from all earlier spans. It hashes only spans whose ID repeats.
func (m *traceMerger) registerSpan(spanID uint64, candidate spanCandidate) bool {
	first, isRepeated := m.firstSpans[spanID]
	if !isRepeated {
		m.firstSpans[spanID] = candidate
		return true
	}
	if first.span != nil {
		m.seenSpans[m.computeDigest(first)], m.firstSpans[spanID] = true, spanCandidate{}
	}
	digest := m.computeDigest(candidate)
	isNew := !m.seenSpans[digest]
	m.seenSpans[digest] = true
	return isNew
}

func (m *traceMerger) computeDigest(candidate spanCandidate) spanDigest {
	return spanDigest{
		resource: m.hashMessage(resourceSpansMessage, candidate.resource),
		scope:    m.hashMessage(scopeSpansMessage, candidate.scope),
		span:     m.hashMessage(spanMessage, &lazyHash{data: candidate.span}),
	}
}

func (m *traceMerger) hashMessage(message messageType, lazy *lazyHash) xxh3.Uint128 {
	if !lazy.isComputed {
		m.buffer = comparisonForm.appendMessage(m.buffer[:0], message, lazy.data)
		lazy.hash, lazy.isComputed = xxh3.Hash128(m.buffer), true
	}
	return lazy.hash
}

// addLinkTargets adds the links of the span that m.parser holds.
func (m *traceMerger) addLinkTargets() {
	for _, target := range m.parser.linkTargets {
		if !m.seenTargets[target] && string(target[:]) != string(m.parser.traceID) {
			m.seenTargets[target] = true
			m.trace.LinkTargets = append(m.trace.LinkTargets, target)
		}
	}
}
