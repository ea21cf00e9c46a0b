package checkpoint

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

func TestScanReadsAtMostTwoBlocksToReachAContinuation(t *testing.T) {
	var builder Builder
	var starts []Continuation
	for time, count := range []int{1, 3000, 5, 0, 3000} {
		for skip := range count {
			builder.AddRecord(Windows, model.Time(time), new(model.TraceID), binary.AppendUvarint(nil, uint64(len(starts))))
			starts = append(starts, Continuation{Time: model.Time(time), Skip: skip})
		}
	}
	built, decoded := builder.BuildSegment(0, model.TimeRange{To: 10}), new(Segment)
	require.NoError(t, codec.Decode(codec.Encode(built), decoded))
	for _, segment := range []*Segment{built, decoded} {
		for index, start := range starts {
			blockCount := 0
			read := func(blocks []block, buffer *[]byte) ([]byte, error) {
				blockCount += len(blocks)
				return built.readBlocks(blocks, buffer)
			}
			next, err := scanBlocks(segment.Blocks[Windows], read, start, 10, func(entry Record) bool {
				require.EqualValues(t, index, ConsumeUvarint(&entry.Payload))
				return false
			})
			require.NoError(t, err)
			require.Equal(t, &start, next)
			require.LessOrEqual(t, blockCount, 2)
		}
	}
}
