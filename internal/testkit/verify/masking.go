package verify

import "bytes"

// equalsApartFromMasking reports whether stored is expected, except that asterisks may replace a number that passes for
// a card number. The random IDs in generated attributes sometimes contain one, which an agent then masks.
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
		if !mayBeCardNumber(expected[start:index]) {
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
