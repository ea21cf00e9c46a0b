package shape

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// maxMeasuredLimit is the highest max_sibling_count whose effect a CardinalityAnalysis measures.
const maxMeasuredLimit = 3

// Repetition measures how the numbers of equal siblings multiply flows.
type Repetition struct {
	// ExcessFlowCounts has the decrease in distinct flows under each max_sibling_count, from 1.
	ExcessFlowCounts [maxMeasuredLimit]int
	// SuggestedLimit is the highest of those values that leaves at most a tenth more flows than 1 does. It is zero if
	// that value would merge no flows.
	SuggestedLimit int
	// Operations is in descending order of FlowCount.
	Operations []*RepeatedOperation
}

// RepeatedOperation is the top of subtrees that have equal siblings.
type RepeatedOperation struct {
	Service, Name string
	// FlowCount counts the flows in which it repeats, and MaxCount is its highest number of equal siblings.
	FlowCount, MaxCount int

	// lastFlow is the ordinal of the last flow in FlowCount.
	lastFlow int
}

// addRepetition hashes the current flow under each limit.
func (a *CardinalityAnalysis) addRepetition(flow *Shape, unlimitedHash uint64) {
	hash := unlimitedHash
	for index := range a.limitedFlows {
		// A limit that changes nothing leaves the hashes under the higher ones unchanged too.
		if index == 0 || hash != unlimitedHash {
			hash = a.hasher.hashForest(flow, a.labelHashes, index+1) + flow.hashBand()
		}
		a.limitedFlows[index] = append(a.limitedFlows[index], hash)
		a.byteCount += hashSize
		if index == 0 && hash != unlimitedHash {
			a.addRepeatedOperations(flow)
		}
	}
}

// addRepeatedOperations reads the counts of the last a.hasher.hashForest.
func (a *CardinalityAnalysis) addRepeatedOperations(flow *Shape) {
	for index, node := range flow.Nodes {
		count, label := a.hasher.equalCounts[siblingKey{node.Parent, a.hasher.hashes[index]}], flow.getLabel(index)
		if count < 2 {
			continue
		}
		operation := a.repeated[label.hashOperation()]
		if operation == nil {
			operation = &RepeatedOperation{Service: strings.Clone(label.Service), Name: strings.Clone(label.Name)}
			a.repeated[label.hashOperation()] = operation
			a.byteCount += 2*entrySize + len(label.Service) + len(label.Name)
		}
		operation.MaxCount = max(operation.MaxCount, count)
		if operation.lastFlow != a.flowCount {
			operation.FlowCount, operation.lastFlow = operation.FlowCount+1, a.flowCount
		}
	}
}

// MeasureRepetition ends the analysis of repetition.
func (a *CardinalityAnalysis) MeasureRepetition() (result Repetition) {
	for index, hashes := range a.limitedFlows {
		slices.Sort(hashes)
		remainingCount := len(slices.Compact(hashes))
		result.ExcessFlowCounts[index] = len(a.flows) - remainingCount
		if fewestCount := len(a.flows) - result.ExcessFlowCounts[0]; remainingCount <= fewestCount+fewestCount/10 {
			result.SuggestedLimit = index + 1
		}
	}
	if result.ExcessFlowCounts[result.SuggestedLimit-1] == 0 {
		result.SuggestedLimit = 0
	}
	result.Operations = slices.SortedFunc(maps.Values(a.repeated), func(left, right *RepeatedOperation) int {
		return cmp.Or(right.FlowCount-left.FlowCount, cmp.Compare(left.Service, right.Service),
			cmp.Compare(left.Name, right.Name))
	})
	return result
}
