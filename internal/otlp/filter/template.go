package filter

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
)

// maxSharedSize bounds the keys of sharedTemplates, in bytes.
const maxSharedSize = 1 << 20

// Template is what a span template contributes to the results of one Set: the outcome of its constant fields, and the
// positions of the variable values that comparisons read. It is immutable.
type Template struct {
	candidates candidates
	// variableFilters has the filters that read variables, which is in the order of the fields.
	variableFilters Mask
	variables       []variable
	probes          []probe
	// constants has an element for each filter, up to the last candidate.
	constants []struct{ satisfied, shadowed uint64 }
}

// variable is a field of a span that differs among the spans of a template.
type variable struct {
	filters Mask
	tag     uint64
	// readers is nil unless the field is an attribute with a constant key. Its content is then only the AnyValue.
	readers []*member
	// The content is in the slot with slotIndex or, if that is negative, example with digits filled in.
	slotIndex int
	example   []byte
	digits    []digitRun
}

// digitRun is a part of variable.example whose digits are at packedOffset in template.Values.Packed.
type digitRun struct{ offset, count, packedOffset int }

// sharedTemplates lets the span templates that differ only in fields which no filter reads share one Template. The few
// that remain stay in the processor's cache.
type sharedTemplates struct {
	mutex   sync.Mutex
	byKey   map[string]*Template
	keySize int
}

func (s *sharedTemplates) internTemplate(added *Template) *Template {
	key := fmt.Sprint(*added) // It has the addresses of the readers.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.byKey[key]; found != nil {
		return found
	}
	if s.byKey == nil || s.keySize+len(key) > maxSharedSize {
		s.byKey, s.keySize = map[string]*Template{}, 0
	}
	s.byKey[key], s.keySize = added, s.keySize+len(key)
	return added
}

// partReader assigns the parts of a template to the fields of its example, in order.
type partReader struct {
	parts                   []template.Part
	slotCount, packedOffset int
}

// readVariable describes field, whose content ends at end in the example. isVariable is false if it has only IDs and
// times as parts.
func (p *partReader) readVariable(field *reader, end int) (result variable, hasConstantKey, isVariable bool) {
	result = variable{tag: field.tag, slotIndex: -1, example: field.value}
	for ; len(p.parts) > 0 && p.parts[0].Offset < end; p.parts = p.parts[1:] {
		switch part := p.parts[0]; {
		case part.Kind == template.Digits:
			attribute := reader{rest: field.value}
			attribute.findField(wire.TagValue)
			start := end - len(attribute.rest) - len(attribute.value)
			result.example = attribute.value
			result.digits = append(result.digits, digitRun{part.Offset - start, part.Argument, p.packedOffset})
			p.packedOffset += (part.Argument + 1) / 2
			hasConstantKey, isVariable = true, true
		case part.Kind > template.Digits:
			result.slotIndex, result.example = p.slotCount, nil
			p.slotCount++
			hasConstantKey, isVariable = part.Kind != template.FieldSlot, true
		}
	}
	return result, hasConstantKey, isVariable
}

// EvaluateTemplate takes a valid definition, to which the result does not refer. It returns nil if no span of the
// template can match.
func (s *Set) EvaluateTemplate(definition template.Definition) *Template {
	state, result := evaluation{set: s, candidates: s.members, satisfied: s.defaults}, &Template{}
	example, parts := definition.GetExample(), partReader{parts: slices.Collect(definition.IterateParts)}
	var possible outcome
	for fields := (reader{rest: example}); fields.readField(); {
		current, hasConstantKey, isVariable := parts.readVariable(&fields, len(example)-len(fields.rest))
		// A constant intrinsic replaces a variable occurrence before it.
		isReplacement := fields.tag != wire.TagSpanAttribute && fields.tag != wire.TagEvent &&
			slices.ContainsFunc(result.variables, func(v variable) bool { return v.tag == fields.tag })
		if !isVariable && !isReplacement {
			state.addSpanField(fields.tag, fields.value)
			continue
		}
		readers := s.findReaders(&fields, hasConstantKey)
		for _, c := range readers {
			possible[c.filter] |= c.bit
			current.filters |= 1 << c.filter
			if hasConstantKey {
				current.readers = readers
				state.shadowed[c.filter] |= c.bit
			}
		}
		if len(readers) > 0 {
			current.example = bytes.Clone(current.example)
			result.variables, result.variableFilters = append(result.variables, current), result.variableFilters|current.filters
		}
	}
	return s.finishTemplate(result, &state, possible)
}

