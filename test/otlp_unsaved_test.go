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

func TestEverySpanIsStoredOrReportedToItsSender(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	first, clients := cluster.Nodes[0].SendSpans(), listOTLPClients(cluster.Nodes[0])
	send := func(client otlptest.Client, payload, expectedMessage string, expectedRejections int64) {
		t.Helper()
		response := sendUntilAdmitted(t, client, "identity", []byte(payload))
		response.RequireStatus(t, codes.OK, 200, expectedMessage)
		require.Equal(t, expectedRejections, response.RejectedSpans)
	}
	for index, client := range clients[:2] {
		span := otlptest.EncodeSpan(uint64(1+index), 1, otlptest.EncodeString(5, client.ContentType))
		request := otlptest.EncodeField(1, otlptest.EncodeResource("shop"), otlptest.EncodeField(1000, span))
		send(client, string(request), "", 0)
	}
	const format = `{"resourceSpans":[{%q:[{"spans":[%s]}]}]}`
	send(clients[2], fmt.Sprintf(format, "instrumentationLibrarySpans", formatJSONSpan(3, `"name":"deprecated"`)), "", 0)
	send(clients[2], fmt.Sprintf(format, "scopeSpans", formatJSONSpan(4, `"name":404`)+","+
		formatJSONSpan(5, `"attributes":[{"key":"hash","value":{"intValue":18446744073709552000}}]`)+","+
		formatJSONSpan(6, `"endTimeUnixNano":"-1"`)), `"-1" is not a valid endTimeUnixNano`, 1)
	send(clients[2], fmt.Sprintf(format, "ScopeSpans", formatJSONSpan(7, `"name":"unknown"`)), `key "ScopeSpans"`, 0)

	documents := readStoredDocuments(cluster, first)
	var expected []model.TraceID
	for number := range uint64(5) {
		expected = append(expected, otlptest.NewTraceID(1+number))
	}
	require.ElementsMatch(t, expected, slices.Collect(maps.Keys(documents)))
	require.Contains(t, documents[expected[3]], `"name":"404"`)
	require.Contains(t, documents[expected[4]], `"doubleValue":1`)
}
