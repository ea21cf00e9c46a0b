package mask

import (
	"encoding/binary"
	"math/bits"
)

func isDigit(character byte) bool { return character-'0' <= 9 }

const lowBits, highBits = 0x0101010101010101, 0x8080808080808080

// markDigits returns the high bit of each byte of word that is a digit.
func markDigits(word uint64) uint64 {
	values := word ^ '0'*lowBits
	return ^(values&^highBits + (0x80-10)*lowBits | values) & highBits
}

// mayHaveCardNumber tests three necessary conditions, the cheapest first.
func mayHaveCardNumber(text []byte) bool {
	return hasMinDigitCount(text) && hasFewLetters(text) && hasLongSequence(text)
}

// hasMinDigitCount rejects most texts without a branch for each byte. Every escape of a digit has an ASCII digit, and
// any other digit has a byte beyond ASCII.
func hasMinDigitCount(text []byte) bool {
	if len(text) < minDigitCount {
		return false
	}
	last := binary.LittleEndian.Uint64(text[len(text)-8:])
	count := bits.OnesCount64((markDigits(last) | last&highBits) >> (64 - len(text)%8*8))
	for ; len(text) >= 8 && count < minDigitCount; text = text[8:] {
		word := binary.LittleEndian.Uint64(text)
		count += bits.OnesCount64(markDigits(word) | word&highBits)
	}
	return count >= minDigitCount
}

// hasFewLetters reports whether text, of at least eight bytes, needs decoding or has minDigitCount digits without an
// ASCII letter or similar character between them. It rejects most IDs without a branch for each byte.
func hasFewLetters(text []byte) bool {
	count := 0
	for offset := 0; offset < len(text); offset += 8 {
		start := min(offset, len(text)-8)
		word := binary.LittleEndian.Uint64(text[start:]) >> (8 * (offset - start))
		digits, breaks := markDigits(word), (word+(0x80-':')*lowBits)&highBits&^markBytes(word, '_')
		if word&highBits|markBytes(word, '%')|markBytes(word, '\\') != 0 ||
			count+bits.OnesCount64(digits&(breaks-1)&^breaks) >= minDigitCount {
			return true
		}
		if breaks != 0 {
			count = 0
		}
		count += bits.OnesCount64(digits >> bits.Len64(breaks))
	}
	return false
}

// hasLongSequence reports whether text has minDigitCount possible digits with only possible separators between them.
func hasLongSequence(text []byte) bool {
	count, escapeEnd := 0, 0
	for index, character := range text {
		switch byteClasses[character] {
		case digitByte:
			if count++; count == minDigitCount {
				return true
			}
		case escapeByte:
			escapeEnd = index + measureEscapeBound(text[index:])
		case otherByte:
			if index >= escapeEnd {
				count = 0
			}
		case separatorByte:
		}
	}
	return false
}

// byteClass says what a byte can be part of, without decoding it.
type byteClass uint8

const (
	otherByte byteClass = iota
	// digitByte is an ASCII digit, or the first byte of another digit in UTF-8.
	digitByte
	separatorByte
	escapeByte
)

var byteClasses = func() (classes [256]byteClass) {
	for character := range classes {
		if character >= 0x80 || character == '.' || separatorKinds[character] != 0 {
			classes[character] = separatorByte
		}
	}
	for _, character := range []byte("0123456789\xd9\xdb\xdf\xe0\xe1\xea\xef\xf0") {
		classes[character] = digitByte
	}
	// These begin only Latin, Cyrillic, Chinese and Korean letters, and other characters that separate no groups.
	for _, character := range []byte("\xc3\xc4\xc5\xd0\xd1\xe4\xe5\xe6\xe7\xe8\xe9\xeb\xec\xed") {
		classes[character] = otherByte
	}
	classes['%'], classes['\\'] = escapeByte, escapeByte
	return classes
}()

// markBytes returns the high bit of each byte of word that equals character.
func markBytes(word uint64, character byte) uint64 {
	values := word ^ uint64(character)*lowBits
	return ^(values&^highBits + 0x7f*lowBits | values) & highBits
}

// findDigit returns the index of the first digit from index on, or len(text).
func findDigit(text []byte, index int) int { return findByteClass(text, index, 0) }

// skipDigits returns the index of the first other byte from index on, or len(text).
func skipDigits(text []byte, index int) int { return findByteClass(text, index, highBits) }

// findByteClass finds a digit if inversion is 0, and any other byte if it is highBits.
func findByteClass(text []byte, index int, inversion uint64) int {
	for ; index+8 <= len(text); index += 8 {
		if marks := markDigits(binary.LittleEndian.Uint64(text[index:])) ^ inversion; marks != 0 {
			return index + bits.TrailingZeros64(marks)/8
		}
	}
	for index < len(text) && isDigit(text[index]) == (inversion != 0) {
		index++
	}
	return index
}
