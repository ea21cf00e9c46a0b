package mask

import (
	"bytes"
	"encoding/binary"

	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
)

const (
	// filteredSize is the number of packed bytes that a digitFilter examines.
	filteredSize = 64
	// maxPairCount is the number of whole bytes that minDigitCount packed digits fill at either alignment.
	maxPairCount = (minDigitCount - 1) / 2
)

// digitFilter tests a necessary condition for a card number in the fields of a template that have variable digits: some
// consecutive bytes of template.Values.Packed have no hexadecimal letter. The more constant digits are beside those,
// the fewer bytes suffice.
type digitFilter struct {
	acceptsAll bool
	// The bytes that starts selects are in the first wordCount words of 8 bytes.
	wordCount uint8
	// starts[count-1] has a bit for each offset from which count such bytes may be part of a card number.
	starts [maxPairCount]uint64
}

// mayHaveCardNumber does not branch on the digits, which are unpredictable.
func (f *digitFilter) mayHaveCardNumber(packed []byte) bool {
	if f.acceptsAll || f.wordCount == 0 {
		return f.acceptsAll
	}
	end := 8 * int(f.wordCount)
	if cap(packed) < end {
		packed = append(make([]byte, 0, filteredSize), packed...)
	}
	var decimals, matches uint64
	for offset := 0; offset < end; offset += 8 {
		// A letter is a half of a byte with its highest bit, and one of the next two.
		word := binary.LittleEndian.Uint64(packed[offset : offset+8])
		letters := word & (word<<1 | word<<2)
		decimals |= gatherHighBits(^(letters | letters<<4)) << offset
	}
	runs := decimals
	for index, starts := range &f.starts {
		runs &= decimals >> index
		matches |= runs & starts
	}
	return matches != 0
}

// gatherHighBits returns a bit for each byte of word.
func gatherHighBits(word uint64) uint64 { return word & highBits * 0x0002040810204081 >> 56 }

// newDigitFilter also counts the constant digits elsewhere in those fields, because the variable ones can decide
// whether they are part of an ID.
func newDigitFilter(definition template.Definition) (filter digitFilter) {
	example := definition.GetExample()
	// packedEnds has the end in template.Values.Packed of each variable digit of example, and otherwise zero.
	packedEnds, packedSize := make([]uint8, len(example)), 0
	for part := range definition.IterateParts {
		if part.Kind == template.Digits {
			for index := range part.Argument {
				packedEnds[part.Offset+index] = uint8(packedSize + index/2 + 1)
			}
			packedSize += (part.Argument + 1) / 2
		}
	}
	for start, end := range wire.IterateFields(example) {
		if len(bytes.Trim(packedEnds[start:end], "\x00")) > 0 {
			filter.addField(example[start:end], packedEnds[start:end])
		}
	}
	return filter
}

// digitSequence is a maximal part of a field that may consist of digits and separators.
type digitSequence struct {
	// The variable digits are in template.Values.Packed[start:end].
	start, end                   int
	constantCount, variableCount int
	// hasVariableEscape is true if a variable digit may be in an escape, whose end is then unknown.
	hasVariableEscape bool
}

// addField is hasLongSequence for all values of the variable digits.
func (f *digitFilter) addField(field []byte, packedEnds []uint8) {
	var sequence digitSequence
	escapeEnd := 0
	for index, character := range field {
		switch end := int(packedEnds[index]); {
		case end != 0:
			if sequence.variableCount == 0 {
				sequence.start = end - 1
			}
			sequence.end, sequence.variableCount = end, sequence.variableCount+1
			sequence.hasVariableEscape = sequence.hasVariableEscape || index < escapeEnd
		case byteClasses[character] == digitByte:
			sequence.constantCount++
		case byteClasses[character] == escapeByte:
			escapeEnd = index + measureEscapeBound(field[index:])
		case byteClasses[character] == otherByte && index >= escapeEnd && !sequence.hasVariableEscape:
			f.addSequence(sequence)
			sequence = digitSequence{}
		}
	}
	f.addSequence(sequence)
}

func (f *digitFilter) addSequence(sequence digitSequence) {
	pairCount := (minDigitCount - sequence.constantCount - 1) / 2
	switch {
	case sequence.constantCount+sequence.variableCount < minDigitCount:
	case pairCount <= 0 || sequence.hasVariableEscape || sequence.end > filteredSize:
		f.acceptsAll = true
	default:
		for start := sequence.start; start+pairCount <= sequence.end; start++ {
			f.starts[pairCount-1] |= 1 << start
		}
		f.wordCount = max(f.wordCount, uint8((sequence.end+7)/8))
	}
}
