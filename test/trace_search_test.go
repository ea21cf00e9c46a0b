//go:build long

package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/jaeger"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func searchTraceIDs(t *testing.T, c *simcluster.Cluster, parameters ...string) (ids []string) {
	for _, trace := range searchTraces(t, c, parameters...) {
		ids = append(ids, trace.TraceID)
	}
	return ids
}

// listShownTags returns the tags of the spans, logs and processes of trace.
func listShownTags(trace jaeger.Trace) (tags []jaeger.Tag) {
	for _, span := range trace.Spans {
		tags = slices.Concat(tags, span.Tags, trace.Processes[span.ProcessID].Tags)
		for _, log := range span.Logs {
			tags = append(tags, log.Fields...)
		}
	}
	return tags
}

func TestJaegerSearchFindsEachStoredTraceByEachOfItsTags(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		id := harness.NewTraceID
		spans := []harness.Span{
			{Trace: id(1), Name: "opentracing", Attributes: map[string]any{"error": true}},
			{Trace: id(2), Name: "proxied", Attributes: map[string]any{"otel.status_code": "ERROR"}},
			{Trace: id(3), Name: "client half"}, {Trace: id(3), Name: "server half"},
		}
		for number := 4; number <= 6; number++ {
			spans = append(spans, harness.Span{Trace: id(number), Name: "publish", Attributes: map[string]any{"order": number}})
		}
		for number := 7; number <= 9; number++ {
			links := []model.TraceID{id(number - 3), id(4)}
			spans = append(spans, harness.Span{Trace: id(number), Name: fmt.Sprint("consume ", number), Links: links})
		}
		storeSpans(t, c, spans...)

		for number := 1; number <= 9; number++ {
			trace := decodePath[jaeger.Response[jaeger.Trace]](t, c, "/api/traces/"+id(number).String()).Data[0]
			for _, tag := range listShownTags(trace) {
				condition := fmt.Sprint(tag.Key, ":", tag.Value)
				assert.Contains(t, searchTraceIDs(t, c, "tag", condition), trace.TraceID, condition)
			}
		}
		assert.Len(t, searchTraceIDs(t, c), 9, "a trace of several groups is listed once")
		assert.Len(t, searchTraceIDs(t, c, "operation", "publish"), 3)
		assert.Len(t, searchTraceIDs(t, c, "operation", "publish", "limit", "2"), 2)
	})
}

func TestJaegerSearchSelectsLinkedTracesByTheirOwnWindow(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const linkedCount = 5000
		id := harness.NewTraceID
		storeSpans(t, c, harness.Span{Trace: id(1), Name: "publish"})
		time.Sleep(time.Minute)
		var spans []harness.Span
		for number := 2; number < 2+linkedCount; number++ {
			spans = append(spans, harness.Span{Trace: id(number), Name: "consume", Links: []model.TraceID{id(1)}})
		}
		bucket := storeSpans(t, c, spans...)
		start, end := fmt.Sprint(bucket.Start.UnixMicro()), fmt.Sprint(bucket.End.UnixMicro())

		assert.Len(t, searchTraceIDs(t, c, "start", start, "end", end, "limit", "10000"), linkedCount)
		assert.Equal(t, []string{id(1).String()}, searchTraceIDs(t, c, "end", fmt.Sprint(bucket.Start.UnixMicro()-1)))
		assert.Empty(t, searchTraceIDs(t, c, "start", end))
	})
}

func TestJaegerRouteNamesTheOwnRecordOfALinkedRepresentative(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		first, second := harness.NewTraceID(1), harness.NewTraceID(2)
		bucket := storeSpans(t, c,
			harness.Span{Trace: first, Name: "publish"}, harness.Span{Trace: second, Links: []model.TraceID{first}})
		records := c.ReadRecords(bucket)
		require.Len(t, records, 2)
		for _, record := range records {
			trace := decodePath[jaeger.Response[jaeger.Trace]](t, c, "/api/traces/"+record.TraceID.String()).Data[0]
			assert.Contains(t, listShownTags(trace),
				jaeger.Tag{Key: api.FingerprintKey, Type: "string", Value: record.Fingerprint.String()})
		}
	})
}
