//go:build long

package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestNodesMaskEveryClientBeforeTheyLog(t *testing.T) {
	t.Parallel()
	const leakedCard, exemptCard = "4012888888881881", "5555555555554444"
	const card, numericCard = "4111111111111111", 6011000990139424
	c := harness.Start(t, harness.Options{Lookback: time.Minute})
	node, agent := c.Nodes[1], harness.StartAgent(t, "--endpoint", c.Nodes[1].OTLPGRPC, "--mask=none")
	// The last span of each request has a card number, and the others let the senders learn its template.
	buildRequest := func(number int, card string, numeric int64) ptrace.Traces {
		var spans []harness.Span
		for id := range uint64(40) {
			attributes := map[string]any{"card": fmt.Sprintf("pan %016d", id), "number": 1, "order.id": exemptCard}
			spans = append(spans, harness.Span{Trace: harness.NewTraceID(number), ID: id + 1, Attributes: attributes})
		}
		spans[39].Attributes["card"], spans[39].Attributes["number"] = "pan "+card, numeric
		return harness.BuildTraces(spans...)
	}
	readTrace := func(number int) (text string) {
		c.WaitUntilTime(time.Now().Add(c.Window))
		return runInspection(t, c, "trace", harness.NewTraceID(number).String(), "--json")
	}
	requireCommandFailure(t, `mask is "cards", expected card-numbers or none`,
		"config", "set", "--mask=cards", "--api", node.API)
	require.Equal(t, api.MaskNone, runJSONInspection[api.Config](t, c, "config").Mask)
	node.SendTraces(buildRequest(1, leakedCard, 1))
	require.NotEmpty(t, node.FindFiles(leakedCard))

	config := runJSONInspection[api.Config](t, c,
		"config", "set", "--mask=card-numbers", "--mask-exempt-keys=order.id", "--max-group-traces=2000")
	require.Equal(t, []any{api.MaskCardNumbers, []string{"order.id"}, 2000},
		[]any{config.Mask, config.MaskExemptKeys, config.MaxGroupTraces})
	node.SendTraces(buildRequest(2, card, numericCard))
	require.Equal(t, http.StatusOK, (&harness.Agent{Node: node}).PostJSON(buildRequest(3, card, numericCard)).StatusCode)
	withRejectedSpan := buildRequest(4, "", 1)
	withRejectedSpan.ResourceSpans().At(0).ScopeSpans().At(0).Spans().AppendEmpty().SetName(card)
	require.Equal(t, http.StatusOK, (&harness.Agent{Node: node}).PostJSON(withRejectedSpan).StatusCode)
	countFrames := func(path string) (sum float64) {
		for _, node := range c.Nodes {
			sum += node.SumMetric("flowdedup_ingest_frames_total", path)
		}
		return sum
	}
	for countFrames("summarized") == 0 {
		require.Equal(t, http.StatusOK, agent.PostJSON(buildRequest(5, "0000000000000000", 1)).StatusCode)
	}
	rebuiltCount := countFrames("rebuilt")
	require.Equal(t, http.StatusOK, agent.PostJSON(buildRequest(6, card, numericCard)).StatusCode)
	require.InDelta(t, rebuiltCount+1, countFrames("rebuilt"), 0)

	c.WaitUntilSealed(time.Now())
	for _, number := range []int{2, 3, 6} {
		text := runInspection(t, c, "trace", harness.NewTraceID(number).String(), "--json")
		require.Contains(t, text, `"pan ****************"`)
		require.Contains(t, text, `{"stringValue":"****************"}`)
		require.Contains(t, text, exemptCard)
	}
	maskedCount := 0.0
	for _, node := range c.Nodes {
		require.Empty(t, node.FindFiles(card))
		maskedCount += node.SumMetric("flowdedup_ingest_masked_values_total", `key="card"`, `service="service"`)
	}
	require.InDelta(t, 3, maskedCount, 0)

	config = runJSONInspection[api.Config](t, c, "config", "set", "--mask=none", "--mask-exempt-keys=")
	require.Equal(t, []any{api.MaskNone, []string{}}, []any{config.Mask, config.MaskExemptKeys})
	c.Nodes[2].SendTraces(buildRequest(7, card, 1))
	require.Contains(t, readTrace(7), card)
}
