package stored

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/prefetch"
)

const (
	maxPrefetchSize     = 2 << 10
	minContextBlockSize = 16 << 10
	// maxReusedSize bounds each buffer that a Merger keeps for the next trace or chunk.
	maxReusedSize = 1 << 20
	// framingSize bounds what wire.TraceBuilder adds for a span, apart from its resource and scope.
	framingSize = 64
	// outputSlack lets most spans be normalized within the result's capacity.
	outputSlack = 4 << 10
	// MaxJoinedSize is part of the format: a larger Trace is in normal form.
	MaxJoinedSize = 128 << 10
)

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
	// isInputDistinct omits the search for copies.
	isInputDistinct bool

	builder wire.TraceBuilder
	// firstSpans has the first span of each span ID as it is in its fragment, or the zero value once that is in digests.
	// Most traces need one call and repeat no ID, so they are never hashed. It is nil from the second call on.
	firstSpans map[uint64]spanCandidate
	digests    map[[16]byte]struct{}
	// earlierSpan holds a normal form, and buffer a comparison form.
	earlierSpan, buffer []byte
	// contexts holds the resources and scopes of the last call.
	contexts []lazyHash
	// contextBlock holds the data of the latest contexts, and result the result of the last call. spare is the result
	// that Reset freed.
	contextBlock, result, spare []byte
	spareSpans                  map[uint64]spanCandidate
}

// Reset prepares m for another trace, and invalidates the last result of MergeFragments.
func (m *Merger) Reset() {
	const maxReusedSpans = 64 // Clearing a map takes time in proportion to its capacity.
	if len(m.firstSpans) > maxReusedSpans {
		m.firstSpans = nil
	}
	clear(m.firstSpans)
	*m = Merger{
		earlierSpan: reuseBuffer(m.earlierSpan), buffer: reuseBuffer(m.buffer), spareSpans: m.firstSpans,
		contexts: slices.Delete(m.contexts, 0, len(m.contexts)), contextBlock: reuseBuffer(m.contextBlock),
		spare: reuseBuffer(m.result),
	}
}

func reuseBuffer(buffer []byte) []byte {
	if cap(buffer) > maxReusedSize {
		return nil
	}
	return buffer[:0]
}

// ReleaseChunk drops the references to the fragments and to the result of the last MergeFragments. If that isLast of
// its trace, only SpanCount remains.
func (m *Merger) ReleaseChunk(isLast bool) {
	if isLast {
		*m = Merger{SpanCount: m.SpanCount}
	}
	m.result = nil
	for _, first := range m.firstSpans {
		if first.span != nil {
			m.addEarlierDigest(first)
		}
	}
	m.firstSpans, m.contexts = nil, slices.Delete(m.contexts, 0, len(m.contexts))
	m.earlierSpan, m.buffer = reuseBuffer(m.earlierSpan), reuseBuffer(m.buffer)
	m.contextBlock = reuseBuffer(m.contextBlock)
}

// PrefetchFragments starts to load fragments, which are scattered over large responses, into the processor's cache.
func PrefetchFragments(fragments [][]byte) {
	for _, fragment := range fragments {
		prefetch.LoadBytes(fragment, min(len(fragment), maxPrefetchSize))
	}
}

func sumSizes(fragments [][]byte) (size int) {
	for _, fragment := range fragments {
		size += len(fragment)
	}
	return size
}

// JoinFragments replaces all calls of MergeFragments for a small trace that has distinctCount spans apart from copies.
// It keeps the encoding of the spans, which Trace normalizes for the few traces that are ever read. It returns
// nil, and has no effect, if the trace is large or has another number of spans.
func (m *Merger) JoinFragments(fragments [][]byte, distinctCount int) []byte {
	size := sumSizes(fragments)
	if size > MaxJoinedSize {
		return nil
	}
	// With the spare capacity, a parser of the result stays on its fast path.
	builder, spanCount := wire.TraceBuilder{Output: slices.Grow(m.spare, size+wire.AttributeWindowSize)}, 0
	for _, fragment := range fragments {
		iterator := wire.NewSpanIterator(fragment)
		for ; iterator.ReadSpan(); spanCount++ {
			builder.AddSpan(iterator.GetContext(), iterator.GetSpan())
		}
		if iterator.GetError() != nil {
			return nil
		}
	}
	if spanCount != distinctCount {
		return nil
	}
	m.SpanCount, m.result, m.spare = spanCount, builder.CloseContainers(), nil
	return m.result
}

