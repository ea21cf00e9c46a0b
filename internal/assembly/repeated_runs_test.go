package assembly

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// loggedRequest has one span. Its ordinal is its index in its stream, unless it has a sequenceNumber.
type loggedRequest struct{ spanID, arrivalOffset, sequenceNumber int }

// countRepeatedRuns gives the second of streams the writer secondWriter, and the others the writer "a".
func countRepeatedRuns(streams [][]loggedRequest, secondWriter model.NodeID) (repeatedCount int) {
	input := epochInput{rules: model.EpochRules{Current: &model.IdentityRules{}}}
	input.streams = map[model.StreamID]*state.Stream{}
	for index, requests := range streams {
		slice := stream.Slice{Stream: model.StreamID(index + 1)}
		for ordinal, request := range requests {
			var batch summary.Batch
			batch.Reset(input.rules)
			*batch.AddSpan(&model.TraceID{1}, 1) = summary.Span{ID: uint64(request.spanID)}
			batch.EndRun()
			summary.Run(batch.Runs).SetRequest(uint32(cmp.Or(request.sequenceNumber, ordinal)), request.arrivalOffset)
			if request.sequenceNumber != 0 {
				summary.Run(batch.Runs).MarkSequenced()
			}
			slice.Runs = append(slice.Runs, batch.Runs...)
		}
		input.slices = append(input.slices, slice)
		input.streams[slice.Stream] = &state.Stream{Writer: model.Process{Node: "a"}}
	}
	input.streams[2].Writer.Node = secondWriter
	runs := new(workspace).sortRuns(input.slices, summary.SingleLabel, 0)
	markRepeatedRuns(&input, runs)
	for _, run := range runs {
		repeatedCount += convertToInt(run.isRepeated)
	}
	return repeatedCount
}

func TestOnlyRunsThatAWriterLogsOnTwoStreamsAreRepeated(t *testing.T) {
	type streams = [][]loggedRequest
	for name, test := range map[string]struct {
		secondWriter  model.NodeID
		streams       streams
		expectedCount int
	}{
		"repeated block":       {"a", streams{{{1, 0, 1}, {2, 5, 2}, {3, 6, 3}}, {{2, 5, 2}, {3, 6, 3}, {4, 6, 4}}}, 2},
		"three streams":        {"a", streams{{{1, 5, 1}}, {{1, 5, 1}}, {{1, 5, 1}}}, 2},
		"two runs of a block":  {"a", streams{{{1, 5, 1}, {2, 5, 1}}, {{1, 5, 1}, {2, 5, 1}}}, 2},
		"equal requests":       {"a", streams{{{1, 5, 1}}, {{1, 5, 2}}}, 0},
		"different writers":    {"b", streams{{{1, 5, 1}}, {{1, 5, 1}}, {{2, 5, 2}}}, 0},
		"change of the format": {"a", streams{{{1, 5, 0}, {1, 5, 0}}, {{1, 5, 1}}}, 0},

		"version 5: repeated block": {
			"a", streams{{{1, 0, 0}, {2, 5, 0}, {3, 6, 0}}, {{2, 5, 0}, {3, 6, 0}, {4, 6, 0}}}, 2,
		},
		"version 5: three streams":        {"a", streams{{{1, 5, 0}}, {{1, 5, 0}}, {{1, 5, 0}}}, 2},
		"version 5: copies in one stream": {"a", streams{{{1, 5, 0}, {1, 5, 0}}, {{2, 5, 0}}}, 0},
		"version 5: copy after the block": {"a", streams{{{1, 5, 0}}, {{1, 5, 0}, {1, 5, 0}}}, 1},
		"version 5: different arrivals":   {"a", streams{{{1, 5, 0}}, {{1, 6, 0}}}, 0},
		"version 5: different writers":    {"b", streams{{{1, 5, 0}}, {{1, 5, 0}}, {{2, 5, 0}}}, 0},
	} {
		require.Equal(t, test.expectedCount, countRepeatedRuns(test.streams, test.secondWriter), name)
	}
}
