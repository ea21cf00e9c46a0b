package loadgen

// maxLoopLength is the number of variants of each call tree in the loops profile.
const maxLoopLength = 5

// buildLoopsCatalog is buildFinchlineCatalog for small flows that come in groups of maxLoopLength. The root of a
// group's nth flow calls one service n times, and its kth call makes k equal queries.
func buildLoopsCatalog(flowCount, serviceCount int, key randomKey) *catalog {
	const maxBaseSpans = 8
	builder, result := newFinchlineBuilder(flowCount, serviceCount, key)
	var root, callee *call
	var query operationSpec
	for flowIndex := 1; flowIndex < flowCount; flowIndex++ {
		if (flowIndex-1)%maxLoopLength == 0 {
			root = builder.buildCallTree(flowIndex, minFlowSpans+builder.random.IntN(maxBaseSpans-minFlowSpans+1))
			callee, query = builder.buildCall(), builder.buildLocalOperation()
		}
		callee.local = append(callee.local, query)
		root.outgoing = append(root.outgoing, new(*callee))
		result.addFlow(root)
	}
	result.computeShares()
	return result
}
