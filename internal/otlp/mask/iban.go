package mask

import "strings"

// ibanCountries has, at the index of each length, the countries whose IBANs have it.
var ibanCountries = [...]string{
	15: "NO", 16: "BE", 18: "DK FI FO GL NL", 19: "MK SI", 20: "AT BA EE KZ LT LU XK", 21: "CH HR LI LV",
	22: "BG BH CR DE GB GE IE ME RS VA", 23: "AE GI IL IQ", 24: "AD CZ ES MD PK RO SA SE SK TN VG", 25: "PT",
	26: "IS TR", 27: "FR GR IT MC MR SM", 28: "AL AZ BY CY DO GT HU LB PL", 29: "BR EG PS QA UA", 30: "JO KW MU",
	31: "MT SC", 32: "LC", 33: "RU",
}

// isInsideIBAN reports whether text[start:end] is in a valid account number of ISO 13616. A whole card number directly
// after two letters is not.
func isInsideIBAN(text []byte, start, end int) bool {
	for first := start - 2; first >= max(0, start-len(ibanCountries)); first-- {
		if matchesLayout(text[first:], "AA00") && !isLetter(getSymbol(text, first-1)) &&
			(first < start-2 || !isCardNumber(text[start:end])) && first+measureIBAN(text[first:]) >= end {
			return true
		}
	}
	return false
}

// measureIBAN returns the size of the IBAN, ungrouped or in groups of four, with which text starts, or 0.
func measureIBAN(text []byte) (size int) {
	isSpace := func(index int) bool { return separatorKinds[getSymbol(text, index)&^escapedFlag] == spaceSeparator }
	remainder, size, isGrouped := 0, 4, isSpace(4)
	for length := 5; length < len(ibanCountries); length++ {
		if isGrouped && length%4 == 1 {
			if !isSpace(size) {
				return 0
			}
			size++
		}
		if !isAlphanumeric(getSymbol(text, size)) {
			return 0
		}
		remainder, size = extendRemainder(remainder, text[size:size+1]), size+1
		if strings.Contains(ibanCountries[length], string(text[:2])) && !isAlphanumeric(getSymbol(text, size)) &&
			extendRemainder(remainder, text[:4]) == 1 {
			return size
		}
	}
	return 0
}

// extendRemainder appends characters to a number modulo 97. The letters count as 10 to 35.
func extendRemainder(remainder int, characters []byte) int {
	for _, character := range characters {
		if isDigit(character) {
			remainder = (remainder*10 + int(character-'0')) % 97
		} else {
			remainder = (remainder*100 + 10 + int(character|0x20-'a')) % 97
		}
	}
	return remainder
}

func isAlphanumeric(character byte) bool { return isDigit(character) || isLetter(character) }
