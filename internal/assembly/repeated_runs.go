package assembly

import (
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// A block that a writer has repeated on its standby stays in both streams if one is sealed before the cancellation. The
// copies have equal runs and arrivals. A writer acknowledges equal runs of one arrival on only one stream (see
// stream.recentCommits), so the stream with the most of them has every acknowledged delivery.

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
	type runKey struct {
		slice   int
		content string
	}
	streamCounts, writerCounts := map[runKey]int{}, map[runKey]int{}
	for index := range runs {
		entry := &runs[index]
		if sliceCounts[writerIndexes[entry.slice]] == 1 {
			continue
		}
		section := summary.Section{Runs: input.slices[entry.slice].Runs, Layout: summary.GetLayout(input.rules)}
		run := summary.Run(section.AppendUnsharedRun(nil, int(entry.offset)))
		run.SetRequest(0, 0)
		streamKey := runKey{int(entry.slice), string(run)}
		writerKey := runKey{writerIndexes[entry.slice], streamKey.content}
		streamCounts[streamKey]++
		if entry.isRepeated = streamCounts[streamKey] <= writerCounts[writerKey]; !entry.isRepeated {
			writerCounts[writerKey]++
		}
	}
}
