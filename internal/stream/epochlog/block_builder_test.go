package epochlog

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/summary"
)

func TestConcurrentRequestsFillAGrowingBlock(t *testing.T) {
	const requestCount = 250
	getContent := func(id int) []byte { return bytes.Repeat([]byte{byte(id)}, 100*id) }
	builder := &BlockBuilder{Block: NewBlock(nil, 0)}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for id := range requestCount {
		requests.Go(func() {
			batch := &summary.Batch{Section: summary.Section{Runs: getContent(id)}}
			mutex.Lock()
			reservation := builder.ReserveRecord(Record{ArrivalOffset: id, Payload: getContent(id)}, batch, nil)
			mutex.Unlock()
			go reservation.Fill()
		})
	}
	requests.Wait()
	builder.WaitForRecords()

	builder.Block.SetHeader(Key{}, 0, 0)
	require.NoError(t, builder.Block.Verify(Key{}, 0))
	require.Len(t, builder.Summary.locations, requestCount)
	for index, location := range builder.Summary.locations {
		encoded, runs := builder.Block.getEncodedRecord(location), builder.Summary.records[index]
		require.True(t, isRecordIntact(encoded, location))
		require.True(t, bytes.Equal(getContent(runs.arrivalOffset), decodeRecord(encoded).Payload))
		require.True(t, bytes.Equal(getContent(runs.arrivalOffset), builder.Summary.runs[runs.start:runs.end]))
	}
}
