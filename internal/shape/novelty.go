package shape

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

// NoveltyKind says why a flow differs from all known flows.
type NoveltyKind string

// The values of NoveltyKind. The first that applies to a flow explains it.
const (
	// A flow has a label that no known flow has. ErrorNovelty is a failing span at or below such a label.
	ErrorNovelty NoveltyKind = "error"
	SpanNovelty  NoveltyKind = "span"
	// CallNovelty is a known label under a parent that it has in no known flow.
	CallNovelty NoveltyKind = "call"
	// The other kinds are attributed to the root. The flow is a known one in another duration band, a known one
	// with other numbers of equal siblings, or neither.
	DurationNovelty    NoveltyKind = "duration"
	RepetitionNovelty  NoveltyKind = "repetition"
	CombinationNovelty NoveltyKind = "combination"
)

// Novelty is a cause that new flows share.
type Novelty struct {
	Kind  NoveltyKind
	Label Label
	// Parent is set for CallNovelty, and Threshold for DurationNovelty.
	Parent    Label
	Threshold time.Duration
	// Flows has the ascending indexes of the flows, in the order of AddNewFlow.
	Flows []int
}

// NoveltyAnalysis groups new flows by their causes. Add the new flows first, and then mark the features that known
// flows have too. The zero value is ready.
type NoveltyAnalysis struct {
	flows []*Shape
	// isKnown has an entry for each feature of a new flow.
	isKnown map[uint64]bool
	finder  featureFinder
	// compared has the results of CompareWhole, by the index of the flow.
	compared map[int][]Novelty
}

// AddNewFlow keeps flow, which should not be truncated, and returns the approximate bytes that the analysis needs
// for it.
func (a *NoveltyAnalysis) AddNewFlow(flow *Shape) (size int) {
	if a.isKnown == nil {
		a.isKnown, a.compared = map[uint64]bool{}, map[int][]Novelty{}
	}
	a.flows = append(a.flows, flow)
	a.finder.findFeatures(flow).visitHashes(func(feature uint64) { a.isKnown[feature] = false })
	a.visitRelevantOmissions(flow, func(feature uint64) { a.isKnown[feature] = false })
	return 4 * entrySize * len(flow.Nodes)
}

// ListFeatures returns the features of the new flows.
func (a *NoveltyAnalysis) ListFeatures() []uint64 { return slices.Collect(maps.Keys(a.isKnown)) }

// ListUnknownFeatures returns the unmarked features of the new flows, with those that FeatureSearch.AddPart can find.
func (a *NoveltyAnalysis) ListUnknownFeatures() (unknown []uint64) {
	for feature, isKnown := range a.isKnown {
		if !isKnown {
			unknown = append(unknown, feature)
		}
	}
	for _, flow := range a.flows {
		for _, label := range flow.hashLabels(nil) {
			unknown = append(unknown, hashPartRoot(label))
		}
	}
	slices.Sort(unknown)
	return slices.Compact(unknown)
}

// MarkKnown records that a known flow has feature.
func (a *NoveltyAnalysis) MarkKnown(feature uint64) { a.isKnown[feature] = true }

// ListAmbiguousFlows returns the indexes of the new flows whose shapes equal that of a known flow, by
// Hasher.HashStructure. They differ in what a shape omits.
func (a *NoveltyAnalysis) ListAmbiguousFlows() map[uint64][]int {
	ambiguous := map[uint64][]int{}
	for index, flow := range a.flows {
		features := a.finder.findFeatures(flow)
		if a.isKnown[features.banded] {
			ambiguous[features.structure] = append(ambiguous[features.structure], index)
		}
	}
	return ambiguous
}

// CompareWhole takes the causes of the ambiguous flow at index from current and known, the results of
// Builder.BuildWithIdentities for it and for the flow with the same shape. If one is truncated, the flow has no cause.
func (a *NoveltyAnalysis) CompareWhole(index int, current, known *Shape) {
	const maxCandidateCount = 8
	if current.IsTruncated() || known.IsTruncated() {
		a.compared[index] = nil
		return
	}
	var pair NoveltyAnalysis
	pair.AddNewFlow(current)
	pair.finder.findFeatures(known).visitHashes(pair.MarkKnown)
	candidates := pair.listCandidates(current)
	a.compared[index] = slices.Clone(candidates[:min(len(candidates), maxCandidateCount)])
}

