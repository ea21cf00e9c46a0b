//go:build long

package test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestCardinalityReportFindsIDsInSpanNamesAndItsRuleRemovesThem(t *testing.T) {
	t.Parallel()
	capture, err := os.ReadFile("../../shared/data/elastic-otel-demo.jsonl")
	if err != nil {
		t.Skipf("the capture is absent: %v", err)
	}
	cluster := harness.Start(t, harness.Options{})
	request := ptrace.NewTraces()
	for line := range bytes.Lines(capture) {
		cluster.DecodeTraces(line).ResourceSpans().MoveAndAppendTo(request.ResourceSpans())
	}
	analyzeRequest := func() api.CardinalityReport {
		bucket := cluster.WaitUntilSealed(cluster.Nodes[0].SendTraces(request))
		require.EqualValues(t, 1981, bucket.TraceCount)
		t.Log(runInspection(t, cluster, "cardinality", "--limit", "3"))
		// Afterwards the trace IDs are forgotten, so that the same request opens new windows.
		defer cluster.WaitUntilTime(bucket.End.Add(cluster.Window + cluster.Lookback))
		return runJSONInspection[api.CardinalityReport](t, cluster, "cardinality")
	}

	before := analyzeRequest()
	const completeCount, externalParentCount = 188, 33
	require.Equal(t, completeCount+externalParentCount, before.FlowCount)
	require.Equal(t, "frontend", before.Services[0].Service)
	cause := before.Names[0]
	require.Equal(t, "*?{query}", cause.Template)
	require.Greater(t, cause.ExcessFlowCount, completeCount*3/4)

	config := runJSONInspection[api.Config](t, cluster, "config", "name-rule", "add", "--service", cause.Service,
		"--pattern", cause.SuggestedRule.Pattern, "--replacement", cause.SuggestedRule.Replacement)
	cluster.WaitUntilTime(config.GetLatestIdentity().From.Add(cluster.Window))
	after := analyzeRequest()
	require.Equal(t, before.FlowCount-cause.ExcessFlowCount, after.FlowCount, "the rule removes the predicted flows")
	require.Contains(t, runInspection(t, cluster, "dump"), "GET /api/cart?sessionId=", "stored spans keep their names")
}

func TestCardinalityReportFindsConnectionSetupAndItsRuleIgnoresIt(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	traceCount := 0
	sendTraces := func() api.Bucket {
		request := ptrace.NewTraces()
		for _, trace := range []string{
			"1<0:a 2<1:b", "1<0:a 2<1:b 3<1:tcp.connect", "1<0:a 2<1:b 3<2:tls.connect 4<3:tcp.connect 5<4:dns.lookup",
			"1<0:a 2<1:b 3<1:tcp.connect,error", "1<0:c 2<1:tcp.connect",
		} {
			traceCount++
			buildTrace(t, harness.NewTraceID(traceCount), strings.Fields(trace)).ResourceSpans().
				MoveAndAppendTo(request.ResourceSpans())
		}
		return cluster.WaitUntilSealed(cluster.Nodes[0].SendTraces(request))
	}
	require.EqualValues(t, 5, sendTraces().FlowCount)
	setup := runJSONInspection[api.CardinalityReport](t, cluster, "cardinality").ConnectionSetup
	require.Equal(t, 3, setup.FlowCount)

	config := runJSONInspection[api.Config](t, cluster,
		"config", "name-rule", "add", "--pattern", setup.SuggestedRule.Pattern, "--ignore")
	cluster.WaitUntilTime(config.GetLatestIdentity().From.Add(cluster.Window))
	bucket := sendTraces()
	require.EqualValues(t, 3, bucket.FlowCount, "a connection that fails is a flow of its own")
	require.Nil(t, runJSONInspection[api.CardinalityReport](t, cluster, "cardinality").ConnectionSetup)
	record := runJSONInspection[api.Record](t, cluster, "flows", "--operation", "c")
	require.Equal(t, 2, record.SpanCount, "the stored trace is whole")
}
