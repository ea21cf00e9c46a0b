package filter

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"math"
	"regexp"

	"flowdedup/internal/otlp/wire"
)

type operator uint8

const (
	equal operator = iota
	notEqual
	less
	lessOrEqual
	greater
	greaterOrEqual
	matches
	notMatches
)

func (o operator) isNegative() bool { return o == notEqual || o == notMatches }

// accepts takes the sign of a value minus the literal.
func (o operator) accepts(order int) bool {
	switch {
	case order < 0:
		return o == notEqual || o == less || o == lessOrEqual
	case order > 0:
		return o == notEqual || o == greater || o == greaterOrEqual
	}
	return o == equal || o == lessOrEqual || o == greaterOrEqual
}

type valueType uint8

const (
	// otherType is comparable with no literal.
	otherType valueType = iota
	stringType
	boolType
	integerType
	// floatType is a number that equals no int64.
	floatType
)

type value struct {
	valueType valueType
	text      []byte
	// integer is 0 or 1 for a bool.
	integer int64
	float   float64
}

func newString(text []byte) value { return value{valueType: stringType, text: text} }

func newInteger(integer int64) value { return value{valueType: integerType, integer: integer} }

func newNumber(number float64) value {
	if number == math.Trunc(number) && number >= -(1<<63) && number < 1<<63 {
		return newInteger(int64(number))
	}
	return value{valueType: floatType, float: number}
}

func (v *value) toAny() any {
	switch v.valueType {
	case stringType:
		return string(v.text)
	case boolType:
		return v.integer != 0
	case floatType:
		return v.float
	}
	return v.integer
}

// compareMixed returns the sign of integer minus float, a value of floatType other than NaN.
func compareMixed(integer int64, float float64) int {
	// Only 2^63 can equal a rounded integer.
	return cmp.Or(cmp.Compare(float64(integer), float), -1)
}

type comparison struct {
	field    Field
	operator operator
	key      string
	literal  value
	// pattern is nil unless the operator is =~ or !~. Every match of it contains literal.text.
	pattern *regexp.Regexp
	// alternatives is nil, or has every match of pattern.
	alternatives []string
	// hashed, unless nil, takes the place of literal, which then has otherType.
	hashed *hashedLiteral
}

// compareString requires a literal of stringType.
func (c *comparison) compareString(text []byte) bool {
	if c.pattern != nil {
		return (bytes.Contains(text, c.literal.text) && c.pattern.Match(text)) == (c.operator == matches)
	}
	return c.operator.accepts(bytes.Compare(text, c.literal.text))
}

// compareScalar is false twice if the types of actual and of the literal are not comparable.
func (c *comparison) compareScalar(actual *value) (isSatisfied, isComparable bool) {
	var order int
	switch literal := &c.literal; {
	case c.hashed != nil:
		return c.equalsHash(actual), true
	case min(actual.valueType, literal.valueType) < integerType && actual.valueType != literal.valueType:
		return false, false
	case actual.valueType == stringType:
		return c.compareString(actual.text), true
	case actual.valueType != floatType && literal.valueType != floatType:
		order = cmp.Compare(actual.integer, literal.integer)
	case actual.valueType != floatType:
		order = compareMixed(actual.integer, literal.float)
	case math.IsNaN(actual.float):
		return c.operator == notEqual, true
	case literal.valueType != floatType:
		order = -compareMixed(literal.integer, actual.float)
	default:
		order = cmp.Compare(actual.float, literal.float)
	}
	return c.operator.accepts(order), true
}

// compareAttribute takes an AnyValue. Of an array's comparable elements, one must satisfy a positive operator, and all
// a negative one.
func (c *comparison) compareAttribute(anyValue []byte) bool {
	if len(anyValue) >= 2 && anyValue[0] == wire.TagStringValue && int(int8(anyValue[1])) == len(anyValue)-2 {
		if c.hashed != nil {
			return c.equalsHash(new(newString(anyValue[2:])))
		}
		return c.literal.valueType == stringType && c.compareString(anyValue[2:])
	}
	scalar, arrayFields := decodeAnyValue(anyValue)
	isSatisfied, _ := c.compareScalar(&scalar)
	for arrays := (reader{rest: arrayFields}); arrays.findField(wire.TagArrayValue); {
		for elements := (reader{rest: arrays.value}); elements.findField(wire.TagArrayElement); {
			element, _ := decodeAnyValue(elements.value)
			isElementSatisfied, isComparable := c.compareScalar(&element)
			if isComparable && isElementSatisfied != c.operator.isNegative() {
				return isElementSatisfied
			}
			isSatisfied = isSatisfied || isElementSatisfied
		}
	}
	return isSatisfied
}

// decodeAnyValue returns the member of the oneof that is set last. For an array it returns the fields from its first
// occurrence on, since protobuf merges them.
func decodeAnyValue(anyValue []byte) (scalar value, arrayFields []byte) {
	fields := reader{rest: anyValue}
	for rest := fields.rest; fields.readField(); rest = fields.rest {
		switch fields.tag {
		case wire.TagStringValue:
			scalar, arrayFields = newString(fields.value), nil
		case wire.TagBoolValue:
			scalar, arrayFields = value{valueType: boolType, integer: int64(min(decodeVarint(fields.value), 1))}, nil
		case wire.TagIntValue:
			scalar, arrayFields = newInteger(int64(decodeVarint(fields.value))), nil
		case wire.TagDoubleValue:
			scalar, arrayFields = newNumber(math.Float64frombits(binary.LittleEndian.Uint64(fields.value))), nil
		case wire.TagBytesValue:
			scalar, arrayFields = newString(base64.StdEncoding.AppendEncode(nil, fields.value)), nil
		case wire.TagMapValue, wire.TagStringIndexValue:
			scalar, arrayFields = value{}, nil
		case wire.TagArrayValue:
			if arrayFields == nil {
				scalar, arrayFields = value{}, rest
			}
		}
	}
	return scalar, arrayFields
}
