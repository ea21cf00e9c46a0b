package mask

import "bytes"

const (
	// From minLongIDLength on, which is 96 bits, a hexadecimal ID may be part of a longer word.
	minLongIDLength = 24
	uuidLayout      = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"
	// minTrackSuffixLength is the length of the expiry date and the service code in a magnetic stripe's second track.
	minTrackSuffixLength = 7
)

// isOtherNumber reports whether the text around the digits of text[start:end] shows that they are no card number.
func isOtherNumber(text []byte, start, end int) bool {
	if isTrackData(text, start, end) {
		return false
	}
	lastGroupStart := end
	for lastGroupStart > start && isDigit(text[lastGroupStart-1]) {
		lastGroupStart--
	}
	return followsDecimalPoint(text, start) || isInsideUUID(text, start) ||
		isInsideHexID(text, start, skipDigits(text, start)) || isInsideHexID(text, lastGroupStart, end)
}

// isTrackData recognizes the tracks of ISO/IEC 7813, B<number>^ and <number>D<expiry>, which resemble hexadecimal IDs.
func isTrackData(text []byte, start, end int) bool {
	if end == len(text) {
		return false
	}
	if text[end] == '^' {
		return true
	}
	suffixEnd := skipDigits(text, end+1)
	isHexAfter := suffixEnd+1 < len(text) && isHexDigit(text[suffixEnd]) && isHexDigit(text[suffixEnd+1])
	isHexBefore := start > 0 && isHexDigit(text[start-1]) && !followsEscape(text, start)
	return text[end]|0x20 == 'd' && suffixEnd-end > minTrackSuffixLength && !isHexBefore && !isHexAfter
}

// followsDecimalPoint is false after a version, an address or another card number, such as "v1." or "10.0.0.1.".
func followsDecimalPoint(text []byte, start int) bool {
	if start < 2 || text[start-1] != '.' {
		return false
	}
	integerStart := start - 1
	for integerStart > 0 && isDigit(text[integerStart-1]) {
		integerStart--
	}
	integer := text[integerStart : start-1]
	if len(integer) == 0 || isCardNumber(integer) {
		return false
	}
	if integerStart == 0 || followsEscape(text, integerStart) {
		return true
	}
	previous := text[integerStart-1]
	return !isLetter(previous) && previous != '_' && previous != '.'
}

func isInsideUUID(text []byte, index int) bool {
	for start := max(0, index-len(uuidLayout)+1); start <= index && start+len(uuidLayout) <= len(text); start++ {
		if matchesLayout(text[start:], uuidLayout) {
			return true
		}
	}
	return false
}

// isInsideHexID reports whether hexadecimal letters extend the group text[start:end] to an ID. The abbreviations "cc"
// and "acc" before a number do not.
func isInsideHexID(text []byte, start, end int) bool {
	first, last := start, end
	for first > 0 && start-first < minLongIDLength && isHexDigit(text[first-1]) && !followsEscape(text, first) {
		first--
	}
	for last < len(text) && last-end < minLongIDLength && isHexDigit(text[last]) {
		last++
	}
	if last-first >= minLongIDLength {
		return true
	}
	startsWord := first == 0 || !isLetter(text[first-1]) || followsEscape(text, first) ||
		bytes.HasSuffix(text[:first], []byte("0x"))
	endsWord := last == len(text) || !isLetter(text[last])
	prefix := text[first:start]
	isBareNumber := len(prefix) == 0 || bytes.EqualFold(prefix, []byte("cc")) || bytes.EqualFold(prefix, []byte("acc"))
	return startsWord && endsWord && (!isBareNumber || last > end)
}

// escapeLayouts lists the escape sequences of URLs and string literals that can end in a hexadecimal digit. A layout
// precedes its prefixes.
var escapeLayouts = [...]string{`%25xx`, `%xx`, `\uxxxx`, `\Xxx`, `\x`}

// followsEscape reports whether an escape sequence ends at index.
func followsEscape(text []byte, index int) bool {
	for _, layout := range escapeLayouts {
		if index >= len(layout) && matchesLayout(text[index-len(layout):], layout) {
			return true
		}
	}
	return false
}

// findEscapeEnds returns the end of an escape sequence of each layout that contains text[index], and otherwise 0.
func findEscapeEnds(text []byte, index int) (ends [len(escapeLayouts)]int) {
	for start := max(0, index-len(`\uxxx`)); start < index; start++ {
		if text[start] != '%' && text[start] != '\\' {
			continue
		}
		for layoutIndex, layout := range escapeLayouts {
			if start+len(layout) <= len(text) && matchesLayout(text[start:], layout) {
				ends[layoutIndex] = start + len(layout)
			}
		}
	}
	return ends
}

// matchesLayout compares the start of text, which is at least as long, with layout. In a layout, x stands for a
// hexadecimal digit and X for the letter x.
func matchesLayout(text []byte, layout string) bool {
	for index := range len(layout) {
		isMatch := text[index] == layout[index]
		switch layout[index] {
		case 'x':
			isMatch = isHexDigit(text[index])
		case 'X':
			isMatch = text[index] == 'x'
		}
		if !isMatch {
			return false
		}
	}
	return true
}

func isLetter(character byte) bool { return (character|0x20)-'a' < 26 }

func isHexDigit(character byte) bool { return isDigit(character) || (character|0x20)-'a' < 6 }
