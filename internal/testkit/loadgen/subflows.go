package loadgen

import "slices"

// drawSubflow returns, with the probability fraction, one of roots without one step, as after a cache hit or a skipped
// check. Otherwise it returns nil. Two subflows can be equal.
func (b *finchlineBuilder) drawSubflow(roots []*call, fraction float64) *call {
	// Without subflows, no random number is drawn, so the other flows are those of a catalog that never has any.
	if fraction == 0 || len(roots) == 0 || b.random.Float64() >= fraction {
		return nil
	}
	return b.removeStep(roots[b.random.IntN(len(roots))])
}

// removeStep returns a copy of original that lacks one local operation or one call, or nil if it has neither.
func (b *finchlineBuilder) removeStep(original *call) *call {
	stepCount := len(original.local) + len(original.outgoing)
	if stepCount == 0 {
		return nil
	}
	reduced, index := *original, b.random.IntN(stepCount)
	if index < len(original.local) {
		reduced.local = slices.Delete(slices.Clone(original.local), index, index+1)
		return &reduced
	}
	index -= len(original.local)
	reduced.outgoing = slices.Clone(original.outgoing)
	reduced.outgoing[index] = b.removeStep(original.outgoing[index])
	reduced.outgoing = slices.DeleteFunc(reduced.outgoing, func(callee *call) bool { return callee == nil })
	return &reduced
}
