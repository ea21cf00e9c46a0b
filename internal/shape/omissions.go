package shape

import "slices"

// The stored shape of a large known flow lacks features of that flow. It has omission features instead, which tell
// whether its whole shape can matter for a new flow.

func hashOmittedService(service string) uint64 { return hashPair("omitted service", service) }

func hashTruncatedRoot(flow *Shape) uint64 {
	root := flow.GetRoot()
	return hashPair("truncated root", root.Service) + root.hashOperation()
}

// appendOmissionFeatures appends nothing unless flow is truncated.
func appendOmissionFeatures(features []uint64, flow *Shape) []uint64 {
	if !flow.IsTruncated() {
		return features
	}
	for service := range flow.getOmittedServices() {
		features = append(features, hashOmittedService(service))
	}
	return append(features, hashTruncatedRoot(flow))
}

// OmissionFilter is a set of omission features.
type OmissionFilter map[uint64]bool

// MatchesShape reports whether stored is truncated and has a feature of f.
func (f OmissionFilter) MatchesShape(stored *Shape) bool {
	return slices.ContainsFunc(appendOmissionFeatures(nil, stored), func(feature uint64) bool { return f[feature] })
}

// visitRelevantOmissions passes the omission features of the known flows that may have an unmarked feature of flow.
func (a *NoveltyAnalysis) visitRelevantOmissions(flow *Shape, visit func(feature uint64)) {
	visit(hashTruncatedRoot(flow))
	features := a.finder.findFeatures(flow)
	for index := range flow.Nodes {
		if !a.isKnown[features.labels[index]] || !a.isKnown[features.calls[index]] {
			visit(hashOmittedService(anyService))
			visit(hashOmittedService(flow.getLabel(index).Service))
		}
	}
}

// NewOmissionFilter selects the known flows whose whole shapes can change a cause, once the features of their stored
// shapes are marked. The filter is empty unless there is such a flow.
func (a *NoveltyAnalysis) NewOmissionFilter() OmissionFilter {
	filter := OmissionFilter{}
	for _, flow := range a.flows {
		a.visitRelevantOmissions(flow, func(feature uint64) {
			if a.isKnown[feature] {
				filter[feature] = true
			}
		})
	}
	return filter
}

// OmitCauses gives no cause to the new flows for which a known flow that matches filter can matter.
func (a *NoveltyAnalysis) OmitCauses(filter OmissionFilter) {
	for index, flow := range a.flows {
		a.visitRelevantOmissions(flow, func(feature uint64) {
			if filter[feature] {
				a.compared[index] = nil
			}
		})
	}
}
