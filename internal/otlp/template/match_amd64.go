package template

import "golang.org/x/sys/cpu"

var hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 //nolint:unused // assembly uses it

// matchSpan continues in matchSpanPortably unless hasAVX2. A Go function that chose would be too large to inline.
//
//go:noescape
func matchSpan(m *Matcher, span, literals []byte, packed *[MaxPackedSize + Padding]byte, match *Match) bool

// Prefetch starts to load the first two cache lines at later, and the program of sooner.
//
//go:noescape
func Prefetch(sooner, later *Matcher)
