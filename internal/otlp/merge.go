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

type traceMerger struct {
	trace       Trace
	builder     traceBuilder
	parser      spanParser
	seenSpans   map[spanDigest]bool
	seenTargets map[model.TraceID]bool
	buffer      []byte
}

// MergeFragments joins the fragments of one trace, in order, and keeps the first of each set of spans with equal
// resource, scope and content, however they were encoded. The result does not refer to the memory of fragments.
func MergeFragments(fragments [][]byte) (Trace, error) {
	merger := traceMerger{seenSpans: map[spanDigest]bool{}, seenTargets: map[model.TraceID]bool{{}: true}}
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
	var digest spanDigest
	iterator := newSpanIterator(normalized)
	for iterator.readSpan() {
		hasNewResource, hasNewScope := iterator.hasNewResource(), iterator.hasNewScope()
		context, span := iterator.getContext(), iterator.getSpan()
		if hasNewResource {
			digest.resource = m.hashMessage(resourceSpansMessage, context.resource)
		}
		if hasNewScope {
			digest.scope = m.hashMessage(scopeSpansMessage, context.scope)
		}
		if digest.span = m.hashMessage(spanMessage, span); m.seenSpans[digest] {
			continue
		}
		m.seenSpans[digest] = true
		if err := m.addSpan(context, span); err != nil {
			return err
		}
	}
	return iterator.getError()
}

func (m *traceMerger) hashMessage(message messageType, data []byte) xxh3.Uint128 {
	m.buffer = comparisonForm.appendMessage(m.buffer[:0], message, data)
	return xxh3.Hash128(m.buffer)
}

func (m *traceMerger) addSpan(context spanContext, span []byte) error {
	if err := m.parser.parseSpan(span); err != nil {
		return err
	}
	for _, target := range m.parser.linkTargets {
		if !m.seenTargets[target] && string(target[:]) != string(m.parser.traceID) {
			m.seenTargets[target] = true
			m.trace.LinkTargets = append(m.trace.LinkTargets, target)
		}
	}
	m.builder.addSpan(context, span)
	m.trace.SpanCount++
	return nil
}
