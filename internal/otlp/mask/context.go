package mask

import (
	"bytes"
	"slices"
)

const (
	// A hexadecimal word is an ID from minIDLength on. From minLongIDLength on, which is 96 bits, it may be part of a
	// longer word.
	minIDLength     = 8
	minLongIDLength = 24
	uuidLayout      = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"
)

// isOtherNumber reports whether the symbols around the digits of text[start:end] show that they are no card number.
func isOtherNumber(text []byte, start, end int) bool {
	if isFirstTrack(text, start, end) || isSecondTrack(text, start, end) {
		return false
	}
	lastGroupStart := end
	for lastGroupStart > start && isDigit(text[lastGroupStart-1]) {
		lastGroupStart--
	}
	return followsDecimalPoint(text, start) || isInsideHexID(text, start, skipDigits(text, start)) ||
		isInsideHexID(text, lastGroupStart, end) || isInsideUUID(text, start) || isInsideIBAN(text, start, end) ||
		isInsideList(text, start, end)
}

// isInsideList reports whether commas or line breaks join the groups of text[start:end] with further numbers that are
// too long for an index or an expiry, or if they begin a list such as SQL's "(1, 2)".
func isInsideList(text []byte, start, end int) bool {
	gapStart := skipDigits(text[:end], start)
	gap := text[gapStart:findDigit(text[:end], gapStart)]
	isListSeparator := func(symbol byte) bool { return symbol&^escapedFlag == ',' || symbol&^escapedFlag == '\n' }
	if !slices.ContainsFunc(gap, isListSeparator) {
		return false
	}
	before, hasGapBefore := bytes.CutSuffix(text[:start], gap)
	after, hasGapAfter := bytes.CutPrefix(text[end:], gap)
	return hasGapBefore && matchesLayout(before[max(0, len(before)-3):], "000") ||
		hasGapAfter && matchesLayout(after, "0000") || len(gap) > 1 && getSymbol(text, start-1)&^escapedFlag == '('
}

// isUnixTime recognizes a time in nanoseconds, whose first two digits would otherwise pass for a length.
func isUnixTime(digits []byte) bool { return len(digits) == 19 && digits[0] == '1' }

// followsDecimalPoint is false after an address or a version, such as "10.0.0.1." or "v1.".
func followsDecimalPoint(text []byte, start int) bool {
	if start < 2 || text[start-1] != '.' || !isDigit(text[start-2]) {
		return false
	}
	integerStart := start - 2
	for integerStart > 0 && isDigit(text[integerStart-1]) {
		integerStart--
	}
	previous, beforePrevious := getSymbol(text, integerStart-1), getSymbol(text, integerStart-2)
	isAddress := previous == '.' && isDigit(beforePrevious)
	isVersion := previous|0x20 == 'v' && !isLetter(beforePrevious)
	return !isAddress && !isVersion
}

func isInsideUUID(text []byte, index int) bool {
	for start := max(0, index-len(uuidLayout)+1); start <= index && start+len(uuidLayout) <= len(text); start++ {
		if text[start+8] == '-' && matchesLayout(text[start:], uuidLayout) {
			return true
		}
	}
	return false
}

// isInsideHexID reports whether hexadecimal letters extend the group text[start:end] to an ID.
func isInsideHexID(text []byte, start, end int) bool {
	first, last := start, end
	for start-first < minLongIDLength && isHexDigit(getSymbol(text, first-1)) {
		first--
	}
	for last-end < minLongIDLength && isHexDigit(getSymbol(text, last)) {
		last++
	}
	startsWord := !isLetter(getSymbol(text, first-1)) || bytes.HasSuffix(text[:first], []byte("0x"))
	isWord := startsWord && !isLetter(getSymbol(text, last))
	return skipDigits(text[:last], first) < last &&
		(last-first >= minLongIDLength || isWord && last-first >= minIDLength)
}

// getSymbol returns 0 outside text.
func getSymbol(text []byte, index int) byte {
	if index < 0 || index >= len(text) {
		return 0
	}
	return text[index]
}

// matchesLayout compares the start of text with layout, in which 0 stands for a digit, x for a hexadecimal digit and A
// for a capital letter.
func matchesLayout(text []byte, layout string) bool {
	if len(text) < len(layout) {
		return false
	}
	for index := range len(layout) {
		isMatch := text[index] == layout[index]
		switch layout[index] {
		case '0':
			isMatch = isDigit(text[index])
		case 'x':
			isMatch = isHexDigit(text[index])
		case 'A':
			isMatch = text[index]-'A' < 26
		}
		if !isMatch {
			return false
		}
	}
	return true
}

func isLetter(character byte) bool { return (character|0x20)-'a' < 26 }

func isHexDigit(character byte) bool { return isDigit(character) || (character|0x20)-'a' < 6 }
