package filter

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"flowdedup/internal/otlp/wire"
)

// MaxSetSize is the number of bits of a Mask.
const MaxSetSize = 32

// Mask has a bit for each filter of a Set.
type Mask = uint32

// Set evaluates several filters in one pass over a span. It is safe for concurrent use. On malformed input it
// returns any result.
type Set struct {
	filters [MaxSetSize]*Filter
	members Mask
	// attributes is indexed by hashKey, and byField has all comparisons.
	attributes [256][]*member
	byField    [fieldCount][]*member
	// defaults has the comparisons that a span without fields satisfies.
	defaults outcome
	// No duration below minRelevantDuration satisfies a comparison.
	minRelevantDuration time.Duration
	templates           sharedTemplates
}

// member is a comparison with its position in a Set.
type member struct {
	*comparison
	filter uint8
	bit    uint64
}

// outcome has a bit for each comparison of one filter.
type outcome [MaxSetSize]uint64

// evaluation is the state of one span's comparisons.
type evaluation struct {
	set *Set
	// candidates has the filters whose comparisons are evaluated.
	candidates Mask
	// shadowed has the comparisons of UnscopedAttribute whose key the span has.
	satisfied, shadowed outcome
}

// Resource is what a resource contributes to the results of one Set.
type Resource struct {
	// candidates has the filters that may match a span of the resource.
	candidates candidates
	// satisfied is nil if it has no bit.
	satisfied *outcome
}

// candidates has a Mask for spans below Set.minRelevantDuration, and one for any span.
type candidates [2]Mask

// NewSet takes up to MaxSetSize filters. A nil one matches nothing.
func NewSet(filters ...*Filter) *Set {
	set := &Set{minRelevantDuration: math.MaxInt64}
	for index, filter := range filters {
		if filter == nil {
			continue
		}
		set.filters[index], set.members = filter, set.members|1<<index
		for position := range filter.comparisons {
			set.addMember(&member{comparison: &filter.comparisons[position], filter: uint8(index), bit: 1 << position})
		}
	}
	state := evaluation{set: set, candidates: set.members}
	state.setIntrinsic(Name, newString(nil))
	state.setIntrinsic(Status, newInteger(0))
	state.setIntrinsic(Kind, newInteger(0))
	set.defaults = state.satisfied
	return set
}

func (s *Set) addMember(added *member) {
	s.byField[added.field] = append(s.byField[added.field], added)
	switch {
	case added.field <= UnscopedAttribute:
		hash := hashKey([]byte(added.key))
		s.attributes[hash] = append(s.attributes[hash], added)
	case added.field == Duration && added.operator.accepts(-1):
		s.minRelevantDuration = 0
	case added.field == Duration:
		s.minRelevantDuration = min(s.minRelevantDuration, time.Duration(added.literal.integer))
	}
}

func hashKey(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return byte(len(key))*31 + key[len(key)/2]*7 + key[len(key)-1]
}

// MatchTraces returns the filters that match a span of a TracesData or an ExportTraceServiceRequest.
func (s *Set) MatchTraces(data []byte) (matched Mask) {
	for resources := (reader{rest: data}); resources.findField(wire.TagResourceSpans); {
		resource := s.EvaluateResource(resources.value)
		for scopes := (reader{rest: resources.value}); scopes.findField(wire.TagContainerChild); {
			for spans := (reader{rest: scopes.value}); matched != s.members && spans.findField(wire.TagContainerChild); {
				matched |= s.MatchSpan(&resource, spans.value)
			}
		}
	}
	return matched
}

// EvaluateResource takes a ResourceSpans, with or without its spans. The result does not refer to it.
func (s *Set) EvaluateResource(resourceSpans []byte) (result Resource) {
	state := evaluation{set: s, candidates: s.members}
	for resources := (reader{rest: resourceSpans}); resources.findField(wire.TagContainerHeader); {
		for attributes := (reader{rest: resources.value}); attributes.findField(wire.TagResourceAttribute); {
			state.addAttribute(ResourceAttribute, attributes.value)
		}
	}
	if state.satisfied != (outcome{}) {
		result.satisfied = new(state.satisfied)
	}
	for _, field := range [...]Field{SpanAttribute, EventAttribute, UnscopedAttribute, Name, Status, Kind} {
		s.addComparisons(&state.satisfied, field)
	}
	result.candidates = s.findCandidates(state.satisfied)
	return result
}

func (s *Set) addComparisons(target *outcome, field Field) {
	for _, c := range s.byField[field] {
		target[c.filter] |= c.bit
	}
}

