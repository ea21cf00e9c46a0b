package verify

import "bytes"

// equalsApartFromMasking reports whether stored is expected, except that asterisks may replace a number that passes for
// a card number. A generated ID that happens to have no letter can be one, which an agent then masks.
func equalsApartFromMasking(stored, expected []byte) bool {
	if len(stored) != len(expected) || bytes.Equal(stored, expected) {
		return len(stored) == len(expected)
	}
	for index := 0; index < len(stored); index++ {
		if stored[index] == expected[index] {
			continue
		}
		start := index
		for index < len(stored) && stored[index] == '*' && expected[index] != '*' {
			index++
		}
		if !mayBeCardNumber(expected[start:index]) || touchesHexLetter(expected[:start], expected[index:]) {
			return false
		}
		index--
	}
	return true
}

// mayBeCardNumber reports whether text is 13 to 19 digits that pass the Luhn check.
func mayBeCardNumber(text []byte) bool {
	sum := 0
	for index, character := range text {
		value := int(character - '0')
		if value > 9 {
			return false
		}
		if (len(text)-index)%2 == 0 {
			value *= 2
		}
		sum += value/10 + value%10
	}
	return len(text) >= 13 && len(text) <= 19 && sum%10 == 0
}

// touchesHexLetter reports whether the text around a number makes it part of a hexadecimal ID, which must stay
// unchanged.
func touchesHexLetter(before, after []byte) bool {
	const letters = "abcdef"
	hasLetterBefore := len(bytes.TrimRight(before, letters)) < len(before) && !bytes.HasSuffix(before, []byte("cc"))
	return hasLetterBefore || len(bytes.TrimLeft(after, letters)) < len(after)
}
