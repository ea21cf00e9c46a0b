package stream_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/stream"
)

// appendNamedSpans appends one trace with a span for each pair of a service and a name.
func (c *testCluster) appendNamedSpans(names ...[2]string) (spans []stream.SpanLocation) {
	var request []byte
	for index, pair := range names {
		scope := otlptest.EncodeField(2, otlptest.EncodeSpan(1, uint64(index+1), otlptest.EncodeString(5, pair[1])))
		request = append(request, otlptest.EncodeField(1, otlptest.EncodeResource(pair[0]), scope)...)
	}
	position := c.appendLargeRequest(request)
	described, err := otlp.DescribeTrace(request, c.writer.service.GetRules().Current)
	require.NoError(c.t, err)
	for _, span := range described {
		spans = append(spans, stream.SpanLocation{
			TraceID: otlptest.NewTraceID(1), Position: position,
			Service: summary.NewTruncatedService([]byte(span.Service)).Hash, Label: span.Label,
		})
	}
	return spans
}

func (c *testCluster) readNames(reader *testNode, spans []stream.SpanLocation) map[int][2]string {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	names, rules := map[int][2]string{}, c.metadata.GetState().Identity.GetRules(c.metadata.GetTime())
	require.NoError(c.t, reader.service.VisitNames(ctx, spans, rules, func(index int, service, name []byte) {
		names[index] = [2]string{string(service), string(name)}
	}))
	return names
}

func TestNamesAreFoundByLabelOrServiceOnEitherHolder(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		long := strings.Repeat("x", 1000)
		spans := c.appendNamedSpans([2]string{"shop", "get"}, [2]string{long, long}, [2]string{"cart", ""})
		byService, absent := spans[2], spans[0]
		byService.Label, absent.Label = 0, 1
		spans = append(spans, absent, byService, spans[0])
		expected := map[int][2]string{
			0: {"shop", "get"}, 1: {long[:256], long[:256]}, 2: {"cart", ""}, 4: {"cart", ""}, 5: {"shop", "get"},
		}
		require.Equal(t, expected, c.readNames(c.standby, spans))
		crashNodes(c.writer)
		require.Equal(t, expected, c.readNames(c.standby, spans))

		time.Sleep(settleTime)
		crashNodes(c.follower, c.standby)
		for _, node := range []*testNode{c.writer, c.follower, c.standby} {
			node.replaceDisk()
			c.startNode(node)
		}
		require.Empty(t, c.readNames(c.standby, spans), "every copy is lost")
	})
}

func TestHolderReadsItsLogForANameOnlyUntilItIsCached(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		var openCount atomic.Int64
		c.writer.diskHook = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".log") {
				openCount.Add(1)
			}
			return nil
		}
		crashNodes(c.writer)
		c.startNode(c.writer)
		time.Sleep(settleTime)
		countReads := func(reader *testNode, spans []stream.SpanLocation) int64 {
			before := openCount.Load()
			require.Len(t, c.readNames(reader, spans), len(spans))
			return openCount.Load() - before
		}
		first, second := c.appendNamedSpans([2]string{"shop", "get"}), c.appendNamedSpans([2]string{"shop", "get"})
		require.Positive(t, countReads(c.standby, first))
		require.Zero(t, countReads(c.follower, second))

		flood := make([][2]string, 30_000)
		for index := range flood {
			flood[index] = [2]string{"flood", fmt.Sprintf("%0256d", index)}
		}
		require.Positive(t, countReads(c.standby, c.appendNamedSpans(flood...)))
		require.Positive(t, countReads(c.follower, second), "the flood has filled the cache")
	})
}