// MergeFragments returns the spans of fragments without duplicates, in order, as a TracesData in normal form. The
// results of successive calls concatenate to one too. They do not refer to the memory of fragments, but the
// next call for the same trace does.
func (m *Merger) MergeFragments(fragments [][]byte) ([]byte, error) {
	m.ReleaseChunk(false)
	if m.firstSpans, m.spareSpans = m.spareSpans, nil; m.SpanCount == 0 && m.firstSpans == nil {
		m.firstSpans = map[uint64]spanCandidate{}
	}
	m.builder.Output, m.spare = slices.Grow(m.spare, sumSizes(fragments)+outputSlack), nil
	defer func() { m.builder = wire.TraceBuilder{} }()
	for index, fragment := range fragments {
		if err := m.addFragment(fragment); err != nil {
			return nil, fmt.Errorf("fragment %d: %w", index, err)
		}
	}
	m.result = m.builder.CloseContainers()
	return m.result, nil
}

func (m *Merger) addFragment(fragment []byte) (err error) {
	var candidate spanCandidate
	iterator := wire.NewSpanIterator(fragment)
	for iterator.ReadSpan() {
		hasNewResource, hasNewScope := iterator.HasNewResource(), iterator.HasNewScope()
		context := iterator.GetContext()
		if hasNewResource {
			if candidate.resource, err = m.addContext(wire.ResourceSpansMessage, context.Resource); err != nil {
				return err
			}
		}
		if hasNewScope {
			if candidate.scope, err = m.addContext(wire.ScopeSpansMessage, context.Scope); err != nil {
				return err
			}
		}
		candidate.span = iterator.GetSpan()
		// The normal form is built just after its final position, so that a large span needs no second buffer.
		output := m.builder.Output
		start := min(len(output)+len(candidate.resource.data)+len(candidate.scope.data)+framingSize, cap(output))
		span, err := appendValidatedMessage(output[start:start], wire.SpanMessage, candidate.span)
		if err != nil {
			return err
		}
		if m.isInputDistinct || m.registerSpan(candidate, span) {
			m.builder.AddSpan(wire.SpanContext{Resource: candidate.resource.data, Scope: candidate.scope.data}, span)
			m.SpanCount++
		}
	}
	return iterator.GetError()
}

func (m *Merger) addContext(container wire.MessageType, fields []byte) (_ *lazyHash, err error) {
	// Growing the block would copy the earlier contexts, which keep the previous block alive.
	if cap(m.contextBlock)-len(m.contextBlock) < len(fields) {
		m.contextBlock = make([]byte, 0, max(len(fields), minContextBlockSize))
	}
	start := len(m.contextBlock)
	if m.contextBlock, err = appendValidatedMessage(m.contextBlock, container, fields); err != nil {
		return nil, err
	}
	m.contexts = append(m.contexts, lazyHash{data: m.contextBlock[start:]})
	return &m.contexts[len(m.contexts)-1], nil
}

// appendValidatedMessage validates data and appends its normal form.
func appendValidatedMessage(output []byte, message wire.MessageType, data []byte) ([]byte, error) {
	if extended, isCommon := wire.AppendCommonMessage(output, message, data, 0); isCommon {
		return extended, nil
	}
	if err := wire.ValidateMessage(message, data, 0); err != nil {
		return nil, err
	}
	return wire.NormalForm.AppendMessage(output, message, data), nil
}

// registerSpan reports whether candidate, whose span has normalForm, differs from all earlier spans.
func (m *Merger) registerSpan(candidate spanCandidate, normalForm []byte) bool {
	reader := wire.FieldReader{Data: normalForm}
	if m.firstSpans != nil && reader.FindField(wire.TagSpanID) {
		spanID := wire.DecodeSpanID(reader.GetValue())
		first, isRepeated := m.firstSpans[spanID]
		if !isRepeated {
			m.firstSpans[spanID] = candidate
			return true
		}
		if first.span != nil {
			m.addEarlierDigest(first)
			m.firstSpans[spanID] = spanCandidate{}
		}
	}
	candidate.span = normalForm
	return m.addDigest(candidate)
}

// addEarlierDigest is addDigest for an element of firstSpans.
func (m *Merger) addEarlierDigest(first spanCandidate) {
	// addFragment has validated first.span.
	m.earlierSpan, _ = appendValidatedMessage(m.earlierSpan[:0], wire.SpanMessage, first.span)
	first.span = m.earlierSpan
	m.addDigest(first)
}

// addDigest adds the hash of the comparison forms of candidate's span and context, and reports whether it is new.
func (m *Merger) addDigest(candidate spanCandidate) bool {
	input := make([]byte, 0, 48)
	for _, hash := range [...]xxh3.Uint128{
		m.hashMessage(wire.ResourceSpansMessage, candidate.resource),
		m.hashMessage(wire.ScopeSpansMessage, candidate.scope),
		m.hashMessage(wire.SpanMessage, &lazyHash{data: candidate.span}),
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

func (m *Merger) hashMessage(message wire.MessageType, lazy *lazyHash) xxh3.Uint128 {
	if !lazy.isComputed {
		m.buffer = wire.ComparisonForm.AppendMessage(m.buffer[:0], message, lazy.data)
		lazy.hash, lazy.isComputed = xxh3.Hash128(m.buffer), true
	}
	return lazy.hash
}
