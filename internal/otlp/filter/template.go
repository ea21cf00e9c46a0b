package filter

import (
	"math/bits"
	"slices"
	"time"
)

// Template is what the constant fields of a span template contribute to the results of one Set.
type Template struct {
	candidates candidates
	// details is nil without candidates.
	details *templateDetails
}

type templateDetails struct {
	// variableFields has the ascending indexes of the variable fields that comparisons read, and variableFilters the
	// filters of those comparisons.
	variableFields  []int32
	variableFilters Mask
	// constants has an element for each filter, up to the last candidate.
	constants []struct{ satisfied, shadowed uint64 }
}

// Variability tells what differs among the spans of a template in one of their fields.
type Variability uint8

// The values of Variability.
const (
	// Constant also describes a field in which only an ID or a time differs.
	Constant Variability = iota
	// VariableValue describes an attribute with a constant key.
	VariableValue
	VariableContent
)

// EvaluateTemplate takes a span with the fields of the template's spans, in their order. It calls getVariability with
// the ascending end offsets of those fields.
func (s *Set) EvaluateTemplate(example []byte, getVariability func(end int) Variability) (result Template) {
	state := evaluation{set: s, candidates: s.members, satisfied: s.defaults}
	var details templateDetails
	var undecided outcome
	// An intrinsic that follows a variable occurrence of itself replaces that.
	var variableIntrinsics []uint64
	for fields, index := (reader{rest: example}), int32(0); fields.readField(); index++ {
		variability := getVariability(len(example) - len(fields.rest))
		if variability == Constant && !slices.Contains(variableIntrinsics, fields.tag) {
			state.addSpanField(&fields)
			continue
		}
		if fields.tag != tagSpanAttribute && fields.tag != tagEvent {
			variableIntrinsics = append(variableIntrinsics, fields.tag)
		}
		readers := s.findReaders(&fields, variability)
		for _, c := range readers {
			undecided[c.filter] |= c.bit
			details.variableFilters |= 1 << c.filter
		}
		if len(readers) > 0 {
			details.variableFields = append(details.variableFields, index)
		}
	}
	s.addComparisons(&undecided, ResourceAttribute)
	for _, c := range s.byField[UnscopedAttribute] {
		undecided[c.filter] |= c.bit &^ state.shadowed[c.filter]
	}
	for index := range undecided {
		undecided[index] |= state.satisfied[index]
	}
	result.candidates = s.findCandidates(undecided)
	for index := range bits.Len32(result.candidates[1]) {
		details.constants = append(details.constants,
			struct{ satisfied, shadowed uint64 }{state.satisfied[index], state.shadowed[index]})
		result.details = &details
	}
	return result
}

// findReaders returns the comparisons whose outcome can depend on a variable field of a span.
func (s *Set) findReaders(field *reader, variability Variability) []*member {
	switch field.tag {
	case tagName:
		return s.byField[Name]
	case tagStatus:
		return s.byField[Status]
	case tagKind:
		return s.byField[Kind]
	case tagEvent:
		return s.byField[EventAttribute]
	case tagSpanAttribute:
		key, _ := splitAttribute(field.value)
		return slices.DeleteFunc(slices.Concat(s.byField[SpanAttribute], s.byField[UnscopedAttribute]), func(c *member) bool {
			return variability == VariableValue && c.key != string(key)
		})
	}
	return nil
}

// FindCandidates returns the filters that may match a span of template and resource. duration is negative for a span
// that has none.
func (s *Set) FindCandidates(template *Template, resource *Resource, duration time.Duration) Mask {
	if duration < s.minRelevantDuration {
		return template.candidates[0] & resource.candidates[0]
	}
	return template.candidates[1] & resource.candidates[1]
}

// MayMatch is false if no span of the template matches a filter.
func (t Template) MayMatch() bool { return t.details != nil }

// NeedsSpan reports whether MatchCandidates reads the span for a result of FindCandidates other than zero.
func (t *Template) NeedsSpan(filters Mask) bool { return t.details.variableFilters&filters != 0 }

// MatchCandidates equals MatchSpan, for a result of FindCandidates other than zero. It decodes only the variable fields
// that comparisons name. span may be nil unless Template.NeedsSpan.
func (s *Set) MatchCandidates(
	filters Mask, template *Template, resource *Resource, duration time.Duration, span []byte,
) Mask {
	state := evaluation{set: s, candidates: filters}
	for remaining := filters; remaining != 0; remaining &= remaining - 1 {
		index := bits.TrailingZeros32(remaining)
		constants := template.details.constants[index]
		state.satisfied[index], state.shadowed[index] = constants.satisfied, constants.shadowed
	}
	if template.NeedsSpan(filters) {
		fields, pending := reader{rest: span}, template.details.variableFields
		for index := int32(0); len(pending) > 0 && fields.readField(); index++ {
			if index == pending[0] {
				state.addSpanField(&fields)
				pending = pending[1:]
			}
		}
	}
	return state.finish(resource, duration)
}
