package jaeger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"

	"flowdedup/internal/otlp"
)

// value is the member of an AnyValue.
type value field

func newString(text []byte) value { return value{number: stringField, data: text} }

// readValue reads an AnyValue. An empty one, and a number that JSON lacks, become strings.
func readValue(anyValue message) value {
	member, _ := anyValue.readField()
	result := value(member)
	switch number := result.getDouble(); {
	case member.number < stringField || member.number > bytesField:
		return newString(nil)
	case member.number == doubleField && (math.IsNaN(number) || math.IsInf(number, 0)):
		return newString(fmt.Append(nil, number))
	}
	return result
}

func (v value) getDouble() float64 { return math.Float64frombits(v.integer) }

// visitText passes v to visit as text, in chunks of whole characters. Arrays and maps become JSON.
func (v value) visitText(visit func(chunk []byte)) {
	flush := otlp.Flusher(func(output []byte) []byte {
		visit(output)
		return output[:0]
	})
	switch v.number {
	case stringField:
		visit(v.data)
	case bytesField:
		visit(flush.AppendBase64(nil, v.data))
	case doubleField:
		visit(fmt.Append(nil, v.getDouble()))
	default:
		visit(v.appendJSON(nil, flush))
	}
}

// hasText reports whether text is the result of visitText.
func (v value) hasText(text string) bool {
	isEqual := true
	v.visitText(func(chunk []byte) {
		isEqual = isEqual && len(chunk) <= len(text) && text[:len(chunk)] == string(chunk)
		if isEqual {
			text = text[len(chunk):]
		}
	})
	return isEqual && text == ""
}

// matchesText reports whether text is a way of writing v.
func (v value) matchesText(text string) bool {
	if v.number != doubleField {
		return v.hasText(text)
	}
	number, err := strconv.ParseFloat(text, 64)
	return err == nil && number == v.getDouble()
}

// appendJSON appends what json.Marshal returns for the Go value of v. flush is not nil.
func (v value) appendJSON(output []byte, flush otlp.Flusher) []byte {
	output = flush.FlushIfLarge(output)
	switch v.number {
	case boolField:
		return strconv.AppendBool(output, v.integer != 0)
	case intField:
		return strconv.AppendInt(output, int64(v.integer), 10)
	case doubleField:
		encoded, _ := json.Marshal(v.getDouble()) // readValue returns only finite numbers.
		return append(output, encoded...)
	case bytesField:
		return append(flush.AppendBase64(append(output, '"'), v.data), '"')
	case arrayField:
		output = append(output, '[')
		separator := ""
		for element := range v.data.iterateMessages(elementField) {
			output, separator = readValue(element).appendJSON(append(output, separator...), flush), ","
		}
		return append(output, ']')
	case mapField:
		return appendMap(output, v.data, flush)
	}
	output = append(output, '"')
	for chunk := range otlp.IterateTextChunks(v.data) {
		encoded, _ := json.Marshal(string(chunk)) // Every string has an encoding.
		output = append(flush.FlushIfLarge(output), encoded[1:len(encoded)-1]...)
	}
	return append(output, '"')
}

// appendMap appends a KeyValueList as a JSON object with sorted keys. The last entry of each key counts.
func appendMap(output []byte, list message, flush otlp.Flusher) []byte {
	// Sorting millions of entries takes seconds, in which flush must record the read's progress.
	const comparisonsPerFlush = 1 << 12
	entryCount, comparisonCount := 0, 0
	for range list.iterateMessages(elementField) {
		entryCount++
	}
	offsets := make([]uint32, 0, entryCount)
	for rest := list; len(rest) > 0; {
		var entry field
		offset := uint32(len(list) - len(rest))
		entry, rest = rest.readField()
		if entry.number == elementField {
			offsets = append(offsets, offset)
		}
	}
	getEntry := func(offset uint32) message { return list[offset:].getField(elementField).data }
	compareKeys := func(left, right uint32) int {
		comparisonCount++
		if comparisonCount%comparisonsPerFlush == 0 {
			output = flush(output)
		}
		return bytes.Compare(getEntry(left).getField(keyField).data, getEntry(right).getField(keyField).data)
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
		entry := readTag(getEntry(offset))
		output = entry.value.appendJSON(append(newString(entry.key).appendJSON(output, flush), ':'), flush)
	}
	return append(output, '}')
}
