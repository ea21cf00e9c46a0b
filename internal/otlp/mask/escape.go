package mask

import (
	"strconv"
	"strings"
	"unicode"
)

// maxBackslashCount permits an escape in a string literal that has been quoted twice more.
const maxBackslashCount = 4

// numericEscape is what follows a percent sign or a backslash: prefix, and then digitCount digits of base.
type numericEscape struct {
	prefix           string
	digitCount, base int
}

var (
	percentEscapes   = []numericEscape{{"25", 2, 16}, {"", 2, 16}, {"u", 4, 16}}
	backslashEscapes = []numericEscape{{"x", 2, 16}, {"u", 4, 16}, {"U", 8, 16}, {"", 3, 8}}
)

// decodeUnit returns the value and the size of the escape of a URL or a string literal with which text starts, or else
// its first byte.
func decodeUnit(text []byte) (unit rune, size int) {
	var escapes []numericEscape
	switch size = 1; text[0] {
	case '%':
		escapes = percentEscapes
	case '\\':
		for size < min(len(text), maxBackslashCount) && text[size] == '\\' {
			size++
		}
		escapes = backslashEscapes
	}
	for _, escape := range escapes {
		start := size + len(escape.prefix)
		end := start + escape.digitCount
		if end <= len(text) && string(text[size:start]) == escape.prefix &&
			matchesLayout(text[start:], "xxxxxxxx"[:escape.digitCount]) {
			if value, err := strconv.ParseUint(string(text[start:end]), escape.base, 32); err == nil {
				return rune(min(value, unicode.MaxRune)), end
			}
		}
	}
	if text[0] == '\\' && size < len(text) {
		if index := strings.IndexByte("abfnrtv/0", text[size]); index >= 0 {
			return rune("\a\b\f\n\r\t\v/\x00"[index]), size + 1
		}
	}
	return rune(text[0]), 1
}

// measureEscapeBound returns at least the size of an escape at the start of text that no other one begins inside.
func measureEscapeBound(text []byte) int {
	switch {
	case len(text) < 2:
		return len(text)
	case text[1] == 'U':
		return len(`\U0001d7ce`)
	case text[1] == 'u' || matchesLayout(text, "%25"):
		return len(`\u0020`)
	case text[0] == '%':
		return len("%20")
	}
	return len(`\x20`)
}
