package otlp

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/prefetch"
)

const maxPrefetchSize = 2 << 10

// lazyHash is a message whose comparison form is hashed at most once.
type lazyHash struct {
	data       []byte
	hash       xxh3.Uint128
	isComputed bool
}

// spanCandidate is the input of a span's digest.
type spanCandidate struct {
	resource, scope *lazyHash
	span            []byte
}

// Merger produces the stored form of one trace. It keeps the first of each set of spans with equal resource, scope
// and content, however they were encoded. The zero value is ready.
type Merger struct {
	// SpanCount counts the spans that were kept.
	SpanCount int

	builder traceBuilder
	// firstSpans has the first span of each span ID, or the zero value once that is in digests. Most traces need
	// one call and repeat no ID, so they are never hashed. It is nil from the second call on.
	firstSpans map[uint64]spanCandidate
	digests    map[[16]byte]struct{}
	buffer     []byte
	// contexts holds the resources and scopes of the last call.
	contexts []lazyHash
	// normalized holds the messages of the last call, and result its result. spare is the result that
	// Reset freed.
	normalized, result, spare []byte
	spareSpans                map[uint64]spanCandidate
}

// Reset prepares m for another trace, and invalidates the last result of MergeFragments.
func (m *Merger) Reset() {
	const maxReusedSpans = 64 // Clearing a map takes time in proportion to its capacity.
	if len(m.firstSpans) > maxReusedSpans {
		m.firstSpans = nil
	}
	clear(m.firstSpans)
	*m = Merger{
		buffer: m.buffer, contexts: m.contexts, normalized: m.normalized, spare: m.result[:0], spareSpans: m.firstSpans,
	}
}

// MergeFragments returns the spans of fragments without duplicates, in order, as a TracesData in normal form. The
// results of successive calls concatenate to one too. They do not refer to the memory of fragments, but the
// next call for the same trace does.
func (m *Merger) MergeFragments(fragments [][]byte) ([]byte, error) {
	for _, first := range m.firstSpans {
		if first.span != nil {
			m.addDigest(first)
		}
	}
	if m.firstSpans, m.spareSpans = m.spareSpans, nil; m.SpanCount == 0 && m.firstSpans == nil {
		m.firstSpans = map[uint64]spanCandidate{}
	}
	size := 0
	for _, fragment := range fragments {
		size += len(fragment)
		// The fragments of a trace are scattered over large responses.
		prefetch.LoadBytes(fragment, min(len(fragment), maxPrefetchSize))
	}
	m.builder.output, m.normalized, m.spare = slices.Grow(m.spare, size), m.normalized[:0], nil
	m.contexts = slices.Delete(m.contexts, 0, len(m.contexts))
	defer func() { m.builder = traceBuilder{} }()
	for index, fragment := range fragments {
		if err := m.addFragment(fragment); err != nil {
			return nil, fmt.Errorf("fragment %d: %w", index, err)
		}
	}
	m.result = m.builder.closeContainers()
	return m.result, nil
}

func (m *Merger) addFragment(fragment []byte) (err error) {
	var candidate spanCandidate
	iterator := newSpanIterator(fragment)
	for iterator.readSpan() {
		hasNewResource, hasNewScope := iterator.hasNewResource(), iterator.hasNewScope()
		context := iterator.getContext()
		if hasNewResource {
			if candidate.resource, err = m.addContext(resourceSpansMessage, context.resource); err != nil {
				return err
			}
		}
		if hasNewScope {
			if candidate.scope, err = m.addContext(scopeSpansMessage, context.scope); err != nil {
				return err
			}
		}
		if candidate.span, err = m.normalizeMessage(spanMessage, iterator.getSpan()); err != nil {
			return err
		}
		if m.registerSpan(candidate) {
			m.builder.addSpan(spanContext{resource: candidate.resource.data, scope: candidate.scope.data}, candidate.span)
			m.SpanCount++
		}
	}
	return iterator.getError()
}

func (m *Merger) addContext(container messageType, fields []byte) (*lazyHash, error) {
	fields, err := m.normalizeMessage(container, fields)
	m.contexts = append(m.contexts, lazyHash{data: fields})
	return &m.contexts[len(m.contexts)-1], err
}

// normalizeMessage validates data and returns its normal form.
func (m *Merger) normalizeMessage(message messageType, data []byte) ([]byte, error) {
	start := len(m.normalized)
	if extended, isCommon := appendCommonMessage(m.normalized, message, data, 0); isCommon {
		m.normalized = extended
	} else if err := validateMessage(message, data, 0); err != nil {
		return nil, err
	} else {
		m.normalized = normalForm.appendMessage(m.normalized, message, data)
	}
	return m.normalized[start:], nil
}

// registerSpan reports whether candidate differs from all earlier spans.
func (m *Merger) registerSpan(candidate spanCandidate) bool {
	reader := fieldReader{data: candidate.span}
	if m.firstSpans != nil && reader.findField(tagSpanID) {
		spanID := decodeSpanID(reader.getValue())
		first, isRepeated := m.firstSpans[spanID]
		if !isRepeated {
			m.firstSpans[spanID] = candidate
			return true
		}
		if first.span != nil {
			m.addDigest(first)
			m.firstSpans[spanID] = spanCandidate{}
		}
	}
	return m.addDigest(candidate)
}

// addDigest adds the hash of the comparison forms of candidate's span and context, and reports whether it is new.
func (m *Merger) addDigest(candidate spanCandidate) bool {
	input := make([]byte, 0, 48)
	for _, hash := range [...]xxh3.Uint128{
		m.hashMessage(resourceSpansMessage, candidate.resource),
		m.hashMessage(scopeSpansMessage, candidate.scope),
		m.hashMessage(spanMessage, &lazyHash{data: candidate.span}),
	} {
		input = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(input, hash.Lo), hash.Hi)
	}
	if m.digests == nil {
		m.digests = map[[16]byte]struct{}{}
	}
	previousCount := len(m.digests)
	m.digests[xxh3.Hash128(input).Bytes()] = struct{}{}
	return len(m.digests) > previousCount
}

func (m *Merger) hashMessage(message messageType, lazy *lazyHash) xxh3.Uint128 {
	if !lazy.isComputed {
		m.buffer = comparisonForm.appendMessage(m.buffer[:0], message, lazy.data)
		lazy.hash, lazy.isComputed = xxh3.Hash128(m.buffer), true
	}
	return lazy.hash
}
