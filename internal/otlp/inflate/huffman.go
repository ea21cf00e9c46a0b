package inflate

import "math/bits"

const (
	maxCodeLength     = 15
	literalCodeCount  = 288
	distanceCodeCount = 32
	endOfBlockSymbol  = 256
	maxLengthSymbol   = 285
	maxDistanceSymbol = 29
	maxMatchLength    = 258

	// The number of input bits that index each primary table.
	literalIndexBits    = 11
	distanceIndexBits   = 8
	codeLengthIndexBits = 7

	// tableSize exceeds a primary table plus one subtable for each pair of symbols, for every alphabet.
	tableSize = 1 << 13
)

// An entry decodes one code.
//
//	bits 0-5: input bits to consume, which are the code and its extra bits
//	bits 8-13: length of the code, or index bits of the subtable
//	bits 16-31: literal, base of a length or distance, or offset of the subtable
type entry uint32

const (
	literalFlag    entry = 1 << 6
	subtableFlag   entry = 1 << 7
	endOfBlockFlag entry = 1 << 14
	invalidFlag    entry = 1 << 15
)

func newEntry(value, extraBits int) entry { return entry(value<<16 | extraBits) }

func (e entry) getBitCount() uint { return uint(e) % 64 }

// decodeValue adds the extra bits, which follow the code in input, to the base.
func (e entry) decodeValue(input uint64) int {
	return int(e>>16) + int(input&(1<<e.getBitCount()-1)>>(e>>8%64))
}

// huffmanTable is a primary table, indexed by the next input bits, followed by the subtables of longer codes.
type huffmanTable [tableSize]entry

// lookUpSubtable returns the entry of a long code. primary has subtableFlag.
func (t *huffmanTable) lookUpSubtable(primary entry, input uint64, indexBits uint) entry {
	return t[(uint64(primary>>16)+input>>indexBits&(1<<(primary>>8%64)-1))%tableSize]
}

// The entries of each alphabet's symbols, without their code lengths. They are constant.
var (
	literalEntries    = listEntries(describeLiteralSymbol)
	distanceEntries   = listEntries(describeDistanceSymbol)
	codeLengthEntries = listEntries(func(symbol int) entry { return newEntry(symbol, 0) })
)

func listEntries(describeSymbol func(int) entry) *[literalCodeCount]entry {
	var entries [literalCodeCount]entry
	for symbol := range entries {
		entries[symbol] = describeSymbol(symbol)
	}
	return &entries
}

func describeLiteralSymbol(symbol int) entry {
	switch index := symbol - endOfBlockSymbol - 1; {
	case symbol < endOfBlockSymbol:
		return newEntry(symbol, 0) | literalFlag
	case symbol == endOfBlockSymbol:
		return endOfBlockFlag
	case index < 8:
		return newEntry(3+index, 0)
	case symbol < maxLengthSymbol:
		return newEntry(3+(4+index%4)<<(index/4-1), index/4-1)
	case symbol == maxLengthSymbol:
		return newEntry(maxMatchLength, 0)
	}
	return invalidFlag
}

func describeDistanceSymbol(symbol int) entry {
	switch {
	case symbol < 4:
		return newEntry(1+symbol, 0)
	case symbol <= maxDistanceSymbol:
		return newEntry(1+(2+symbol%2)<<(symbol/2-1), symbol/2-1)
	}
	return invalidFlag
}

// setCode fills the table for the canonical code in which each symbol has codeLengths[symbol] bits, and reports
// whether that is a valid code. Like zlib, it allows an incomplete code only if that is empty or one 1-bit code.
func (t *huffmanTable) setCode(codeLengths []uint8, indexBits int, symbolEntries *[literalCodeCount]entry) bool {
	var storage [literalCodeCount]uint16
	symbols, isComplete := sortSymbols(codeLengths, &storage)
	if !isComplete && len(symbols) > 0 && (len(symbols) > 1 || codeLengths[symbols[0]] > 1) {
		return false
	}
	// The primary table is complete for filledBits index bits. Each doubling replicates the shorter codes.
	t[0] = invalidFlag
	filledBits := 0
	growPrimary := func(targetBits int) {
		for ; filledBits < targetBits; filledBits++ {
			copy(t[1<<filledBits:], t[:1<<filledBits])
		}
	}
	// code is left-aligned in 16 bits. Input bits come in the reverse order.
	code, nextSubtable := uint16(0), 1<<indexBits
	for _, symbol := range symbols {
		length, index := int(codeLengths[symbol]), int(bits.Reverse16(code))
		code += 1 << (16 - length)
		growPrimary(min(length, indexBits))
		decoded := symbolEntries[symbol] + entry(length<<8+length)
		if length <= indexBits {
			t[index] = decoded
			continue
		}
		subtableBits, primary := int(codeLengths[symbols[len(symbols)-1]])-indexBits, &t[index&(1<<indexBits-1)]
		if *primary&subtableFlag == 0 {
			*primary = entry(nextSubtable<<16|subtableBits<<8) | subtableFlag
			nextSubtable += 1 << subtableBits
		}
		for index >>= indexBits; index < 1<<subtableBits; index += 1 << (length - indexBits) {
			t[int(*primary>>16)+index] = decoded
		}
	}
	growPrimary(indexBits)
	return true
}

// sortSymbols returns the symbols that have a code, by code length and then by value, and whether the code is complete.
func sortSymbols(codeLengths []uint8, storage *[literalCodeCount]uint16) (symbols []uint16, isComplete bool) {
	var counts, offsets [maxCodeLength + 1]int
	for _, length := range codeLengths {
		counts[length]++
	}
	codeSpace := 0
	for length := 1; length <= maxCodeLength; length++ {
		offsets[length] = offsets[length-1] + counts[length-1]
		codeSpace += counts[length] << (maxCodeLength - length)
	}
	for symbol, length := range codeLengths {
		storage[offsets[length]] = uint16(symbol)
		offsets[length]++
	}
	return storage[counts[0]:len(codeLengths)], codeSpace == 1<<maxCodeLength
}
