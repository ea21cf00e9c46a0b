//go:build long

package test

import (
	"cmp"
	"net/url"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestSearchListsEachStoredTraceOnceWithItsRole(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	getPayment := func(number int) harness.Span {
		return harness.Span{Trace: harness.NewTraceID(number), Name: "pay", Attributes: map[string]any{"payment.id": number}}
	}
	c.WaitUntilSealed(c.Nodes[0].SendSpans(getPayment(1)))
	first := c.Nodes[0].SendSpans(getPayment(2))
	c.WaitUntilTime(first.Add(c.Window))
	targets := []model.TraceID{harness.NewTraceID(2), harness.NewTraceID(3)}
	last := c.Nodes[1].SendSpans(getPayment(3), getPayment(4), getPayment(5),
		harness.Span{Trace: harness.NewTraceID(6), Name: "settle", Links: targets},
		harness.Span{Trace: harness.NewTraceID(7), Name: "audit", Links: targets})
	runJSONInspection[api.Pin](t, c, "pin", harness.NewTraceID(4).String())
	c.WaitUntilSealed(last)
	c.Nodes[2].Kill()

	roles := map[model.TraceID]api.TraceRole{}
	for _, record := range c.ReadSealedRecords(first.Add(-10*c.Bucket), last) {
		roles[record.TraceID] = api.RepresentativeRole
	}
	expected := map[model.TraceID]api.TraceRole{}
	for number, role := range []api.TraceRole{2: api.LinkedRole, 3: api.LinkedRole, 4: api.KeptRole, 5: ""} {
		if role = cmp.Or(roles[harness.NewTraceID(number)], role); role != "" {
			expected[harness.NewTraceID(number)] = role
		}
	}
	actual, page := map[model.TraceID]api.TraceRole{}, api.SearchResult{}
	for isLast := false; !isLast; isLast = page.Next == "" {
		page = runJSONInspection[api.SearchResult](t, c, "search", `{ span.payment.id > 0 }`,
			"--limit=2", "--after="+page.Next)
		for _, trace := range page.Traces {
			require.NotContains(t, actual, trace.TraceID)
			require.Equal(t, []any{"pay", 1, 0.001}, []any{trace.RootName, trace.SpanCount, *trace.DurationSeconds})
			actual[trace.TraceID] = trace.Role
		}
	}
	require.Equal(t, expected, actual)

	// Some shards have more than their share of a page.
	var steps []harness.Span
	for number := range 300 {
		id := harness.NewTraceID(100 + number)
		steps = append(steps, harness.Span{Trace: id, Service: "job", Name: strconv.Itoa(number)})
	}
	c.WaitUntilSealed(c.Nodes[0].SendSpans(steps...))
	for _, limit := range []int{30, 200} {
		page = runJSONInspection[api.SearchResult](t, c, "search", `{ .service.name = "job" }`, "--limit",
			strconv.Itoa(limit))
		require.Len(t, page.Traces, limit)
		for index, trace := range page.Traces {
			require.Equal(t, steps[len(steps)-1-index].Trace, trace.TraceID)
		}
	}

	_, err := c.Nodes[0].Client.SearchTraces(t.Context(), url.Values{"q": {"{} | count() > 1"}})
	require.ErrorContains(t, err, "the pipeline operator")
}
