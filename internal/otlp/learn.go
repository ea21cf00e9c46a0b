package otlp

import (
	"math/bits"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
)

// A span has two shapes. The template of its general shape serves all services and names that have its attribute keys.
// That of its specific shape has more constants, but costs an entry, and a definition in each log that uses it.
const (
	// A general shape, a resource or a scope gets an entry at sharedSightings. A specific shape gets or changes its
	// template at specificSightings of spans without one, when the literals have cost about as much as that entry.
	sharedSightings   = 2
	specificSightings = 4

	// A span with more fields, or more events and links, gets no template.
	maxTemplateFields = 160
	maxTemplateEvents = 32
	// An event of this size, such as an exception with its stack trace, is part of the specific shape.
	minSpecificEventSize = 256
)

// spanShapes has the hashes of a span's shapes. The zero value means that it gets no template.
type spanShapes struct{ general, specific uint64 }

// hashShapes reads a span that has not been validated. Spans with an equal general shape have the same fields,
// attribute keys and event names, in the same order. The specific shape adds what determines the label.
func (s *scanState) hashShapes(span []byte) spanShapes {
	var general, specific uint64
	reader := wire.FieldReader{Data: span}
	eventCount := 0
	for count, offset := 0, 0; reader.ReadField(); count, offset = count+1, reader.End {
		term := reader.Tag
		switch value := reader.GetValue(); reader.Tag {
		case wire.TagSpanAttribute:
			key, attributeValue := guessKeyAndValue(value)
			term = xxh3.Hash(key)
			if len(value) > 0 && s.canHaveValueSlot(reader.Start-offset, len(value)) {
				term += uint64(value[0])
			}
			if s.isTagKey(key) {
				specific = mixHash(specific, xxh3.Hash(attributeValue))
			}
		case wire.TagTraceID, wire.TagSpanID, wire.TagTraceState, wire.TagStartTime, wire.TagEndTime:
		case wire.TagParentID:
			term += uint64(len(value)) << 8
		case wire.TagSpanName:
			specific = mixHash(specific, xxh3.Hash(value))
		case wire.TagStatus:
			specific = mixHash(specific, xxh3.Hash(wire.FindLastValue(value, wire.TagStatusCode)))
		case wire.TagEvent:
			term, eventCount = xxh3.HashSeed(wire.FindLastValue(value, wire.TagEventName), term), eventCount+1
			specific = mixHash(specific, hashLargeEvent(value))
		case wire.TagLink:
			eventCount++
		default:
			term = xxh3.HashSeed(value, term)
		}
		if count == maxTemplateFields || eventCount > maxTemplateEvents {
			return spanShapes{}
		}
		general = mixHash(general, term)
	}
	return spanShapes{general, mixHash(general, specific)}
}

// guessKeyAndValue returns the key of an attribute that has not been validated, and bytes that include its value.
func guessKeyAndValue(attribute []byte) (key, value []byte) {
	if len(attribute) >= 2 && attribute[1] < 0x80 && 2+int(attribute[1]) <= len(attribute) {
		first, rest := attribute[2:2+attribute[1]], attribute[2+attribute[1]:]
		if attribute[0] == wire.TagKey {
			return first, rest
		}
		if len(rest) >= 2 && rest[0] == wire.TagKey && int(rest[1]) == len(rest)-2 {
			return rest[2:], first
		}
	}
	return wire.FindLastValue(attribute, wire.TagKey), attribute
}

// hashLargeEvent omits the time. It returns zero for an event below minSpecificEventSize.
func hashLargeEvent(event []byte) uint64 {
	reader := wire.FieldReader{Data: event}
	if len(event) < minSpecificEventSize || !reader.FindField(wire.TagEventTime) {
		return 0
	}
	return mixHash(xxh3.Hash(event[:reader.Start]), xxh3.Hash(event[reader.End:]))
}