// findCandidates takes the comparisons that may be satisfied, apart from those of Duration.
func (s *Set) findCandidates(possible outcome) (result candidates) {
	result[0] = s.evaluateFilters(s.members, &possible)
	s.addComparisons(&possible, Duration)
	result[1] = s.evaluateFilters(s.members, &possible)
	return result
}

func (s *Set) evaluateFilters(filters Mask, satisfied *outcome) (matched Mask) {
	for ; filters != 0; filters &= filters - 1 {
		if index := bits.TrailingZeros32(filters); s.filters[index].root.evaluate(satisfied[index]) {
			matched |= 1 << index
		}
	}
	return matched
}

// MatchSpan returns the filters that match a Span of resource.
func (s *Set) MatchSpan(resource *Resource, span []byte) Mask {
	if resource.candidates[1] == 0 {
		return 0
	}
	state := evaluation{set: s, candidates: resource.candidates[1], satisfied: s.defaults}
	var startTime, endTime uint64
	for fields := (reader{rest: span}); fields.readField(); {
		switch fields.tag {
		case wire.TagStartTime:
			startTime = binary.LittleEndian.Uint64(fields.value)
		case wire.TagEndTime:
			endTime = binary.LittleEndian.Uint64(fields.value)
		default:
			state.addSpanField(fields.tag, fields.value)
		}
	}
	return state.finish(resource, getSpanDuration(startTime, endTime))
}

// getSpanDuration returns -1 for a span without valid times.
func getSpanDuration(startTime, endTime uint64) time.Duration {
	if startTime == 0 || endTime < startTime || endTime > math.MaxInt64 {
		return -1
	}
	return time.Duration(endTime - startTime)
}

func (e *evaluation) addSpanField(tag uint64, content []byte) {
	switch tag {
	case wire.TagSpanAttribute:
		e.addAttribute(SpanAttribute, content)
	case wire.TagSpanName:
		e.setIntrinsic(Name, newString(content))
	case wire.TagSpanKind:
		e.setIntrinsic(Kind, newInteger(int64(int32(decodeVarint(content)))))
	case wire.TagStatus:
		for codes := (reader{rest: content}); codes.findField(wire.TagStatusCode); {
			e.setIntrinsic(Status, newInteger(int64(int32(decodeVarint(codes.value)))))
		}
	case wire.TagEvent:
		attributes := reader{rest: content}
		for len(e.set.byField[EventAttribute]) > 0 && attributes.findField(wire.TagEventAttribute) {
			e.addAttribute(EventAttribute, attributes.value)
		}
	}
}

// appliesTo reports whether the comparison reads an attribute of owner with key.
func (m *member) appliesTo(owner Field, key []byte) bool {
	return m.key == string(key) && (m.field == owner || m.field == UnscopedAttribute && owner != EventAttribute)
}

func (e *evaluation) addAttribute(owner Field, attribute []byte) {
	key, anyValue := splitAttribute(attribute)
	for _, c := range e.set.attributes[hashKey(key)] {
		if c.appliesTo(owner, key) {
			e.addValue(c, anyValue)
		}
	}
}

// addValue takes the value of an attribute that c reads.
func (e *evaluation) addValue(c *member, anyValue []byte) {
	if e.candidates&(1<<c.filter) == 0 {
		return
	}
	e.shadowed[c.filter] |= c.bit
	if c.compareAttribute(anyValue) {
		e.satisfied[c.filter] |= c.bit
	}
}

// setIntrinsic replaces the outcome of an earlier occurrence of field.
func (e *evaluation) setIntrinsic(field Field, actual value) {
	for _, c := range e.set.byField[field] {
		if e.candidates&(1<<c.filter) == 0 {
			continue
		}
		e.satisfied[c.filter] &^= c.bit
		if isSatisfied, _ := c.compareScalar(&actual); isSatisfied {
			e.satisfied[c.filter] |= c.bit
		}
	}
}

// finish takes a negative duration for a span that has none.
func (e *evaluation) finish(resource *Resource, duration time.Duration) Mask {
	if duration >= e.set.minRelevantDuration && duration >= 0 {
		e.setIntrinsic(Duration, newInteger(int64(duration)))
	}
	for filters := e.candidates; filters != 0 && resource.satisfied != nil; filters &= filters - 1 {
		index := bits.TrailingZeros32(filters)
		e.satisfied[index] |= resource.satisfied[index] &^ e.shadowed[index]
	}
	return e.set.evaluateFilters(e.candidates, &e.satisfied)
}
