//go:build long

package test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

func formatJSONSpan(traceNumber uint64, members string) string {
	return fmt.Sprintf(`{"traceId":"%s","spanId":"0000000000000001",%s}`, otlptest.NewTraceID(traceNumber), members)
}

const jsonRequestFormat = `{"resourceSpans":[{%q:[{"spans":[%s]}]}]}`

func requireAccepted(t *testing.T, client otlptest.Client, payload, expectedMessage string, expectedRejections int64) {
	t.Helper()
	response := sendUntilAdmitted(t, client, "identity", []byte(payload))
	response.RequireStatus(t, codes.OK, 200, expectedMessage)
	require.Equal(t, expectedRejections, response.RejectedSpans)
}

func TestSpansInTheDeprecatedFieldAreStored(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	first, clients := cluster.Nodes[0].SendSpans(), listOTLPClients(cluster.Nodes[0])
	for index, client := range clients[:2] {
		span := otlptest.EncodeSpan(uint64(1+index), 1, otlptest.EncodeString(5, client.ContentType))
		request := otlptest.EncodeField(1, otlptest.EncodeResource("shop"), otlptest.EncodeField(1000, span))
		requireAccepted(t, client, string(request), "", 0)
	}
	span := formatJSONSpan(3, `"name":"deprecated"`)
	requireAccepted(t, clients[2], fmt.Sprintf(jsonRequestFormat, "instrumentationLibrarySpans", span), "", 0)
	expected := []model.TraceID{otlptest.NewTraceID(1), otlptest.NewTraceID(2), otlptest.NewTraceID(3)}
	require.ElementsMatch(t, expected, slices.Collect(maps.Keys(readStoredDocuments(cluster, first))))
}

func TestEverySpanOfAJSONBatchIsStoredOrReportedToItsSender(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	first, client := cluster.Nodes[0].SendSpans(), listOTLPClients(cluster.Nodes[0])[2]
	requireAccepted(t, client, fmt.Sprintf(jsonRequestFormat, "scopeSpans", formatJSONSpan(1, `"name":404`)+","+
		formatJSONSpan(2, `"attributes":[{"key":"hash","value":{"intValue":18446744073709552000}}]`)+","+
		formatJSONSpan(3, `"endTimeUnixNano":"-1"`)), `"-1" is not a valid endTimeUnixNano`, 1)
	unknown := fmt.Sprintf(jsonRequestFormat, "ScopeSpans", formatJSONSpan(4, `"name":"unknown"`))
	requireAccepted(t, client, unknown, `key "ScopeSpans"`, 0)

	documents := readStoredDocuments(cluster, first)
	expected := []model.TraceID{otlptest.NewTraceID(1), otlptest.NewTraceID(2)}
	require.ElementsMatch(t, expected, slices.Collect(maps.Keys(documents)))
	require.Contains(t, documents[expected[0]], `"name":"404"`)
	require.Contains(t, documents[expected[1]], `"doubleValue":1`)
}
