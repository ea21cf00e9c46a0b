package mask

import "bytes"

// separatorKind is a set of the kinds of separator in a number.
type separatorKind uint8

const (
	// spaceSeparator stands for spaces, dashes and their substitutes in URLs and names.
	spaceSeparator separatorKind = 1 << iota
	// listSeparator and dotSeparator more often separate other numbers, so they permit only the usual groupings.
	listSeparator
	dotSeparator
)

var separatorKinds = [escapedFlag]separatorKind{
	' ': spaceSeparator, '\t': spaceSeparator, '-': spaceSeparator, '+': spaceSeparator, '_': spaceSeparator,
	',': listSeparator, '/': listSeparator, '\n': listSeparator, '\r': listSeparator, '\v': listSeparator,
	'\f': listSeparator,
}

// maxSeparatorSize permits a dash between spaces and direction marks.
const maxSeparatorSize = 5

// findNextGroup returns the start of the group that a separator joins to the group that ends at end, or -1.
func findNextGroup(symbols []byte, end int) (start int, kinds separatorKind) {
	if end+1 < len(symbols) && symbols[end] == '.' && isDigit(symbols[end+1]) {
		return end + 1, dotSeparator
	}
	for index := end; index < min(end+maxSeparatorSize, len(symbols)-1); index++ {
		kind := separatorKinds[symbols[index]&^escapedFlag]
		if kind == 0 {
			break
		}
		if kinds |= kind; isDigit(symbols[index+1]) {
			return index + 1, kinds
		}
	}
	return -1, 0
}

// visitCardNumbers calls visit with the end of each card number that consists of whole groups from start on.
func visitCardNumbers(symbols []byte, start int, isSequenceStart bool, visit func(end int)) {
	var digitBuffer, sizeBuffer [maxDigitCount]byte
	digits, sizes, kinds := digitBuffer[:0], sizeBuffer[:0], separatorKind(0)
	for start >= 0 {
		end := skipDigits(symbols, start)
		if len(digits)+end-start > maxDigitCount || len(digits) == 0 && end-start < 4 && !isSequenceStart {
			return
		}
		digits, sizes = append(digits, symbols[start:end]...), append(sizes, byte(end-start))
		next, nextKinds := findNextGroup(symbols, end)
		if len(digits) >= minDigitCount && isCardGrouping(sizes, kinds, isSequenceStart && next < 0) &&
			isCardNumber(digits) {
			visit(end)
		}
		start, kinds = next, kinds|nextKinds
	}
}

// isCardGrouping reports whether card numbers are written in groups of those sizes.
func isCardGrouping(sizes []byte, kinds separatorKind, isWholeSequence bool) bool {
	lastIndex := len(sizes) - 1
	isUniform := bytes.Count(sizes[:lastIndex], sizes[:1]) == lastIndex && sizes[lastIndex] <= sizes[0]
	switch {
	case lastIndex == 0:
		return true
	case kinds&dotSeparator != 0 && kinds != dotSeparator:
		return false // It is a list of decimal numbers.
	case isUniform && sizes[0] == 4:
		return true
	case isUniform && sizes[0] <= 2:
		// A long list of small numbers has hundreds of parts, and every tenth passes the Luhn check.
		return kinds == spaceSeparator && isWholeSequence
	}
	var layout [5]byte
	copy(layout[:], sizes)
	switch layout {
	case [5]byte{4, 6, 4}, [5]byte{4, 6, 5}:
		return true
	case [5]byte{4, 3, 3, 3}, [5]byte{4, 4, 5}, [5]byte{4, 4, 4, 7}, [5]byte{6, 6, 4}, [5]byte{6, 10}, [5]byte{6, 13},
		[5]byte{8, 8}:
		return kinds == spaceSeparator
	}
	return false
}
