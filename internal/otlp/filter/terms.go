package filter

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// A term is the hash of a key and a value that satisfy an Equality. Attributes of all scopes share their terms. Search
// indexes store terms, so their definition is part of docs/formats/registry.md.

func hashTerm(keyHash uint64, v *value) uint64 {
	switch seed := keyHash + uint64(v.valueType); v.valueType {
	case stringType:
		return xxh3.HashSeed(v.text, seed)
	case floatType:
		return model.MixBits(model.MixBits(seed) + math.Float64bits(v.float))
	default:
		return model.MixBits(model.MixBits(seed) + uint64(v.integer))
	}
}

func hashIntrinsic(field Field, v value) uint64 { return hashTerm(uint64(field)<<8, &v) }

// A trace has a term for each power of two that its longest span lasts in nanoseconds, from minDurationExponent on.
// That is about a millisecond, which nearly every trace exceeds.
const minDurationExponent = 20

func getDurationExponent(duration time.Duration) int { return bits.Len64(uint64(max(duration, 0))) - 1 }

func hashDurationExponent(exponent int) uint64 {
	return hashIntrinsic(Duration, newInteger(int64(exponent)))
}

// GetTerm returns a term that VisitTerms passes for every trace with a span that satisfies e. There is none for a
// short duration, nor for the default of an intrinsic, which a span need not encode.
func (e Equality) GetTerm() (term uint64, hasTerm bool) {
	var literal value
	switch typed := e.Value.(type) {
	case indexTerm:
		return uint64(typed), true
	case string:
		literal = newString([]byte(typed))
	case int64:
		literal = newInteger(typed)
	case time.Duration:
		literal = newInteger(int64(typed))
	case float64:
		literal = newNumber(typed)
	case bool:
		literal.valueType = boolType
		if typed {
			literal.integer = 1
		}
	}
	if e.Field <= UnscopedAttribute {
		return hashTerm(xxh3.HashString(e.Key), &literal), true
	}
	if e.Field == Duration {
		exponent := getDurationExponent(time.Duration(literal.integer))
		return hashDurationExponent(exponent), exponent >= minDurationExponent
	}
	return hashIntrinsic(e.Field, literal), len(literal.text) > 0 || literal.integer != 0
}

// VisitTerms passes the terms of a TracesData to visit, with repetitions.
func VisitTerms(data []byte, visit func(term uint64)) {
	var longest time.Duration
	for resourceSpans := (reader{rest: data}); resourceSpans.findField(wire.TagResourceSpans); {
		for fields := (reader{rest: resourceSpans.value}); fields.readField(); {
			switch fields.tag {
			case wire.TagContainerHeader:
				visitAttributeList(fields.value, wire.TagResourceAttribute, visit)
			case wire.TagContainerChild:
				for spans := (reader{rest: fields.value}); spans.findField(wire.TagContainerChild); {
					longest = max(longest, visitSpanTerms(spans.value, visit))
				}
			}
		}
	}
	for exponent := getDurationExponent(longest); exponent >= minDurationExponent; exponent-- {
		visit(hashDurationExponent(exponent))
	}
}

// visitSpanTerms returns the duration of span, whose terms it omits.
func visitSpanTerms(span []byte, visit func(term uint64)) time.Duration {
	var startTime, endTime uint64
	hashCode := func(field Field, varint []byte) uint64 {
		code, _ := binary.Uvarint(varint)
		return hashIntrinsic(field, newInteger(int64(int32(code))))
	}
	for fields := (reader{rest: span}); fields.readField(); {
		switch fields.tag {
		case wire.TagSpanAttribute:
			visitAttributeTerms(fields.value, visit)
		case wire.TagSpanName:
			visit(hashIntrinsic(Name, newString(fields.value)))
		case wire.TagSpanKind:
			visit(hashCode(Kind, fields.value))
		case wire.TagStatus:
			for codes := (reader{rest: fields.value}); codes.findField(wire.TagStatusCode); {
				visit(hashCode(Status, codes.value))
			}
		case wire.TagEvent:
			visitAttributeList(fields.value, wire.TagEventAttribute, visit)
		case wire.TagStartTime:
			startTime = binary.LittleEndian.Uint64(fields.value)
		case wire.TagEndTime:
			endTime = binary.LittleEndian.Uint64(fields.value)
		}
	}
	return getSpanDuration(startTime, endTime)
}

func visitAttributeList(message []byte, tag uint64, visit func(term uint64)) {
	for attributes := (reader{rest: message}); attributes.findField(tag); {
		visitAttributeTerms(attributes.value, visit)
	}
}

func visitAttributeTerms(attribute []byte, visit func(term uint64)) {
	key, anyValue := splitAttribute(attribute)
	keyHash := xxh3.Hash(key)
	size := len(anyValue) - 2
	if size >= 0 && size < 0x80 && anyValue[0] == wire.TagStringValue && int(anyValue[1]) == size {
		visit(hashTerm(keyHash, &value{valueType: stringType, text: anyValue[2:]}))
		return
	}
	scalar, arrayFields := decodeAnyValue(anyValue)
	if scalar.valueType != otherType {
		visit(hashTerm(keyHash, &scalar))
	}
	for arrays := (reader{rest: arrayFields}); arrays.findField(wire.TagArrayValue); {
		for elements := (reader{rest: arrays.value}); elements.findField(wire.TagArrayElement); {
			element, _ := decodeAnyValue(elements.value)
			visit(hashTerm(keyHash, &element))
		}
	}
}
