package assembly

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"flowdedup/internal/platform/hashsort"
	"flowdedup/internal/platform/model"
)

const minClaimSlotCount = 1 << 10

// claimSets lets the reporters of all shards share the buffers that are in the processor's cache.
var claimSets = sync.Pool{New: func() any { return &claimSet{seed: rand.Uint64() | 1} }}

// flowTotals is a model.Claim without its histogram.
type flowTotals struct {
	// decision is that of the claim's trace.
	decision
	traceCount, errorCount, rootErrorCount uint32
	// binsEnd is the number of traces with a duration. During takeClaims it is an index in claimSet.sortedBins.
	binsEnd int32
}

// flowDuration is the duration of one trace of claimSet.flows[flow].
type flowDuration struct {
	flow int32
	bin  model.BinIndex
}

// sortedFlow has what orders an element of claimSet.flows.
type sortedFlow struct {
	leadingBits uint64
	index       int32
}

// claimSet combines decisions into one claim for each fingerprint. It has no pointer for each flow, and allocates only
// its result.
type claimSet struct {
	// slots is an open-addressing table of indexes into flows, plus one. It is at most half full.
	slots []int32
	// seed keeps clients from choosing fingerprints with long probe sequences.
	seed  uint64
	flows []flowTotals

	durations, sortedDurations []flowDuration
	sortedBins                 []model.BinIndex
	order                      []sortedFlow
}

// findSlot returns the slot of fingerprint, or the empty one in which it belongs.
func (s *claimSet) findSlot(fingerprint *model.Fingerprint) *int32 {
	for hash := binary.LittleEndian.Uint64(fingerprint[8:]) * s.seed >> 32; ; hash++ {
		slot := &s.slots[hash&uint64(len(s.slots)-1)]
		if *slot == 0 || s.flows[*slot-1].fingerprint == *fingerprint {
			return slot
		}
	}
}

func (s *claimSet) growSlots() {
	s.slots = resizeBuffer(s.slots, max(4*len(s.slots), minClaimSlotCount))
	clear(s.slots)
	for index := range s.flows {
		*s.findSlot(&s.flows[index].fingerprint) = int32(index + 1)
	}
}

func (s *claimSet) addDecisions(decisions []decision) {
	for index := range decisions {
		if 2*len(s.flows) >= len(s.slots) {
			s.growSlots()
		}
		added := &decisions[index]
		slot := s.findSlot(&added.fingerprint)
		if *slot == 0 {
			s.flows = append(s.flows, flowTotals{decision: *added})
			*slot = int32(len(s.flows))
		}
		flow := &s.flows[*slot-1]
		if added.hasExternalParent != flow.hasExternalParent {
			if added.hasExternalParent {
				flow.decision = *added
			}
		} else if added.trace.Start <= flow.trace.Start && added.trace.Compare(flow.trace) < 0 {
			flow.decision = *added
		}
		flow.traceCount++
		flow.errorCount += uint32(convertToInt(added.hasError))
		flow.rootErrorCount += uint32(convertToInt(added.hasRootError))
		if added.duration != model.NoDuration {
			s.durations = append(s.durations, flowDuration{*slot - 1, added.duration.GetBinIndex()})
			flow.binsEnd++
		}
	}
}

// sortBins sets sortedBins to the bins of each flow in ascending order, with two counting sorts.
func (s *claimSet) sortBins() {
	var offsets [model.MaxBinCount]int32
	for _, duration := range s.durations {
		offsets[duration.bin]++
	}
	convertCountsToOffsets(offsets[:])
	s.sortedDurations = resizeBuffer(s.sortedDurations, len(s.durations))
	for _, duration := range s.durations {
		s.sortedDurations[offsets[duration.bin]] = duration
		offsets[duration.bin]++
	}
	start := int32(0)
	for index := range s.flows {
		s.flows[index].binsEnd, start = start, start+s.flows[index].binsEnd
	}
	s.sortedBins = resizeBuffer(s.sortedBins, len(s.durations))
	for _, duration := range s.sortedDurations {
		end := &s.flows[duration.flow].binsEnd
		s.sortedBins[*end] = duration.bin
		*end++
	}
}

// takeClaims empties s, and returns the claims in the order of their fingerprints.
func (s *claimSet) takeClaims() []model.Claim {
	s.sortBins()
	s.order = resizeBuffer(s.order, len(s.flows))
	for index := range s.flows {
		s.order[index] = sortedFlow{s.flows[index].fingerprint.GetLeadingBits(), int32(index)}
	}
	hashsort.Sort(s.order, func(flow *sortedFlow) uint64 { return flow.leadingBits },
		func(a, b sortedFlow) int { return s.flows[a.index].fingerprint.Compare(s.flows[b.index].fingerprint) })
	claims, bins := make([]model.Claim, len(s.flows)), make(model.Histogram, 0, s.boundBinCount())
	for position, sorted := range s.order {
		flow, claim, firstBin := &s.flows[sorted.index], &claims[position], len(bins)
		claim.Fingerprint, claim.Trace = flow.fingerprint, flow.trace
		claim.IsComplete, claim.HasExternalParent = flow.isComplete, flow.hasExternalParent
		claim.TraceCount, claim.ErrorCount = uint64(flow.traceCount), uint64(flow.errorCount)
		claim.RootErrorCount = uint64(flow.rootErrorCount)
		for _, bin := range s.getBins(int(sorted.index)) {
			if len(bins) == firstBin || bins[len(bins)-1].Index != bin {
				bins = append(bins, model.HistogramBin{Index: bin})
			}
			bins[len(bins)-1].Count++
		}
		if len(bins) > firstBin {
			claim.Durations = bins[firstBin:len(bins):len(bins)]
		}
	}
	s.slots, s.flows, s.durations = s.slots[:0], s.flows[:0], s.durations[:0]
	return claims
}

// getBins follows sortBins.
func (s *claimSet) getBins(flow int) []model.BinIndex {
	if flow == 0 {
		return s.sortedBins[:s.flows[0].binsEnd]
	}
	return s.sortedBins[s.flows[flow-1].binsEnd:s.flows[flow].binsEnd]
}

// boundBinCount returns at least the number of bins in all claims. It follows sortBins.
func (s *claimSet) boundBinCount() (count int) {
	for flow := range s.flows {
		if bins := s.getBins(flow); len(bins) > 0 {
			count += min(len(bins), int(bins[len(bins)-1]-bins[0])+1)
		}
	}
	return count
}
