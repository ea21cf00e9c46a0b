package inflate

import "math/bits"

const (
	maxCodeLength     = 15
	literalCodeCount  = 288
	distanceCodeCount = 32
	endOfBlockSymbol  = 256
	maxLengthSymbol   = 285
	maxDistanceSymbol = 29
	minMatchLength    = 3
	maxMatchLength    = 258

	// The number of input bits that index a primary table, a subtable, and the table of a block header.
	primaryBits    = 11
	subtableBits   = maxCodeLength - primaryBits
	codeLengthBits = 7

	// tableSize makes matchFlag the offset of the distance table. Under a third of it is in use.
	tableSize = int(matchFlag) / 4
)

// An entry decodes one code.
//
//	bits 0-5: input bits to consume, which are the code and its extra bits
//	bits 17-20: extra bits
//	bits 24-31: literal, high bits of a length or distance, or number of the subtable
type entry uint32

const (
	// matchFlag marks a length or a distance, and exceptionFlag what is neither that nor a literal.
	exceptionFlag entry = 1 << 15
	matchFlag     entry = 1 << 16
	subtableFlag  entry = 1 << 21

	invalidEntry    = exceptionFlag | 1<<22
	endOfBlockEntry = exceptionFlag

	extraBitsShift = 17
	valueShift     = 24
)

func newMatchEntry(highBits, extraBits int) entry {
	return entry(highBits)<<valueShift | entry(extraBits)<<extraBitsShift | matchFlag | entry(extraBits)
}

func (e entry) isLiteral() bool { return e&(exceptionFlag|matchFlag) == 0 }

func (e entry) isInvalid() bool { return e&invalidEntry == invalidEntry }

func (e entry) getLiteral() byte { return byte(e >> valueShift) }

func (e entry) getBitCount() uint { return uint(e) % 64 }

// decodeValue returns a length or a distance, minus the smallest one. The extra bits follow the code in input.
func (e entry) decodeValue(input uint64) int {
	extraBits := uint(e >> extraBitsShift % 16)
	return int(e>>valueShift)<<extraBits | int(input>>((uint(e)-extraBits)%64)&(1<<extraBits-1))
}

// huffmanTable is a primary table, indexed by the next input bits, followed by the subtables of longer codes.
type huffmanTable [tableSize]entry

// getSubtable requires that primary has subtableFlag.
func (t *huffmanTable) getSubtable(primary entry) *[1 << subtableBits]entry {
	return (*[1 << subtableBits]entry)(t[1<<primaryBits+primary>>valueShift<<subtableBits:])
}

// The entries of each alphabet's symbols, without their code lengths. They are constant.
var (
	literalEntries  = listEntries(describeLiteralSymbol)
	distanceEntries = listEntries(describeDistanceSymbol)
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
		return entry(symbol) << valueShift
	case symbol == endOfBlockSymbol:
		return endOfBlockEntry
	case index < 8:
		return newMatchEntry(index, 0)
	case symbol < maxLengthSymbol:
		return newMatchEntry(4+index%4, index/4-1)
	case symbol == maxLengthSymbol:
		return newMatchEntry(maxMatchLength-minMatchLength, 0)
	}
	return invalidEntry
}

func describeDistanceSymbol(symbol int) entry {
	switch {
	case symbol < 4:
		return newMatchEntry(symbol, 0)
	case symbol <= maxDistanceSymbol:
		return newMatchEntry(2+symbol%2, symbol/2-1)
	}
	return invalidEntry
}

// tableBuilder has the symbols of one alphabet by code length.
type tableBuilder struct {
	counts  [maxCodeLength + 1]int
	symbols [maxCodeLength + 1][literalCodeCount]uint16
}

// sortSymbols reports whether codeLengths, which is indexed by symbol, is a valid code. Like zlib, it allows an
// incomplete code only if that is empty or one 1-bit code.
func (b *tableBuilder) sortSymbols(codeLengths []uint8) bool {
	clear(b.counts[:])
	for symbol, length := range codeLengths {
		count := b.counts[length&maxCodeLength]
		b.symbols[length&maxCodeLength][count], b.counts[length&maxCodeLength] = uint16(symbol), count+1
	}
	codeSpace := 0
	for _, count := range b.counts[1:] {
		codeSpace = 2*codeSpace + count
	}
	return codeSpace == 1<<maxCodeLength || b.counts[1] <= 1 && b.counts[0]+b.counts[1] == len(codeLengths)
}

// buildTable fills table for the canonical code in which each symbol has codeLengths[symbol] bits, and reports whether
// that is a valid code.
func (b *tableBuilder) buildTable(
	table *huffmanTable, codeLengths []uint8, indexBits int, symbolEntries *[literalCodeCount]entry,
) bool {
	if !b.sortSymbols(codeLengths) {
		return false
	}
	// code is left-aligned in 16 bits. Input bits come in the reverse order.
	code, nextSubtable := uint16(0), entry(0)
	table[0] = invalidEntry
	for length := 1; length <= indexBits; length++ {
		// Doubling the table replicates the shorter codes.
		copy(table[1<<(length-1):], table[:1<<(length-1)])
		code = table.addCodes(code, length, b.symbols[length][:b.counts[length]], symbolEntries)
	}
	for length := primaryBits + 1; length <= maxCodeLength; length++ {
		for _, symbol := range b.symbols[length][:b.counts[length]] {
			index := bits.Reverse16(code)
			primary := &table[index%(1<<primaryBits)]
			if *primary&subtableFlag == 0 {
				*primary = nextSubtable<<valueShift | subtableFlag | exceptionFlag
				nextSubtable++
			}
			subtable, decoded := table.getSubtable(*primary), symbolEntries[symbol]+entry(length)
			for index >>= primaryBits; index < 1<<subtableBits; index += 1 << (length - primaryBits) {
				subtable[index] = decoded
			}
			code += 1 << (16 - length)
		}
	}
	return true
}

// addCodes assigns consecutive codes of one length to symbols, and returns the next code.
//
//go:noinline
func (t *huffmanTable) addCodes(code uint16, length int, symbols []uint16, entries *[literalCodeCount]entry) uint16 {
	increment := uint16(1) << (16 - length)
	for _, symbol := range symbols {
		t[bits.Reverse16(code)%(1<<primaryBits)] = entries[symbol] + entry(length)
		code += increment
	}
	return code
}