// finishTemplate takes the state after the constant fields, and the comparisons that read a variable.
func (s *Set) finishTemplate(result *Template, state *evaluation, possible outcome) *Template {
	s.addComparisons(&possible, ResourceAttribute)
	for _, c := range s.byField[UnscopedAttribute] {
		possible[c.filter] |= c.bit &^ state.shadowed[c.filter]
	}
	for index := range possible {
		possible[index] |= state.satisfied[index]
	}
	result.candidates = s.findCandidates(possible)
	if result.candidates[1] == 0 {
		return nil
	}
	result.probes = s.listProbes(result.variables, possible, &state.satisfied)
	result.constants = make([]struct{ satisfied, shadowed uint64 }, bits.Len32(result.candidates[1]))
	for filters := result.candidates[1]; filters != 0; filters &= filters - 1 {
		index := bits.TrailingZeros32(filters)
		result.constants[index].satisfied, result.constants[index].shadowed = state.satisfied[index], state.shadowed[index]
	}
	return s.templates.internTemplate(result)
}

// findReaders returns the comparisons whose outcome can depend on a variable field of a span.
func (s *Set) findReaders(field *reader, hasConstantKey bool) []*member {
	switch field.tag {
	case wire.TagSpanName:
		return s.byField[Name]
	case wire.TagStatus:
		return s.byField[Status]
	case wire.TagEvent:
		return s.byField[EventAttribute]
	case wire.TagSpanAttribute:
		key, _ := splitAttribute(field.value)
		readers := slices.Concat(s.byField[SpanAttribute], s.byField[UnscopedAttribute])
		return slices.DeleteFunc(readers, func(c *member) bool { return hasConstantKey && c.key != string(key) })
	}
	return nil
}

// FindCandidates returns the filters that may match a span of t and resource. duration is negative for a span that has
// none.
func (s *Set) FindCandidates(t *Template, resource *Resource, duration time.Duration) Mask {
	if duration < s.minRelevantDuration {
		return t.candidates[0] & resource.candidates[0]
	}
	return t.candidates[1] & resource.candidates[1]
}

// NeedsValues reports whether TemplateMatcher.MatchCandidates reads TemplateSpan.Packed or Literals for filters.
func (t *Template) NeedsValues(filters Mask) bool { return t.variableFilters&filters != 0 }

// TemplateSpan is a span whose values fit its template.
type TemplateSpan struct {
	Template *Template
	Resource *Resource
	Duration time.Duration
	// Packed is template.Values.Packed, and Literals has the slots.
	Packed, Literals []byte
}

// TemplateMatcher has the buffers for evaluating the spans of templates. The zero value is ready.
type TemplateMatcher struct {
	state  evaluation
	filled []byte
}

// MatchCandidates equals Set.MatchSpan on the rebuilt span, for a result of Set.FindCandidates.
func (m *TemplateMatcher) MatchCandidates(set *Set, filters Mask, span *TemplateSpan) Mask {
	state, t := &m.state, span.Template
	filters = t.applyProbes(filters, span.Packed)
	if filters == 0 {
		return 0
	}
	state.set, state.candidates = set, filters
	for remaining := filters; remaining != 0; remaining &= remaining - 1 {
		index := bits.TrailingZeros32(remaining) % MaxSetSize
		state.satisfied[index], state.shadowed[index] = t.constants[index].satisfied, t.constants[index].shadowed
	}
	literals, slotCount := span.Literals, 0
	for index := range t.variables {
		v := &t.variables[index]
		if v.filters&filters == 0 {
			continue
		}
		content := v.example
		for ; slotCount <= v.slotIndex; slotCount++ {
			var size int
			content, size = protowire.ConsumeBytes(literals)
			literals = literals[max(size, 0):]
		}
		if v.digits != nil {
			content = m.fillDigits(v, span.Packed)
		}
		if v.readers == nil {
			state.addSpanField(v.tag, content)
		}
		for _, c := range v.readers {
			state.addValue(c, content)
		}
	}
	return state.finish(span.Resource, span.Duration)
}

// fillDigits returns nil if the digits do not fit, as in a damaged log.
func (m *TemplateMatcher) fillDigits(v *variable, packed []byte) []byte {
	m.filled = append(m.filled[:0], v.example...)
	for _, run := range v.digits {
		if run.packedOffset+(run.count+1)/2 > len(packed) || run.offset < 0 || run.offset+run.count > len(m.filled) {
			return nil
		}
		template.UnpackDigits(m.filled[run.offset:run.offset+run.count], packed[run.packedOffset:])
	}
	return m.filled
}
