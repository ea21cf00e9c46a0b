package verify

import (
	"bytes"
	"regexp"
)

// cardPattern has the prefixes and lengths of the large card networks.
var cardPattern = regexp.MustCompile(
	`^(4\d{12}(\d{3}){0,2}|(5[0-8]\d|2[3-6]\d|22[3-9]|27[01])\d{13}|3[47]\d{13}|3[0689]\d{12,17}|(35|6\d)\d{14,17})$`)

// groupingPattern matches a number without groups, or in groups of four.
var groupingPattern = regexp.MustCompile(`^(\d+|(\d{4}[ -])+\d{1,4})$`)

// equalsApartFromMasking reports whether stored is expected, except that asterisks may replace a card number that is a
// word of its own. It accepts less than an agent masks, and only a capture can have such a number.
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
		number := expected[start:index]
		digits := bytes.Join(bytes.FieldsFunc(number, isGroupSeparator), nil)
		if !groupingPattern.Match(number) || !mayBeCardNumber(digits) ||
			isPartOfOtherNumber(expected[:start], expected[index:]) {
			return false
		}
		index--
	}
	return true
}

func isGroupSeparator(character rune) bool { return character == '-' || character == ' ' }

// isMaskedByte reports whether an asterisk has replaced the byte at index, or it is a separator between two asterisks.
func isMaskedByte(stored, expected []byte, index int) bool {
	if isGroupSeparator(rune(expected[index])) {
		return index > 0 && bytes.HasPrefix(stored[index-1:], []byte{'*', expected[index], '*'})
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

// isPartOfOtherNumber reports whether the text around a number makes it part of a longer one, of a hexadecimal ID or of
// a fraction.
func isPartOfOtherNumber(before, after []byte) bool {
	const hexDigits = "0123456789abcdefABCDEF"
	return len(bytes.TrimRight(before, hexDigits+".")) < len(before) || len(bytes.TrimLeft(after, hexDigits)) < len(after)
}
