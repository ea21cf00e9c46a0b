package stream_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// appendCopies appends a request with one span, which edit completes, to each of count successive epochs.
func (c *testCluster) appendCopies(count int, edit func(ptrace.Span)) (request []byte, epochs []model.Epoch) {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(encodeRequest(c.t, model.TraceID{1}))
	require.NoError(c.t, err)
	edit(traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0))
	request, err = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(c.t, err)
	var batch summary.Batch
	_, err = new(otlp.Scanner).Scan(request, c.writer.service.GetRules(), &batch)
	require.NoError(c.t, err)
	payload, settings := snappy.Encode(nil, request), c.metadata.GetState().Settings
	for range count {
		arrival, err := c.appendPayload(otlp.Payload{Compression: otlp.Snappy, Data: payload}, &batch)
		require.NoError(c.t, err)
		epochs = append(epochs, settings.GetEpoch(arrival))
		time.Sleep(settings.EpochLength)
	}
	return request, epochs
}

func TestFetchIsBoundedInBytes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		request, epochs := c.appendCopies(20, func(span ptrace.Span) { span.SetName(string(make([]byte, 4<<20))) })
		location := stream.TraceLocation{ID: model.TraceID{1}}
		partitions := []model.Partition{location.ID.GetPartition(c.metadata.GetState().Settings.PartitionCount)}
		for _, epoch := range epochs {
			indexes, err := c.standby.service.ReadIndexes(t.Context(), epoch, epoch, partitions)
			require.NoError(t, err)
			position := model.Position{Epoch: epoch, Stream: indexes.GetSlices(epoch, 0)[0].Stream}
			location.Positions = append(location.Positions, position)
		}
		expected, err := new(otlp.Extractor).ExtractTraces(request, []model.TraceID{location.ID})
		require.NoError(t, err)

		_, err = c.standby.service.FetchTraces(t.Context(), []stream.TraceLocation{location}, 40<<20)
		require.ErrorIs(t, err, stream.ErrTooLarge)
		traces, err := c.standby.service.FetchTraces(t.Context(), []stream.TraceLocation{location}, 100<<20)
		require.NoError(t, err)
		require.Len(t, traces[0].Fragments, len(epochs))
		for _, fragment := range traces[0].Fragments {
			require.Equal(t, expected[0], fragment)
		}
		location.Positions = location.Positions[:1]
		_, err = c.standby.service.FetchTraces(t.Context(), []stream.TraceLocation{location}, 4<<20)
		require.ErrorIs(t, err, stream.ErrTooLarge)
		traces, err = c.standby.service.FetchTraces(t.Context(), []stream.TraceLocation{location}, stream.AnyFragmentSize)
		require.NoError(t, err)
		require.Equal(t, expected, traces[0].Fragments)
	})
}

func TestIndexReadIsBoundedInBytes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const linkCount = 100_000
		_, epochs := c.appendCopies(10, func(span ptrace.Span) {
			for range linkCount {
				span.Links().AppendEmpty().SetTraceID(pcommon.TraceID{2})
			}
		})
		partitions := []model.Partition{0, 1, 2, 3}
		_, err := c.standby.service.ReadIndexes(t.Context(), epochs[0], epochs[len(epochs)-1], partitions)
		require.ErrorIs(t, err, stream.ErrTooLarge)
		indexes, err := c.standby.service.ReadIndexes(t.Context(), epochs[0], epochs[0], partitions)
		require.NoError(t, err)
		require.Greater(t, indexes.GetSize(), linkCount*2*len(model.TraceID{}))
	})
}

// appendLargeRequest returns the position of request, which has the trace with number 1 and is the first of its epoch.
func (c *testCluster) appendLargeRequest(request []byte) model.Position {
	var batch summary.Batch
	_, err := new(otlp.Scanner).Scan(request, c.writer.service.GetRules(), &batch)
	require.NoError(c.t, err)
	arrival, err := c.appendPayload(otlp.Payload{Data: request}, &batch)
	require.NoError(c.t, err)
	settings := c.metadata.GetState().Settings
	epoch, partition := settings.GetEpoch(arrival), otlptest.NewTraceID(1).GetPartition(settings.PartitionCount)
	indexes, err := c.standby.service.ReadIndexes(c.t.Context(), epoch, epoch, []model.Partition{partition})
	require.NoError(c.t, err)
	return model.Position{Epoch: epoch, Stream: indexes.GetSlices(epoch, 0)[0].Stream}
}

func TestFetchStopsCopyingASharedResourceAtItsLimit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const traceCount, resourceSize = 20_000, 16_000
		var spans [][]byte
		for number := range uint64(traceCount) {
			spans = append(spans, otlptest.EncodeSpan(number+1, 1))
		}
		resource := otlptest.EncodeResource("shop", otlptest.EncodeAttribute(1, strings.Repeat("k", resourceSize)))
		positions := []model.Position{
			c.appendLargeRequest(otlptest.EncodeField(1, resource, otlptest.EncodeField(2, spans...))),
		}
		var locations []stream.TraceLocation
		for number := range uint64(traceCount) {
			locations = append(locations, stream.TraceLocation{ID: otlptest.NewTraceID(number + 1), Positions: positions})
		}
		size := otlptest.MeasureAllocation(func() {
			_, err := c.standby.service.FetchTraces(t.Context(), locations, 1<<20)
			require.ErrorIs(t, err, stream.ErrTooLarge)
		})
		require.Less(t, size, traceCount*resourceSize/4)
	})
}

func TestOnlyTheRequestedServicesAreListed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const serviceCount = 1000
		var request []byte
		for number := range uint64(serviceCount) {
			scope := otlptest.EncodeField(2, otlptest.EncodeSpan(1, number+1))
			request = append(request, otlptest.EncodeField(1, otlptest.EncodeResource(fmt.Sprint("s", number)), scope)...)
		}
		position, service := c.appendLargeRequest(request), summary.NewService("s500")
		hashes := []summary.ServiceHash{summary.NewService("absent").Hash, service.Hash}
		listed, err := c.standby.service.ListServices(t.Context(), position.Stream, position.Epoch, hashes)
		require.NoError(t, err)
		require.Equal(t, []summary.Service{service}, listed)
		listed, err = c.standby.service.ListServices(t.Context(), position.Stream, position.Epoch, nil)
		require.NoError(t, err)
		require.Len(t, listed, serviceCount, "an earlier release names no hashes")
	})
}
