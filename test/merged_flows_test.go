//go:build long

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// requireFlowCounts sends each of traces repeatCount times, and requires a flow for each of expectedCounts.
func requireFlowCounts(t *testing.T, cluster *harness.Cluster, traces [][]harness.Span, expectedCounts ...int) {
	// A recurring span is labelled through its template.
	const repeatCount = 20
	var spans []harness.Span
	for number := range repeatCount * len(traces) {
		for _, span := range traces[number%len(traces)] {
			span.Trace = harness.NewTraceID(number)
			spans = append(spans, span)
		}
	}
	arrival := cluster.Nodes[0].SendSpans(spans...)
	var counts []int
	for _, record := range cluster.ReadSealedRecords(arrival, arrival) {
		require.Zero(t, record.OccurrenceCount%repeatCount)
		counts = append(counts, int(record.OccurrenceCount/repeatCount))
	}
	require.ElementsMatch(t, expectedCounts, counts)
}

func TestIgnoredSpansThatCountDistinguishFlows(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	config, err := cluster.Nodes[0].Client.ChangeConfig(t.Context(),
		api.ConfigChange{NameRules: []model.NameRule{{Pattern: "^ignored ", IsIgnored: true}}})
	require.NoError(t, err)
	cluster.WaitUntilTime(config.GetLatestIdentity().From.Add(cluster.Window / 4))
	root, query := harness.Span{Name: "pay"}, harness.Span{ID: 3, Parent: 2, Name: "query"}
	first, second := harness.Span{ID: 2, Parent: 1, Name: "ignored a"}, harness.Span{ID: 2, Parent: 1, Name: "ignored b"}
	forbidden := first
	forbidden.Attributes = map[string]any{"http.response.status_code": 403}
	requireFlowCounts(t, cluster, [][]harness.Span{
		{root}, {root, first}, {root, second},
		{root, first, query}, {root, second, query}, {root, forbidden, query}, {first}, {second}, {root, first, second},
	}, 3, 1, 1, 1, 1, 1, 1)
}

func TestDefaultTagKeysHaveTheRPCStatusOfEveryConvention(t *testing.T) {
	t.Parallel()
	var traces [][]harness.Span
	keys := []string{"rpc.grpc.status_code", "rpc.response.status_code", "rpc.status_code", "grpc.status_code"}
	for _, key := range keys {
		for _, status := range []string{"OK", "PERMISSION_DENIED"} {
			traces = append(traces, []harness.Span{{Name: "pay", Attributes: map[string]any{key: status}}})
		}
	}
	requireFlowCounts(t, harness.Start(t, harness.Options{}), traces, 1, 1, 1, 1, 1, 1, 1, 1)
}
