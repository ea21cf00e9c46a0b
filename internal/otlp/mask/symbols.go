package mask

import (
	"bytes"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// The search works on symbols: one byte for each character, however it is encoded. A digit of any script becomes an
// ASCII digit, and any other character beyond ASCII becomes one with the same role.

const (
	// escapedFlag is in the symbol of an escaped character that cannot be part of a word or an ID.
	escapedFlag = 0x80
	// literalMarker is the symbol of an ambiguous escape that is taken literally, and of a plain percent sign.
	literalMarker = '%'
)

// maskSymbols returns a copy of text with the asterisks that search has put into a copy of its symbols, or nil if that
// is nil. isLiteral selects the reading of ambiguous escapes.
func maskSymbols(text []byte, isLiteral bool, search func(symbols []byte, isLiteral bool) []byte) []byte {
	if !needsDecoding(text) {
		return search(text, isLiteral)
	}
	symbols := make([]byte, 0, len(text))
	for reader := (symbolReader{rest: text, isLiteral: isLiteral}); len(reader.rest) > 0; {
		symbols = append(symbols, reader.readSymbol())
	}
	maskedSymbols := search(symbols, isLiteral)
	if maskedSymbols == nil {
		return nil
	}
	masked, reader := make([]byte, 0, len(text)), symbolReader{rest: text, isLiteral: isLiteral}
	for _, symbol := range maskedSymbols {
		if source := reader.rest; reader.readSymbol() == symbol {
			masked = append(masked, source[:len(source)-len(reader.rest)]...)
		} else {
			masked = append(masked, symbol)
		}
	}
	return masked
}

func needsDecoding(text []byte) bool {
	for _, character := range text {
		if character >= utf8.RuneSelf || byteClasses[character] == escapeByte {
			return true
		}
	}
	return false
}

type symbolReader struct {
	rest      []byte
	isLiteral bool
	previous  byte
}

// readSymbol consumes at least one byte.
func (r *symbolReader) readSymbol() byte {
	symbol, size := r.rest[0], 1
	if symbol >= utf8.RuneSelf || byteClasses[symbol] == escapeByte {
		symbol, size = decodeSymbol(r.rest)
		if r.isLiteral {
			// The escapes between the groups of one number keep their meaning.
			prefixSize := measureAmbiguousEscape(r.rest)
			isBetweenGroups := isDigit(r.previous) && separatorKinds[symbol&^escapedFlag] != 0
			if prefixSize > 0 && (!isBetweenGroups || r.rest[prefixSize-1] == 'B') {
				symbol, size = literalMarker, prefixSize
			}
		}
	}
	r.rest, r.previous = r.rest[size:], symbol
	return symbol
}

func decodeSymbol(text []byte) (symbol byte, size int) {
	character, size := decodeCharacter(text)
	symbol = convertToSymbol(character)
	isInWord := isDigit(symbol) || isLetter(symbol) || symbol == '.' || symbol == '-' || symbol == '^'
	if size > 1 && text[0] < utf8.RuneSelf && !isInWord {
		symbol |= escapedFlag
	}
	return symbol, size
}

// decodeCharacter joins the bytes of UTF-8 and the surrogates of UTF-16, escaped or not. Other bytes are Latin-1.
func decodeCharacter(text []byte) (character rune, size int) {
	character, size = decodeUnit(text)
	if utf16.IsSurrogate(character) && size < len(text) {
		low, lowSize := decodeUnit(text[size:])
		if joined := utf16.DecodeRune(character, low); joined != utf8.RuneError {
			return joined, size + lowSize
		}
	}
	if character < 0xc2 || character > 0xf4 {
		return character, size
	}
	encoded, end := append(make([]byte, 0, utf8.UTFMax), byte(character)), size
	for !utf8.FullRune(encoded) && end < len(text) {
		unit, unitSize := decodeUnit(text[end:])
		encoded, end = append(encoded, byte(min(unit, 0xff))), end+unitSize
	}
	if joined, joinedSize := utf8.DecodeRune(encoded); joinedSize > 1 {
		return joined, end
	}
	return character, size
}

func convertToSymbol(character rune) byte {
	switch {
	case character < utf8.RuneSelf:
		return byte(character)
	case unicode.IsDigit(character):
		// Unicode has only whole series of the digits from 0 to 9.
		zero := character
		for unicode.IsDigit(zero - 1) {
			zero--
		}
		return '0' + byte((character-zero)%10)
	case character == '\uff0e' || character == '\u066b':
		return '.'
	// The minus sign and the Japanese prolongation marks serve as dashes.
	case character == '\u2212' || character == '\u30fc' || character == '\uff70':
		return ' '
	case unicode.IsLetter(character) && !unicode.Is(unicode.Other_Default_Ignorable_Code_Point, character):
		return '?'
	case unicode.IsSpace(character) ||
		unicode.In(character, unicode.Pd, unicode.Cf, unicode.Mark, unicode.Other_Default_Ignorable_Code_Point):
		return ' '
	case unicode.IsPunct(character):
		return ','
	}
	return '?'
}

// literalPrefixes lists what precedes a number that begins inside an ambiguous escape: the wildcard of SQL's LIKE, the
// start of a magnetic stripe's first track, a null byte and the separator of a Windows path. Of several backslashes,
// the last begins such a prefix.
var literalPrefixes = [...]string{"%25B", "%B", "%u", "%", `\0`, `\x`, `\u`, `\`}

// measureAmbiguousEscape returns the size of the literalPrefixes element with which text starts if four digits follow
// that, and otherwise 0.
func measureAmbiguousEscape(text []byte) int {
	start := 0
	for start+1 < maxBackslashCount && matchesLayout(text[start:], `\\`) {
		start++
	}
	for _, prefix := range literalPrefixes {
		if rest, isFound := bytes.CutPrefix(text[start:], []byte(prefix)); isFound && matchesLayout(rest, "0000") {
			return start + len(prefix)
		}
	}
	return 0
}

func hasAmbiguousEscape(text []byte) bool {
	for index, character := range text {
		if byteClasses[character] == escapeByte && measureAmbiguousEscape(text[index:]) > 0 {
			return true
		}
	}
	return false
}
