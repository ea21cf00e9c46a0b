package shape

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// A span has three features: its operation (service and name), its operation together with its
// parent's, and its whole label.
const featuresPerSpan = 3

// DistanceMeter measures the distance of shapes from one target: the size of the symmetric difference
// of their multisets of span features. A changed tag costs 2, and an added or removed leaf 3.
type DistanceMeter struct {
	services      []serviceNames
	names         map[string]bool
	featureCounts map[uint64]int
	featureCount  int

	features, consumed []uint64
}

// NewDistanceMeter returns a meter that does not refer to the slices of target.
func NewDistanceMeter(target *Shape) *DistanceMeter {
	m := &DistanceMeter{services: listServiceNames(target), names: map[string]bool{}, featureCounts: map[uint64]int{}}
	for _, label := range target.Labels {
		m.names[label.Name] = true
	}
	for _, feature := range target.appendFeatures(nil) {
		m.featureCounts[feature]++
		m.featureCount++
	}
	return m
}

// MeasureDistance returns the distance of candidate. isRelated is false, and the distance is not
// computed, if candidate has no operation in common with the target.
func (m *DistanceMeter) MeasureDistance(candidate *Shape) (distance int, isRelated bool) {
	if !slices.ContainsFunc(candidate.Labels, func(label Label) bool { return m.names[label.Name] }) {
		return 0, false
	}
	m.features, m.consumed = candidate.appendFeatures(m.features[:0]), m.consumed[:0]
	for _, feature := range m.features {
		if m.featureCounts[feature] > 0 {
			m.featureCounts[feature]--
			m.consumed = append(m.consumed, feature)
		}
	}
	for _, feature := range m.consumed {
		m.featureCounts[feature]++
	}
	return m.featureCount + len(m.features) - 2*len(m.consumed), len(m.consumed) > 0
}

func (s *Shape) appendFeatures(features []uint64) []uint64 {
	start := len(features)
	for _, node := range s.Nodes {
		label := &s.Labels[node.Label]
		operation, parentOperation := label.hashOperation(), uint64(node.Parent)
		if node.Parent >= 0 {
			parentOperation = features[start+featuresPerSpan*node.Parent]
		}
		features = append(features,
			operation, operation+model.MixBits(parentOperation), model.MixBits(operation)+label.hashTags())
	}
	return features
}
