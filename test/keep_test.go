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
	"flowdedup/test/harness"
)

func TestPinKeepsATraceWithItsGroupAndLateSpansBeyondTheLookback(t *testing.T) {
	t.Parallel()
	c := startWithRepresentative(t, 2*time.Second, 10*time.Second)
	target, job, open := listJobSpans(harness.NewTraceID(1))[:2], listJobSpans(harness.NewTraceID(2)),
		listJobSpans(harness.NewTraceID(3))[:2]
	job[0].Links = []model.TraceID{target[0].Trace}
	c.Nodes[0].SendSpans(target...)
	c.WaitUntilTime(c.Nodes[1].SendSpans(job[:2]...).Add(c.Window + 200*time.Millisecond))
	c.Nodes[2].SendSpans(job[2])
	for range 2 {
		pin := runJSONInspection[api.Pin](t, c, "pin", job[0].Trace.String())
		require.Equal(t, api.StoredTrace, pin.State)
		require.Equal(t, 1, pin.LateSpanCount)
	}
	lastArrival := c.Nodes[0].SendSpans(open...)
	_, err := c.Nodes[1].Client.PinTrace(t.Context(), open[0].Trace, nil)
	require.NoError(t, err)
	c.Nodes[1].Kill()

	harness.WaitUntil(t, func(ctx context.Context) error {
		late, err := c.GetLiveNode().Client.GetLateSpans(ctx, job[0].Trace, nil)
		if err == nil && !late.ArrivalsFrom.After(lastArrival) {
			return fmt.Errorf("the arrivals from %s on are still recoverable", late.ArrivalsFrom)
		}
		return err
	})
	for _, expected := range [][]harness.Span{target, job[:2], open} {
		waitForTrace(t, c, api.StoredTrace, expected)
	}
	waitForLateSpans(t, c, job[2:])
	explanation := runJSONInspection[api.Explanation](t, c, "explain", job[0].Trace.String())
	require.Equal(t, api.TraceKept, explanation.Status)
	require.True(t, explanation.Windows[0].HasLateSpans)
	require.Len(t, runJSONInspection[api.KeptTraceList](t, c, "keep", "traces").Traces, 2)
	require.EqualValues(t, 1, c.GetStats().RepresentativesStored)
	require.Zero(t, c.GetStats().LinkedTracesStored)
	_, err = c.GetLiveNode().Client.PinTrace(t.Context(), harness.NewTraceID(4), nil)
	require.ErrorContains(t, err, "is not stored and not recoverable")
}

func TestKeepRuleKeepsMatchesUpToItsLimitFromItsEffectiveTime(t *testing.T) {
	t.Parallel()
	c, backend := startExportingCluster(t)
	node, agent := c.Nodes[0], harness.StartAgent(t, "--endpoint", c.Nodes[1].OTLPGRPC)
	listPayments := func(first, count int, merchant string) (spans []harness.Span) {
		for number := first; number < first+count; number++ {
			spans = append(spans,
				harness.Span{Trace: harness.NewTraceID(number), Name: "pay", Attributes: map[string]any{"merchant": merchant}})
		}
		return spans
	}
	for body, expected := range map[string]string{
		`{"name":"a","where":"{} | count() > 1"}`:      `the pipeline operator \"|\" is not supported`,
		`{"name":"a b","where":"{}"}`:                  "must be 1 to 64 letters",
		`{"name":"a","where":"{}","max_per_second":0}`: "max_per_second 0 is not between",
	} {
		response := requestAPI(t, node, http.MethodPost, "/api/v1/keep/rules", body, nil)
		require.Equal(t, http.StatusBadRequest, response.statusCode)
		require.Contains(t, response.body, expected)
	}
	runJSONInspection[api.KeepRule](t, c, "keep", "add", "few", "--where", `{ .merchant =~ "m_.*" }`, "--max-per-second=5")
	rule := runJSONInspection[api.KeepRule](t, c, "keep", "add", "m7", "--where", `{ span.merchant = "m_7" }`)
	require.True(t, node.SendSpans(listPayments(100, 3, "other")...).Before(rule.EffectiveAt))
	c.WaitUntilTime(rule.EffectiveAt.Add(200 * time.Millisecond))
	matches := listPayments(1, 20, "m_7")
	firstArrival := node.SendSpans(append(listPayments(200, 20, "other"), matches[:10]...)...)
	c.WaitUntilTime(firstArrival.Add(1200 * time.Millisecond))
	require.Equal(t, http.StatusOK, agent.PostJSON(harness.BuildTraces(matches[10:]...)).StatusCode)
	c.WaitUntilSealed(time.Now())

	rules := runJSONInspection[api.KeepRuleList](t, c, "keep", "list").Rules
	require.Equal(t, []uint64{20, 10, 10, 20, 20, 0},
		[]uint64{rules[0].Matched, rules[0].Kept, rules[0].OverLimit, rules[1].Matched, rules[1].Kept, rules[1].OverLimit})
	removed := runJSONInspection[api.KeepRule](t, c, "keep", "remove", "m7")
	c.WaitUntilTime(removed.EndsAt.Add(200 * time.Millisecond))
	c.WaitUntilSealed(node.SendSpans(listPayments(300, 1, "m_7")...))
	stored := map[model.TraceID][]string{}
	for parameters := (url.Values{"rule": {"m7"}, "include": {"traces"}, "limit": {"7"}}); ; {
		page, err := node.Client.ListKeptTraces(t.Context(), parameters)
		require.NoError(t, err)
		for _, kept := range page.Traces {
			spans := otlptest.ListSpans(t, c.DecodeTraces(kept.Group.Traces))
			stored[kept.TraceID] = append(stored[kept.TraceID], spans[kept.TraceID]...)
		}
		if page.Next == "" {
			break
		}
		parameters.Set("after", page.Next)
	}
	require.Equal(t, otlptest.ListSpans(t, harness.BuildTraces(matches...)), stored)
	harness.WaitUntil(t, func(context.Context) error {
		backend.mutex.Lock()
		defer backend.mutex.Unlock()
		for _, span := range matches {
			if len(backend.deliveries[span.Trace]) != 1 {
				return fmt.Errorf("trace %s is exported as %v, expected once", span.Trace, backend.deliveries[span.Trace])
			}
		}
		return nil
	})
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	exported := backend.deliveries[matches[19].Trace][0]
	require.Equal(t, "kept", exported["flowdedup.role"])
	require.NotContains(t, exported, api.FingerprintKey)
}
