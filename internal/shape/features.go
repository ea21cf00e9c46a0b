package shape

import (
	"math/bits"

	"flowdedup/internal/platform/model"
)

// A feature is the hash of a label, a call or the structure of a flow. Nodes exchange features, so a change of their
// definition needs a new peer method.

// featureFinder holds buffers. The zero value is ready.
type featureFinder struct {
	hasher   Hasher
	features flowFeatures
}

// flowFeatures holds hashes of the parts of one flow.
type flowFeatures struct {
	// labels and calls have an element for each node. A call is a label together with its parent's operation.
	labels, calls []uint64
	// structure ignores the duration band, and unrepeated also the numbers of equal siblings.
	structure, unrepeated uint64
	// banded is structure with the duration band.
	banded uint64
	// A truncated shape has omissions instead of the three hashes of its structure.
	omissions []uint64
}

// findFeatures returns a result that is valid until the next call.
func (finder *featureFinder) findFeatures(flow *Shape) *flowFeatures {
	f := &finder.features
	f.structure, f.labels, f.calls = finder.hasher.HashStructure(flow), f.labels[:0], f.calls[:0]
	f.unrepeated = model.MixBits(finder.hasher.hashForest(flow, finder.hasher.labelHashes, 1))
	f.banded = model.MixBits(f.structure+flow.hashBand()) + 1
	f.omissions = appendOmissionFeatures(f.omissions[:0], flow)
	for _, node := range flow.Nodes {
		// A known label is no new call at the top level.
		label := finder.hasher.labelHashes[node.Label]
		call := label
		if node.Parent >= 0 {
			call = model.MixBits(label) + flow.getLabel(node.Parent).hashOperation()
		}
		f.labels, f.calls = append(f.labels, label), append(f.calls, call)
	}
	return f
}

func (f *flowFeatures) visitHashes(visit func(hash uint64)) {
	structures := []uint64{f.structure, f.unrepeated, f.banded}
	if len(f.omissions) > 0 {
		structures = f.omissions
	}
	for _, hashes := range [...][]uint64{f.labels, f.calls, structures} {
		for _, hash := range hashes {
			visit(hash)
		}
	}
}

// FeatureSearch finds which of some features other flows have.
type FeatureSearch struct {
	// Found lists each such feature once.
	Found    []uint64
	isSought map[uint64]bool
	// maySeek has a bit for the low bits of each feature of isSought, which spares nearly all lookups of the others.
	maySeek []uint64
	finder  featureFinder
}

// NewFeatureSearch returns a search for features.
func NewFeatureSearch(features []uint64) *FeatureSearch {
	s := &FeatureSearch{isSought: make(map[uint64]bool, len(features))}
	s.maySeek = make([]uint64, 1<<bits.Len(uint(len(features)/4)))
	for _, feature := range features {
		word, mask := s.locateBit(feature)
		s.isSought[feature] = true
		*word |= mask
	}
	return s
}

// AddFlow adds the sought features of flow to s.Found.
func (s *FeatureSearch) AddFlow(flow *Shape) {
	s.finder.findFeatures(flow).visitHashes(s.addFeature)
}

// AddPart is AddFlow for the shape of some spans of a flow, which lacks the calls between its spans and the others.
func (s *FeatureSearch) AddPart(part *Shape) {
	features := s.finder.findFeatures(part)
	for index, node := range part.Nodes {
		s.addFeature(features.labels[index])
		s.addFeature(features.calls[index])
		if node.Parent < 0 {
			s.addFeature(hashPartRoot(features.labels[index]))
		}
	}
}

// hashPartRoot returns the feature of a label that is at the top level of a part. It is never exchanged.
func hashPartRoot(label uint64) uint64 { return model.MixBits(label) + 1 }

func (s *FeatureSearch) locateBit(feature uint64) (word *uint64, mask uint64) {
	return &s.maySeek[feature>>6&uint64(len(s.maySeek)-1)], 1 << (feature & 63)
}

func (s *FeatureSearch) addFeature(feature uint64) {
	if word, mask := s.locateBit(feature); *word&mask != 0 && s.isSought[feature] {
		s.isSought[feature], s.Found = false, append(s.Found, feature)
	}
}
