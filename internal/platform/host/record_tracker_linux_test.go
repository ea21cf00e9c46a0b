package host

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordTrackerStopsAtEveryRecordEnd(t *testing.T) {
	var input []byte
	var recordEnds []int
	for _, bodySize := range []uint16{0, 1, 300, 0, maxRecordSize + 17, 2} {
		input = append(binary.BigEndian.AppendUint16(append(input, 23, 3, 3), bodySize), make([]byte, bodySize)...)
		recordEnds = append(recordEnds, len(input))
	}
	for _, readSize := range []int{1, 2, 3, 4, 5, 6, 7, 1000, len(input)} {
		var tracker recordTracker
		var ends []int
		position := 0
		for data := range slices.Chunk(input, readSize) {
			for len(data) > 0 {
				count := tracker.consumeRecord(data)
				require.Positive(t, count)
				position, data = position+count, data[count:]
				if tracker.offset == 0 {
					ends = append(ends, position)
				}
			}
		}
		require.Equal(t, recordEnds, ends, "reads of %d bytes", readSize)
	}
}
