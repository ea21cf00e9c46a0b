package assembly

import "flowdedup/internal/otlp/summary"

// A block of format version 5 has no sequence number, so its copies are recognized by their equal runs and arrivals. A
// writer acknowledges equal runs of one arrival on only one stream (see stream.recentCommits), so the stream with the
// most of them has every acknowledged delivery.

// equalRunCounter counts the runs of one arrival by content: for each slice, and for each writer as the maximum of its
// slices' counts.
type equalRunCounter map[equalRunKey]int

type equalRunKey struct {
	// sliceIndex is -1 in the key of a writer's count.
	writerIndex, sliceIndex int
	content                 string
}

// addRun reports whether entry repeats a run of another stream.
func (c equalRunCounter) addRun(input *epochInput, entry *indexedRun, writerIndex int) (isRepeated bool) {
	section := summary.Section{Runs: input.slices[entry.slice].Runs, Layout: summary.GetLayout(input.rules)}
	run := summary.Run(section.AppendUnsharedRun(nil, int(entry.offset)))
	run.SetRequest(0, 0)
	sliceKey := equalRunKey{writerIndex, int(entry.slice), string(run)}
	writerKey := equalRunKey{writerIndex, -1, sliceKey.content}
	c[sliceKey]++
	isRepeated = c[sliceKey] <= c[writerKey]
	c[writerKey] = max(c[writerKey], c[sliceKey])
	return isRepeated
}
