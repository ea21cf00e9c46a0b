//go:build !amd64

package template

func matchChunks(m *Matcher, span []byte, shifts *[maxSlots + 1]int32, digits *[maxDigitsSize + Padding]byte) bool {
	return matchChunksPortably(m, span, shifts, digits)
}
