package assembly

import (
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// A block that a writer has repeated on its standby stays in both streams if one is sealed before the cancellation. Its
// sequence number gives each request the same ordinal in both.

// markRepeatedRuns sets isRepeated in those of runs, a result of sortRuns, that repeat a run of another stream.
func markRepeatedRuns(input *epochInput, runs []indexedRun) {
	writerIndexes := input.findSharedWriters()
	for writerIndexes != nil && len(runs) > 0 {
		count := 1
		for count < len(runs) && runs[count].arrivalOffset == runs[0].arrivalOffset {
			count++
		}
		markRepeatsOfArrival(input, runs[:count], writerIndexes)
		runs = runs[count:]
	}
}

// findSharedWriters returns, for each slice, the index of the first slice with the same writer. It returns nil if all
// writers differ.
func (input *epochInput) findSharedWriters() []int {
	writerIndexes, firstSlices := make([]int, len(input.slices)), map[model.Process]int{}
	isShared := false
	for index, slice := range input.slices {
		writerIndexes[index] = index
		if source := input.streams[slice.Stream]; source != nil {
			if first, isKnown := firstSlices[source.Writer]; isKnown {
				writerIndexes[index], isShared = first, true
			} else {
				firstSlices[source.Writer] = index
			}
		}
	}
	if !isShared {
		return nil
	}
	return writerIndexes
}

// markRepeatsOfArrival requires that runs have the same arrival and are ordered by slice.
func markRepeatsOfArrival(input *epochInput, runs []indexedRun, writerIndexes []int) {
	sliceCounts := map[int]int{}
	for index, entry := range runs {
		if index == 0 || entry.slice != runs[index-1].slice {
			sliceCounts[writerIndexes[entry.slice]]++
		}
	}
	type requestKey struct {
		writerIndex int
		ordinal     uint32
	}
	firstSlices, equalRuns := map[requestKey]uint32{}, equalRunCounter{}
	for index := range runs {
		entry := &runs[index]
		writerIndex := writerIndexes[entry.slice]
		if sliceCounts[writerIndex] == 1 {
			continue
		}
		run := summary.Run(input.slices[entry.slice].Runs[entry.offset:])
		if !run.IsSequenced() {
			entry.isRepeated = equalRuns.addRun(input, entry, writerIndex)
			continue
		}
		key := requestKey{writerIndex, run.GetOrdinal()}
		if _, isKnown := firstSlices[key]; !isKnown {
			firstSlices[key] = entry.slice
		}
		entry.isRepeated = firstSlices[key] != entry.slice
	}
}
