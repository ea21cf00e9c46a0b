package stream

import (
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/summary"
)

// convertVersion3Slices converts the runs that have format version 3. Holders and relays pass them on unchanged,
// because their reader may know no other.
func (x *Indexes) convertVersion3Slices(state *state.State) {
	var writer summary.SectionWriter
	for epoch, partitions := range x.slices {
		for _, partition := range partitions {
			for index := range partition {
				if slice := &partition[index]; slice.isVersion3 {
					start := len(writer.Output)
					writer.ConvertVersion3Section(slice.Runs, summary.GetLayout(state.GetEpochRules(epoch)))
					slice.Runs, slice.isVersion3 = slices.Clip(writer.Output[start:]), false
				}
			}
		}
	}
}
