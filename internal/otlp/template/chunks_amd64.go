package template

import "golang.org/x/sys/cpu"

//go:noescape
func matchChunksAVX2(m *Matcher, span *byte, shifts *[maxSlots + 1]int32, digits *[maxDigitsSize + Padding]byte) bool

func matchChunks(m *Matcher, span []byte, shifts *[maxSlots + 1]int32, digits *[maxDigitsSize + Padding]byte) bool {
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 {
		return matchChunksAVX2(m, &span[0], shifts, digits)
	}
	return matchChunksPortably(m, span, shifts, digits)
}
