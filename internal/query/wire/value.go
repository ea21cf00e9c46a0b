package wire

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
)

// Value is the member of an AnyValue.
type Value Field

// Tag is an attribute that refers to the memory of a part.
type Tag struct {
	Key   []byte
	Value Value
}

// ReadTag reads a KeyValue.
func ReadTag(attribute Message) Tag {
	return Tag{attribute.GetField(KeyField).Data, ReadValue(attribute.GetField(ValueField).Data)}
}

// FindServiceName returns the service of a Resource, and the index of the attribute that has it, or -1.
func FindServiceName(resource Message) (name Value, index int) {
	for attribute := range resource.IterateMessages(ResourceAttributeField) {
		if tag := ReadTag(attribute); string(tag.Key) == "service.name" {
			return tag.Value, index
		}
		index++
	}
	return NewString([]byte(otlp.UnknownService)), -1
}

// NewString returns a value that refers to text.
func NewString(text []byte) Value { return Value{Number: StringField, Data: text} }

// ReadValue reads an AnyValue. An empty one, and a number that JSON lacks, become strings.
func ReadValue(anyValue Message) Value {
	member, _ := anyValue.ReadField()
	result := Value(member)
	switch number := result.GetDouble(); {
	case member.Number < StringField || member.Number > BytesField:
		return NewString(nil)
	case member.Number == DoubleField && (math.IsNaN(number) || math.IsInf(number, 0)):
		return NewString(fmt.Append(nil, number))
	}
	return result
}

// GetDouble requires a value of DoubleField.
func (v Value) GetDouble() float64 { return math.Float64frombits(v.Integer) }

// VisitText passes v to visit as text, in chunks of whole characters. Arrays and maps become JSON.
func (v Value) VisitText(visit func(chunk []byte)) {
	flush := otlpjson.Flusher(func(output []byte) []byte {
		visit(output)
		return output[:0]
	})
	switch v.Number {
	case StringField:
		visit(v.Data)
	case BytesField:
		visit(flush.AppendBase64(nil, v.Data))
	case DoubleField:
		visit(fmt.Append(nil, v.GetDouble()))
	default:
		visit(v.AppendJSON(nil, flush))
	}
}

// HasText reports whether text is the result of VisitText.
func (v Value) HasText(text string) bool {
	isEqual := true
	v.VisitText(func(chunk []byte) {
		isEqual = isEqual && len(chunk) <= len(text) && text[:len(chunk)] == string(chunk)
		if isEqual {
			text = text[len(chunk):]
		}
	})
	return isEqual && text == ""
}

// MatchesText reports whether text is a way of writing v.
func (v Value) MatchesText(text string) bool {
	if v.Number != DoubleField {
		return v.HasText(text)
	}
	number, err := strconv.ParseFloat(text, 64)
	return err == nil && number == v.GetDouble()
}

// AppendJSON appends what json.Marshal returns for the Go value of v. flush is not nil.
func (v Value) AppendJSON(output []byte, flush otlpjson.Flusher) []byte {
	output = flush.FlushIfLarge(output)
	switch v.Number {
	case BoolField:
		return strconv.AppendBool(output, v.Integer != 0)
	case IntField:
		return strconv.AppendInt(output, int64(v.Integer), 10)
	case DoubleField:
		encoded, _ := json.Marshal(v.GetDouble()) // ReadValue returns only finite numbers.
		return append(output, encoded...)
	case BytesField:
		return append(flush.AppendBase64(append(output, '"'), v.Data), '"')
	case ArrayField:
		output = append(output, '[')
		separator := ""
		for element := range v.Data.IterateMessages(ElementField) {
			output, separator = ReadValue(element).AppendJSON(append(output, separator...), flush), ","
		}
		return append(output, ']')
	case MapField:
		return appendMap(output, v.Data, flush)
	}
	output = append(output, '"')
	for chunk := range otlpjson.IterateTextChunks(v.Data) {
		encoded, _ := json.Marshal(string(chunk)) // Every string has an encoding.
		output = append(flush.FlushIfLarge(output), encoded[1:len(encoded)-1]...)
	}
	return append(output, '"')
}

// appendMap appends a KeyValueList as a JSON object with sorted keys. The last entry of each key counts.
func appendMap(output []byte, list Message, flush otlpjson.Flusher) []byte {
	// Sorting millions of entries takes seconds, in which flush must record the read's progress.
	const comparisonsPerFlush = 1 << 12
	entryCount, comparisonCount := 0, 0
	for range list.IterateMessages(ElementField) {
		entryCount++
	}
	offsets := make([]uint32, 0, entryCount)
	for rest := list; len(rest) > 0; {
		var entry Field
		offset := uint32(len(list) - len(rest))
		entry, rest = rest.ReadField()
		if entry.Number == ElementField {
			offsets = append(offsets, offset)
		}
	}
	getEntry := func(offset uint32) Message { return list[offset:].GetField(ElementField).Data }
	compareKeys := func(left, right uint32) int {
		comparisonCount++
		if comparisonCount%comparisonsPerFlush == 0 {
			output = flush(output)
		}
		return bytes.Compare(getEntry(left).GetField(KeyField).Data, getEntry(right).GetField(KeyField).Data)
	}
	slices.SortFunc(offsets, func(left, right uint32) int {
		return cmp.Or(compareKeys(left, right), cmp.Compare(right, left))
	})
	offsets = slices.CompactFunc(offsets, func(left, right uint32) bool { return compareKeys(left, right) == 0 })
	output = append(output, '{')
	for index, offset := range offsets {
		if index > 0 {
			output = append(output, ',')
		}
		entry := ReadTag(getEntry(offset))
		output = entry.Value.AppendJSON(append(NewString(entry.Key).AppendJSON(output, flush), ':'), flush)
	}
	return append(output, '}')
}
