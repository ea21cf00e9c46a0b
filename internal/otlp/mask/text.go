package mask

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// minPrintedGroupSize is the size of the shortest group, other than the last, in which networks print their numbers.
const minPrintedGroupSize = 3

// ReplaceCardNumbers returns a copy of text with an asterisk for each digit of each card number, or nil if text has
// none. Card numbers can overlap, so that digits beside one cannot hide it.
func ReplaceCardNumbers(text []byte) []byte {
	if !hasMinDigitCount(text) || !hasLongSequence(text) {
		return nil
	}
	return searchText(text)
}

func searchText(text []byte) []byte {
	search := textSearch{text: text}
	for start := findDigit(text, 0); start+minDigitCount <= len(text); {
		start = findDigit(text, search.searchSequence(start))
	}
	return search.masked
}

// textSearch finds the card numbers of one text. A group is a maximal run of digits, and a sequence is a maximal series
// of groups with a separator between each two.
type textSearch struct {
	text []byte
	// masked is nil until the first match.
	masked []byte
}

// searchSequence masks the card numbers in the sequence that begins at start, and returns the end of the sequence.
func (s *textSearch) searchSequence(start int) (end int) {
	// The first digits can belong to an escape sequence, as in %22, or to the number, as in LIKE '%4111...'.
	for _, escapeEnd := range findEscapeEnds(s.text, start) {
		if escapeEnd > start && escapeEnd < len(s.text) && isDigit(s.text[escapeEnd]) {
			s.searchFromGroup(escapeEnd, true)
			if s.masked != nil && s.masked[escapeEnd] == '*' {
				start = escapeEnd
			}
		}
	}
	for isFirst := true; ; isFirst = false {
		end = skipDigits(s.text, start)
		next := findNextGroup(s.text, end)
		if next >= 0 || end-start >= minDigitCount {
			s.searchFromGroup(start, isFirst)
		}
		if next < 0 {
			return end
		}
		start = next
	}
}

// searchFromGroup masks the card numbers that begin at start. A whole sequence can have any grouping. A part of one
// needs a printed grouping, since a long list of small numbers has hundreds of parts, and every tenth passes the Luhn
// check.
func (s *textSearch) searchFromGroup(start int, isSequenceStart bool) {
	var buffer [maxDigitCount]byte
	digits := buffer[:0]
	isPrinted := true
	groupCount, dotCount := 0, 0
	for groupStart := start; groupStart >= 0; {
		groupEnd := skipDigits(s.text, groupStart)
		if len(digits)+groupEnd-groupStart > maxDigitCount {
			return
		}
		digits = append(digits, s.text[groupStart:groupEnd]...)
		groupCount++
		next := findNextGroup(s.text, groupEnd)
		// One dot is a decimal point, and dots among other separators are those of a list of decimal numbers.
		isDotted := dotCount >= 2 && dotCount == groupCount-1 && isPrinted
		isValidGrouping := isDotted || dotCount == 0 && (isPrinted || isSequenceStart && next < 0)
		if isValidGrouping && isCardNumber(digits) && !isOtherNumber(s.text, start, groupEnd) {
			s.maskDigits(start, groupEnd)
		}
		isPrinted = isPrinted && groupEnd-groupStart >= minPrintedGroupSize
		if next < 0 || !isPrinted && !isSequenceStart {
			return
		}
		if s.text[groupEnd] == '.' {
			dotCount++
		}
		groupStart = next
	}
}

// maskDigits masks the groups in text[start:end], and keeps their separators.
func (s *textSearch) maskDigits(start, end int) {
	if s.masked == nil {
		s.masked = bytes.Clone(s.text)
	}
	for start >= 0 && start < end {
		groupEnd := skipDigits(s.text, start)
		for index := start; index < groupEnd; index++ {
			s.masked[index] = '*'
		}
		start = findNextGroup(s.text, groupEnd)
	}
}

// longSeparators lists the percent-encoded and the non-ASCII forms of spaces and dashes.
var longSeparators = [...]string{
	"%20", "%2B", "%2b", "%2D", "%2d", "%2520",
	"\u00a0", "\u2002", "\u2003", "\u2007", "\u2009", "\u202f", "\u3000",
	"\u2010", "\u2011", "\u2012", "\u2013", "\u2014", "\u2212", "\uff0d",
}

// maxSeparatorCount permits a dash between spaces.
const maxSeparatorCount = 3

// findNextGroup returns the start of the group that a separator joins to the group that ends at end, or -1.
func findNextGroup(text []byte, end int) int {
	if end+1 < len(text) && text[end] == '.' && isDigit(text[end+1]) {
		return end + 1
	}
	for range maxSeparatorCount {
		size := measureSeparator(text[end:])
		end += size
		if size == 0 || end == len(text) {
			break
		}
		if isDigit(text[end]) {
			return end
		}
	}
	return -1
}

// measureSeparator returns the size of the space or dash at the start of text, or 0.
func measureSeparator(text []byte) int {
	if len(text) == 0 {
		return 0
	}
	switch text[0] {
	case ' ', '\t', '-', '+', '_':
		return 1
	case '%', 0xc2, 0xe2, 0xe3, 0xef:
		for _, separator := range longSeparators {
			if bytes.HasPrefix(text, []byte(separator)) {
				return len(separator)
			}
		}
	}
	return 0
}

func isDigit(character byte) bool { return character-'0' <= 9 }

const lowBits, highBits = 0x0101010101010101, 0x8080808080808080

// markDigits returns the high bit of each byte of word that is a digit.
func markDigits(word uint64) uint64 {
	values := word ^ '0'*lowBits
	return ^(values&^highBits + (0x80-10)*lowBits | values) & highBits
}

// hasMinDigitCount rejects most texts without a branch for each byte.
func hasMinDigitCount(text []byte) bool {
	if len(text) < minDigitCount {
		return false
	}
	count := bits.OnesCount64(markDigits(binary.LittleEndian.Uint64(text[len(text)-8:])) >> (64 - len(text)%8*8))
	for ; len(text) >= 8 && count < minDigitCount; text = text[8:] {
		count += bits.OnesCount64(markDigits(binary.LittleEndian.Uint64(text)))
	}
	return count >= minDigitCount
}

// hasLongSequence reports whether text, of at least eight bytes, has minDigitCount digits without an ASCII letter or
// similar character between them that is in no separator. It rejects most IDs without a branch for each byte.
func hasLongSequence(text []byte) bool {
	count, previousPercents := 0, uint64(0)
	for offset := 0; offset < len(text); offset += 8 {
		start := min(offset, len(text)-8)
		word := binary.LittleEndian.Uint64(text[start:]) >> (8 * (offset - start))
		digits, percents := markDigits(word), markBytes(word, '%')
		// A letter two bytes after a percent sign may be that of %2B.
		breaks := (word&^highBits + (0x80-':')*lowBits) &^ word & highBits &^
			(markBytes(word, '_') | percents<<16 | previousPercents>>48)
		if count+bits.OnesCount64(digits&(breaks-1)&^breaks) >= minDigitCount {
			return true
		}
		if breaks != 0 {
			count = 0
		}
		count, previousPercents = count+bits.OnesCount64(digits>>bits.Len64(breaks)), percents
	}
	return false
}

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
