package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

func TestOnlyRunsThatAWriterLogsOnTwoStreamsAreRepeated(t *testing.T) {
	type request struct{ spanID, arrivalOffset int }
	for name, test := range map[string]struct {
		secondWriter  model.NodeID
		streams       [][]request
		expectedCount int
	}{
		"repeated block":       {"a", [][]request{{{1, 0}, {2, 5}, {3, 6}}, {{2, 5}, {3, 6}, {4, 6}}}, 2},
		"three streams":        {"a", [][]request{{{1, 5}}, {{1, 5}}, {{1, 5}}}, 2},
		"copies in one stream": {"a", [][]request{{{1, 5}, {1, 5}}, {{2, 5}}}, 0},
		"copy after the block": {"a", [][]request{{{1, 5}}, {{1, 5}, {1, 5}}}, 1},
		"different arrivals":   {"a", [][]request{{{1, 5}}, {{1, 6}}}, 0},
		"different writers":    {"b", [][]request{{{1, 5}}, {{1, 5}}, {{2, 5}}}, 0},
	} {
		input := epochInput{rules: model.EpochRules{Current: &model.IdentityRules{}}}
		input.streams = map[model.StreamID]*metadata.Stream{}
		for index, requests := range test.streams {
			slice := stream.Slice{Stream: model.StreamID(index + 1)}
			for ordinal, request := range requests {
				var batch summary.Batch
				batch.Reset(input.rules)
				*batch.AddSpan(&model.TraceID{1}, 1) = summary.Span{ID: uint64(request.spanID)}
				batch.EndRun()
				summary.Run(batch.Runs).SetRequest(uint32(ordinal), request.arrivalOffset)
				slice.Runs = append(slice.Runs, batch.Runs...)
			}
			input.slices = append(input.slices, slice)
			input.streams[slice.Stream] = &metadata.Stream{Writer: model.Process{Node: "a"}}
		}
		input.streams[2].Writer.Node = test.secondWriter
		runs := new(workspace).sortRuns(input.slices, summary.SingleLabel, 0)
		markRepeatedRuns(&input, runs)
		repeatedCount := 0
		for _, run := range runs {
			repeatedCount += convertToInt(run.isRepeated)
		}
		require.Equal(t, test.expectedCount, repeatedCount, name)
	}
}
