//go:build long

package test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/jaeger"
	"flowdedup/test/harness"
)

func listJobSpans(id model.TraceID) []harness.Span {
	return []harness.Span{
		{Trace: id, Name: "job", Attributes: map[string]any{"job.id": id.String()}},
		{Trace: id, ID: 2, Parent: 1, Service: "worker", Name: "step"},
		{Trace: id, ID: 3, Parent: 1, Service: "worker", Name: "late step", IsError: true},
	}
}

// waitForSpans repeats read until it returns exactly expected, in state.
func waitForSpans(
	t *testing.T, c *harness.Cluster, state api.TraceState, expected []harness.Span,
	read func(context.Context) (*api.Spans, error),
) (spans *api.Spans) {
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		spans, err = read(ctx)
		if err == nil && (spans.State != state || c.DecodeTraces(spans.Data).SpanCount() < len(expected)) {
			return fmt.Errorf("the state is %q, expected %q with %d spans: %s", spans.State, state, len(expected), spans.Data)
		}
		return err
	})
	require.Equal(t, otlptest.ListSpans(t, harness.BuildTraces(expected...)),
		otlptest.ListSpans(t, c.DecodeTraces(spans.Data)))
	return spans
}

func waitForTrace(t *testing.T, c *harness.Cluster, state api.TraceState, expected []harness.Span) *api.Spans {
	return waitForSpans(t, c, state, expected, func(ctx context.Context) (*api.Spans, error) {
		return c.GetLiveNode().Client.RecoverTrace(ctx, expected[0].Trace, nil)
	})
}

func waitForLateSpans(t *testing.T, c *harness.Cluster, expected []harness.Span) *api.Spans {
	return waitForSpans(t, c, "", expected, func(ctx context.Context) (*api.Spans, error) {
		return c.GetLiveNode().Client.GetLateSpans(ctx, expected[0].Trace, nil)
	})
}

// startWithRepresentative returns a cluster in which the first two of listJobSpans make a repeat for at least a minute.
func startWithRepresentative(t *testing.T, window, lookback time.Duration) *harness.Cluster {
	c := harness.Start(t, harness.Options{Window: window, Bucket: time.Hour, Lookback: lookback})
	if time.Since(c.GetBucketStart(time.Now())) > c.Bucket-90*time.Second {
		c.WaitForNextBucket()
	}
	spans := listJobSpans(harness.NewTraceID(1000))[:2]
	c.Nodes[0].SendSpans(spans...)
	waitForTrace(t, c, api.StoredTrace, spans)
	return c
}

func TestRepeatIsReadableFromItsOpeningUntilTheLookbackEnds(t *testing.T) {
	t.Parallel()
	c := startWithRepresentative(t, 6*time.Second, 20*time.Second)
	node, id := c.Nodes[0], harness.NewTraceID(2)
	repeat := listJobSpans(id)
	start := c.Nodes[1].SendSpans(repeat[1])
	c.Nodes[2].SendSpans(repeat[:2]...) // The second span is a copy.
	open := waitForTrace(t, c, api.OpenTrace, repeat[:2])
	require.True(t, open.WindowStart.Equal(start) && open.ArrivalsTo.After(start))

	waitForTrace(t, c, api.RecoverableTrace, repeat[:2])
	converted := getAPI[jaeger.Response[jaeger.Trace]](t, node, "/api/traces/"+id.String()).Data[0]
	require.Len(t, converted.Spans, 2)
	require.Contains(t, fmt.Sprint(converted.Processes), api.TraceStateKey+" string recoverable")
	lateArrival := node.SendSpans(repeat[2])
	c.Nodes[1].SendSpans(repeat[2])
	late := waitForLateSpans(t, c, repeat[2:])
	require.True(t, !late.ArrivalsFrom.After(start.Add(c.Window)) && late.ArrivalsTo.After(lateArrival))
	earlier, err := node.Client.GetLateSpans(t.Context(), id, url.Values{"to": {api.FormatTime(lateArrival)}})
	require.NoError(t, err)
	require.JSONEq(t, `{"resourceSpans":[]}`, string(earlier.Data))
	require.Contains(t, harness.RunCommand(t, "trace", id.String(), "--late", "--api", node.API), "late step")
	result := harness.TryCommand(t, "trace", id.String(), "--api", node.API)
	require.Contains(t, result.Stdout, "step")
	require.NotContains(t, result.Stdout, "late step")
	require.Regexp(t, "(?s)is not stored.*--late", result.Stderr)

	_, err = node.Client.GetTrace(t.Context(), id, nil)
	require.ErrorContains(t, err, "is not stored", "a read has stored the trace")
	c.WaitUntilTime(start.Add(c.Window + c.Lookback))
	waitForTrace(t, c, api.RecoverableTrace, repeat[:2])
	harness.WaitUntil(t, func(ctx context.Context) error {
		statusCode, body := node.TryGet(ctx, "/api/v1/traces/"+id.String()+"?recover=true")
		if statusCode != http.StatusNotFound {
			return fmt.Errorf("status %d, expected 404: %s", statusCode, body)
		}
		return nil
	})
	for _, path := range []string{"?recover=perhaps", "/late?from=yesterday"} {
		statusCode, _ := node.TryGet(t.Context(), "/api/v1/traces/"+id.String()+path)
		require.Equal(t, http.StatusBadRequest, statusCode, path)
	}
}

// The traces are in many partitions, and two of the three requests are in logs of the lost node.
func TestRepeatsAndLateSpansSurviveTheLossOfANode(t *testing.T) {
	t.Parallel()
	const traceCount = 30
	c := startWithRepresentative(t, 4*time.Second, 10*time.Minute)
	sendSpans := func(node *harness.Node, spanIndex int) time.Time {
		var spans []harness.Span
		for number := range traceCount {
			spans = append(spans, listJobSpans(harness.NewTraceID(number))[spanIndex])
		}
		return node.SendSpans(spans...)
	}
	start := sendSpans(c.Nodes[1], 0)
	sendSpans(c.Nodes[2], 1)
	c.WaitUntilTime(start.Add(c.Window))
	// Later, the late spans are in a checkpoint, and their indexes are not read again.
	c.WaitUntilTime(sendSpans(c.Nodes[2], 2).Add(20 * time.Second))
	c.Nodes[2].Kill()
	for number := range traceCount {
		spans := listJobSpans(harness.NewTraceID(number))
		waitForTrace(t, c, api.RecoverableTrace, spans[:2])
		waitForLateSpans(t, c, spans[2:])
	}
}
