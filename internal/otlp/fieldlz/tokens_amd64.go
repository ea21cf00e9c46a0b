package fieldlz

import "golang.org/x/sys/cpu"

// encodeTokensAVX2 has the same output as encodeTokensPortably.
//
//go:noescape
func encodeTokensAVX2(e *Encoder, end int)

func encodeTokens(e *Encoder, end int) {
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 {
		encodeTokensAVX2(e, end)
	} else {
		encodeTokensPortably(e, end)
	}
}