func mixHash(hash, term uint64) uint64 {
	high, low := bits.Mul64(hash^term^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
	return high ^ low
}

// canHaveValueSlot takes the size of an attribute's tag and length, and that of its content.
func (s *scanState) canHaveValueSlot(prefixSize, contentSize int) bool {
	return contentSize <= s.maxFieldSize && prefixSize == 1+protowire.SizeVarint(uint64(contentSize))
}

// matchHintedShapes returns a template that span matches, or nil, without a lock. isFrequent is true if span should get
// a specific template instead.
func (s *scanState) matchHintedShapes(span []byte, shapes spanShapes) (matched *spanTemplate, isFrequent bool) {
	if shapes == (spanShapes{}) {
		return nil, false
	}
	hints := &s.dictionary.hints
	if specific := hints.findTemplate(shapes.specific); s.matchTemplate(span, specific) {
		hints.correctGuess(computeNameKeys(span), specific.id, s.match.SpanID)
		return specific, false
	}
	if general := hints.findTemplate(shapes.general); s.matchTemplate(span, general) {
		matched = general
	}
	return matched, s.dictionary.sightings.countSighting(shapes.specific, specificSightings)
}

// learnTemplate returns a template that span, which is accepted, matches, or nil. It replaces the parsed span.
func (s *scanState) learnTemplate(span []byte, shapes spanShapes, isFrequent bool) *spanTemplate {
	if shapes == (spanShapes{}) {
		return nil
	}
	if isFrequent {
		s.learnSpecificTemplate(span, shapes)
	}
	dictionary := s.dictionary
	current, isKnown := dictionary.findTemplate(shapes.general)
	switch {
	case current != nil && s.matchTemplate(span, current):
		dictionary.hints.addHint(shapes.general, current.id)
		return current
	case dictionary.isFull.Load():
	case current != nil:
		return s.addTemplate(span, shapes.general, s.buildDefinition(span, dictionary.GetDefinition(current.id), false))
	case !isKnown && dictionary.sightings.countSighting(shapes.general, sharedSightings):
		// A shape's first template has one span's values as constants, so it is not used until another span matches.
		s.addTemplate(span, shapes.general, s.buildDefinition(span, nil, false))
	}
	return nil
}

// learnSpecificTemplate provides a template for the next spans like span. A first one starts from the general template,
// which knows the digits that vary.
func (s *scanState) learnSpecificTemplate(span []byte, shapes spanShapes) {
	dictionary := s.dictionary
	current, isKnown := dictionary.findTemplate(shapes.specific)
	if current != nil && s.matchTemplate(span, current) {
		dictionary.hints.addHint(shapes.specific, current.id)
		return
	}
	if isKnown && current == nil || dictionary.isNearlyFull.Load() {
		return
	}
	if !isKnown {
		current, _ = dictionary.findTemplate(shapes.general)
	}
	var earlier template.Definition
	if current != nil {
		earlier = dictionary.GetDefinition(current.id)
	}
	added := s.addTemplate(span, shapes.specific, s.buildDefinition(span, earlier, !isKnown))
	if keys := computeNameKeys(span); added != nil && isKnown {
		dictionary.hints.addHint(keys.withoutSize, added.id)
	} else if added != nil {
		dictionary.hints.addHint(keys.withSize, added.id)
	}
}

// addTemplate makes definition, which was built from span or is nil, the template of shape. It returns nil if it fails.
func (s *scanState) addTemplate(span []byte, shape uint64, definition template.Definition) *spanTemplate {
	if definition == nil {
		s.dictionary.excludeShape(shape)
		return nil
	}
	common, err := s.summarizeTemplate(definition)
	added := &spanTemplate{templateSummary: common, matcher: template.NewMatcher(definition, s.maxFieldSize)}
	if err != nil || !s.matchTemplate(span, added) {
		return nil
	}
	added = s.dictionary.addTemplate(shape, added, definition)
	if added != nil {
		s.dictionary.hints.addHint(shape, added.id)
	}
	return added
}
