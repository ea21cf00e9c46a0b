package mask

import "bytes"

// maxPassCount bounds the searches of one text. Masking a number can expose the next, as in NUMBER.NUMBER.
const maxPassCount = 8

// ReplaceCardNumbers returns a copy of text with an asterisk for each digit of each card number, or nil if text has
// none. The copy has no card number. Card numbers can overlap, so that digits beside one cannot hide it.
func ReplaceCardNumbers(text []byte) []byte {
	if !mayHaveCardNumber(text) {
		return nil
	}
	return searchText(text)
}

// searchText repeats the search until it finds nothing. A text that needs too many passes loses all of its digits.
func searchText(text []byte) (masked []byte) {
	for range maxPassCount {
		var next []byte
		if hasAmbiguousEscape(text) {
			next = maskSymbols(text, true, searchSymbols)
		}
		if next == nil {
			next = maskSymbols(text, false, searchSymbols)
		}
		if next == nil {
			return masked
		}
		text, masked = next, next
	}
	return maskSymbols(text, false, func(symbols []byte, _ bool) []byte {
		search := symbolSearch{symbols: symbols, masked: bytes.Clone(symbols)}
		search.maskDigits(0, len(symbols))
		return search.masked
	})
}

// symbolSearch finds the card numbers of one decoded text. A group is a maximal run of digits, and a sequence is a
// maximal series of groups with a separator between each two.
type symbolSearch struct {
	symbols []byte
	// masked is nil until the first match.
	masked []byte
}

// searchSymbols returns a masked copy of symbols, or nil. If isLiteral, a number must follow a literalMarker.
func searchSymbols(symbols []byte, isLiteral bool) []byte {
	s := symbolSearch{symbols: symbols}
	isSequenceStart := true
	for start := findDigit(symbols, 0); start+minDigitCount <= len(symbols); {
		end := skipDigits(symbols, start)
		next, _ := findNextGroup(symbols, end)
		switch {
		case next < 0 && end-start < minDigitCount:
		case !isLiteral:
			s.searchFromGroup(start, isSequenceStart)
			s.searchFramedNumbers(start, end)
		case start > 0 && symbols[start-1] == literalMarker:
			s.searchFromGroup(start, true)
			// The percent sign can itself be encoded.
			if end > start+2 && string(symbols[start:start+2]) == "25" {
				s.searchFromGroup(start+2, true)
			}
		}
		if start, isSequenceStart = next, next < 0; isSequenceStart {
			start = findDigit(symbols, end)
		}
	}
	return s.masked
}

// searchFromGroup masks the card numbers that begin at start and end with a group.
func (s *symbolSearch) searchFromGroup(start int, isSequenceStart bool) {
	visitCardNumbers(s.symbols, start, isSequenceStart, func(end int) {
		if !isOtherNumber(s.symbols, start, end) {
			s.maskDigits(start, end)
		}
	})
}

// searchFramedNumbers masks the card numbers that follow their own length or an escape, and begin in the group
// symbols[start:end]. They can end anywhere.
func (s *symbolSearch) searchFramedNumbers(start, end int) {
	var previous byte
	if start > 0 {
		previous = s.symbols[start-1]
	}
	if size := int(previous &^ escapedFlag); size >= minDigitCount && size < ' ' && start+size <= len(s.symbols) {
		visitCardNumbers(s.symbols[:start+size], start, true, func(numberEnd int) {
			if numberEnd == start+size {
				s.maskDigits(start, numberEnd)
			}
		})
	}
	if end-start <= minDigitCount || isUnixTime(s.symbols[start:end]) {
		return
	}
	isSpared := isOtherNumber(s.symbols, start, end)
	if previous&escapedFlag != 0 && !isSpared {
		for numberEnd := start + minDigitCount; numberEnd < min(end, start+maxDigitCount+1); numberEnd++ {
			if isCardNumber(s.symbols[start:numberEnd]) {
				s.maskDigits(start, numberEnd)
			}
		}
	}
	for numberStart := start + 2; numberStart+minDigitCount <= end; numberStart++ {
		numberEnd := numberStart + 10 + int(s.symbols[numberStart-1]-'0')
		if s.symbols[numberStart-2] == '1' && numberEnd <= end && isCardNumber(s.symbols[numberStart:numberEnd]) &&
			(!isSpared || isISO8583Field(s.symbols, numberStart, numberEnd)) {
			s.maskDigits(numberStart, numberEnd)
		}
	}
}

// maskDigits keeps the separators in symbols[start:end].
func (s *symbolSearch) maskDigits(start, end int) {
	if s.masked == nil {
		s.masked = bytes.Clone(s.symbols)
	}
	for index := start; index < end; index++ {
		if isDigit(s.symbols[index]) {
			s.masked[index] = '*'
		}
	}
}
