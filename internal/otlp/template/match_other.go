//go:build !amd64

package template

import (
	"unsafe"

	"flowdedup/internal/platform/prefetch"
)

func matchSpan(m *Matcher, span, literals []byte, packed *[MaxPackedSize + Padding]byte, match *Match) bool {
	return matchSpanPortably(m, span, literals, packed, match)
}

// Prefetch starts to load the first two cache lines at later, and the program of sooner.
func Prefetch(sooner, later *Matcher) {
	prefetch.LoadBytes(unsafe.Slice(later, 1), 128)
	prefetch.LoadBytes(sooner.program, len(sooner.program)*wordSize)
}
