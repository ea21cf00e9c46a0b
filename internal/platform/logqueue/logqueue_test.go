package logqueue

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationDelaysOneWriteAndLosesOnlyTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, output := io.Pipe()
		droppedCounts, startTime := make(chan int), time.Now()
		writer := NewWriter(output, func(droppedCount int) { droppedCounts <- droppedCount })
		var expected []byte
		for index := range byte(11) {
			line := bytes.Repeat([]byte{index}, maxQueuedBytes/8)
			_, err := writer.Write(line)
			require.NoError(t, err)
			expected = append(expected, line...)
			clear(line)
		}
		require.Equal(t, writeTimeout, time.Since(startTime))
		actual := make([]byte, maxQueuedBytes)
		_, err := io.ReadFull(input, actual)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected[:maxQueuedBytes], actual))
		require.Equal(t, 3, <-droppedCounts)
	})
}