// ListNovelties assigns each new flow to that of its possible causes which most flows have. It returns the causes by
// descending number of flows. It omits the flows whose causes are uncertain.
func (a *NoveltyAnalysis) ListNovelties() []*Novelty {
	candidates, flowCounts := make([][]uint64, len(a.flows)), map[uint64]int{}
	novelties := map[uint64]*Novelty{}
	for index, flow := range a.flows {
		possible, isCompared := a.compared[index]
		if !isCompared {
			possible = a.listCandidates(flow)
		}
		for _, novelty := range possible {
			if key := novelty.getKey(); !slices.Contains(candidates[index], key) {
				candidates[index], novelties[key] = append(candidates[index], key), &novelty
				flowCounts[key]++
			}
		}
	}
	for index, keys := range candidates {
		if len(keys) == 0 {
			continue
		}
		key := slices.MaxFunc(keys, func(left, right uint64) int {
			return cmp.Or(flowCounts[left]-flowCounts[right], cmp.Compare(left, right))
		})
		novelties[key].Flows = append(novelties[key].Flows, index)
	}
	maps.DeleteFunc(novelties, func(_ uint64, novelty *Novelty) bool { return len(novelty.Flows) == 0 })
	return slices.SortedFunc(maps.Values(novelties), func(left, right *Novelty) int {
		return cmp.Or(len(right.Flows)-len(left.Flows), left.Flows[0]-right.Flows[0])
	})
}

func (n *Novelty) getKey() uint64 {
	label := model.MixBits(hashPair(string(n.Kind), n.Threshold.String()) + n.Label.hashOperation() + n.Label.hashTags())
	return label + n.Parent.hashOperation()
}

// listCandidates returns the possible causes of flow, or none if they depend on a known flow that came in parts.
func (a *NoveltyAnalysis) listCandidates(flow *Shape) (candidates []Novelty) {
	features := a.finder.findFeatures(flow)
	candidates = a.listLabelCandidates(flow, features)
	if len(candidates) > 0 {
		return candidates
	}
	isPartRoot := func(index int) bool { return a.isKnown[hashPartRoot(features.labels[index])] }
	hasUncertainCall := false
	for index, node := range flow.Nodes {
		switch {
		case a.isKnown[features.calls[index]]:
		case isPartRoot(index):
			hasUncertainCall = true
		default:
			candidates = append(candidates,
				Novelty{Kind: CallNovelty, Label: *flow.getLabel(index), Parent: *flow.getLabel(node.Parent)})
		}
	}
	root := Novelty{Kind: CombinationNovelty, Label: Label{Service: flow.GetRoot().Service, Name: flow.GetRoot().Name}}
	switch {
	case len(candidates) > 0 || hasUncertainCall:
		return candidates
	case a.isKnown[features.banded]:
	case a.isKnown[features.structure]:
		root.Kind, root.Threshold = DurationNovelty, flow.DurationThreshold
	case a.isKnown[features.unrepeated]:
		root.Kind = RepetitionNovelty
	case len(flow.Nodes) > 0 && isPartRoot(0):
		return nil
	}
	return []Novelty{root}
}

// listLabelCandidates returns the deepest spans that fail at or below a new label, or else the deepest with a new
// label. A failure changes the labels of the callers too, and only its origin is the same under every caller.
func (a *NoveltyAnalysis) listLabelCandidates(flow *Shape, features *flowFeatures) []Novelty {
	isNew := func(index int) bool { return !a.isKnown[features.labels[index]] }
	isAffected := make([]bool, len(flow.Nodes))
	for index, node := range flow.Nodes {
		isAffected[index] = isNew(index) || node.Parent >= 0 && isAffected[node.Parent]
	}
	isFailure := func(index int) bool { return isAffected[index] && flow.getLabel(index).isFailing() }
	if failures := listDeepest(flow, ErrorNovelty, isFailure); len(failures) > 0 {
		return failures
	}
	return listDeepest(flow, SpanNovelty, isNew)
}

// listDeepest returns a novelty of kind for each selected node that has no selected descendant.
func listDeepest(flow *Shape, kind NoveltyKind, isSelected func(index int) bool) (deepest []Novelty) {
	hasSelectedBelow := make([]bool, len(flow.Nodes))
	for index, node := range slices.Backward(flow.Nodes) {
		if !hasSelectedBelow[index] {
			if !isSelected(index) {
				continue
			}
			deepest = append(deepest, Novelty{Kind: kind, Label: *flow.getLabel(index)})
		}
		if node.Parent >= 0 {
			hasSelectedBelow[node.Parent] = true
		}
	}
	return deepest
}

func (l *Label) isFailing() bool {
	return slices.ContainsFunc(l.Tags, func(tag otlp.Tag) bool {
		return tag.Key == "error.type" || tag.Key == otlp.StatusCodeKey && tag.Value == "ERROR"
	})
}
