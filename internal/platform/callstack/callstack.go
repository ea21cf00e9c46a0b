// Package callstack sizes the stack of a short-lived goroutine.
package callstack

// Grow enlarges a new goroutine's stack while it is still empty. Growing it in steps inside a decoder copies and
// unwinds every frame, which is a fifth of the cost of a small peer call (journal/idle-cost.md).
func Grow() { readPadding(0) }

//go:noinline
func readPadding(index int) byte {
	var padding [6 << 10]byte
	return padding[index]
}
