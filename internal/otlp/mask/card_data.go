package mask

import (
	"bytes"
	"strings"
)

// These formats put hexadecimal letters beside a card number. Each is recognized so strictly that fewer than one random
// hexadecimal ID in a billion passes for it.

// isFirstTrack recognizes B<number>^<name>^<expiry> of ISO/IEC 7813. Its start sentinel is one of literalPrefixes.
func isFirstTrack(text []byte, start, end int) bool {
	const maxNameLength = 26
	if getSymbol(text, start-1)|0x20 != 'b' || getSymbol(text, end) != '^' {
		return false
	}
	nameLength := bytes.IndexByte(text[end+1:min(len(text), end+2+maxNameLength)], '^')
	rest := text[end+2+nameLength:]
	return nameLength >= 0 && (hasExpiry(rest) || matchesLayout(rest, "^"))
}

// isSecondTrack recognizes <number>D<expiry><service code><digits>, and the padding to whole bytes.
func isSecondTrack(text []byte, start, end int) bool {
	if getSymbol(text, end)|0x20 != 'd' || isHexDigit(getSymbol(text, start-1)) {
		return false
	}
	fields, fieldsEnd := text[end+1:], skipDigits(text, end+1)
	if getSymbol(text, fieldsEnd)|0x20 == 'f' {
		fieldsEnd++
	}
	return matchesLayout(fields, "0000000") && hasExpiry(fields) && !isHexDigit(getSymbol(text, fieldsEnd)) &&
		strings.IndexByte("125679", fields[4]) >= 0 && strings.IndexByte("024", fields[5]) >= 0 && fields[6] <= '7'
}

// hasExpiry reports whether text starts with YYMM, of a year from 2010 to 2049.
func hasExpiry(text []byte) bool {
	return matchesLayout(text, "0000") && text[0] >= '1' && text[0] <= '4' &&
		string(text[2:4]) >= "01" && string(text[2:4]) <= "12"
}

// isISO8583Field takes a card number that follows its length. It recognizes the processing code and the amount as the
// next fields, and a word that has besides only the padding of an American Express number.
func isISO8583Field(text []byte, start, end int) bool {
	rest := text[end:]
	if matchesLayout(rest, "000000"+"000000000000") {
		return string(rest[6:8]) == "00"
	}
	return findIssuerLengths(text[start:end]) == 1<<15 && matchesLayout(rest, "F") &&
		!isHexDigit(getSymbol(rest, 1)) && !isHexDigit(getSymbol(text, start-3))
}
