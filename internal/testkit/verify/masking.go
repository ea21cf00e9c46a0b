package verify

import (
	"bytes"
	"regexp"
)

// cardPattern has the length and the issuers' prefixes of a card number.
var cardPattern = regexp.MustCompile(`^(2[2-7]|3[013-9]|4\d|5[0-8]|6\d|8[126]|9[78])\d{11,17}$`)

// trackSuffixPattern matches what follows the card number in a magnetic stripe's second track: the separator, the
// expiry date, the service code, further digits and a padding letter.
var trackSuffixPattern = regexp.MustCompile(`^d\d{7,}[a-f]?($|[^0-9a-f])`)

// equalsApartFromMasking reports whether stored is expected, except that asterisks may replace a number that passes for
// a card number. A generated ID or pod name that happens to have no letter can be one, which an agent then masks.
func equalsApartFromMasking(stored, expected []byte) bool {
	if len(stored) != len(expected) || bytes.Equal(stored, expected) {
		return len(stored) == len(expected)
	}
	for index := 0; index < len(stored); index++ {
		if stored[index] == expected[index] {
			continue
		}
		start := index
		for index < len(stored) && isMaskedByte(stored, expected, index) {
			index++
		}
		digits := bytes.ReplaceAll(expected[start:index], []byte("-"), nil)
		if !mayBeCardNumber(digits) || isPartOfOtherNumber(expected[:start], expected[index:]) {
			return false
		}
		index--
	}
	return true
}

// isMaskedByte reports whether an asterisk has replaced the byte at index, or it is a dash between two asterisks.
func isMaskedByte(stored, expected []byte, index int) bool {
	if expected[index] == '-' {
		return index > 0 && bytes.HasPrefix(stored[index-1:], []byte("*-*"))
	}
	return stored[index] == '*' && expected[index] != '*'
}

// mayBeCardNumber reports whether text matches cardPattern and passes the Luhn check.
func mayBeCardNumber(text []byte) bool {
	sum := 0
	for index, character := range text {
		value := int(character - '0')
		if (len(text)-index)%2 == 0 {
			value *= 2
		}
		sum += value/10 + value%10
	}
	return cardPattern.Match(text) && sum%10 == 0
}

// isPartOfOtherNumber reports whether the text around a number makes it part of a longer one or of a hexadecimal ID,
// which must stay unchanged unless it has the form of a track.
func isPartOfOtherNumber(before, after []byte) bool {
	const hexDigits = "0123456789abcdef"
	isExtendedBefore := len(bytes.TrimRight(before, hexDigits)) < len(before) && !bytes.HasSuffix(before, []byte("cc"))
	isExtendedAfter := len(bytes.TrimLeft(after, hexDigits)) < len(after) && !trackSuffixPattern.Match(after)
	return isExtendedBefore || isExtendedAfter
}
