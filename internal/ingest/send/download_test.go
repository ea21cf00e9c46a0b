package send

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The attribute would be changed by a conversion that took its texts for keys or IDs.
const downloadSpans = `[{"resource":{"attributes":[{"key":"spanId","value":{"stringValue":"AAAAAAAAAAE="}}]},
	"scopeSpans":[{"scope":{"name":"batches"},"spans":[{
	"traceId":"fbfffe00000000000000000000000001","spanId":"00000000000000ff","parentSpanId":"0000000000000002",
	"name":"traceId","kind":2,"startTimeUnixNano":"1799400000000000000",
	"links":[{"traceId":"00000000000000000000000000000abc","spanId":"0000000000000002"}]}]}]}]`

func TestDownloadsGiveTheSameRequestAsOTLP(t *testing.T) {
	expected, err := readAllRequests([]byte(`{"resourceSpans":` + downloadSpans + `}`))
	require.NoError(t, err)
	require.Contains(t, string(expected[0]), "AAAAAAAAAAE=")
	tempo := strings.NewReplacer(
		"fbfffe00000000000000000000000001", `+/\/+AAAAAAAAAAAAAAAAAQ==`,
		"00000000000000000000000000000abc", "AAAAAAAAAAAAAAAAAAAKvA==",
		"00000000000000ff", "AAAAAAAAAP8=", "0000000000000002", "AAAAAAAAAAI=",
		`"kind":2`, `"kind":"SPAN_KIND_SERVER"`,
	).Replace(downloadSpans)
	grafana := strings.NewReplacer(
		`"scopeSpans"`, `"instrumentationLibrarySpans"`, `"scope"`, `"instrumentationLibrary"`,
		"00000000000000000000000000000abc", "abc", `"1799400000000000000"`, "1799400000000000000",
	).Replace(downloadSpans)
	for name, file := range map[string]string{
		"Tempo v1":      `{ "batches" : ` + tempo + `}`,
		"Tempo v2":      `{"metrics":{"inspectedBytes":"9"},"trace":{"resourceSpans":` + tempo + `}}`,
		"protobuf JSON": `{"resourceSpans":` + tempo + `}`,
		"Grafana":       `{"batches":` + grafana + `}`,
		"Jaeger v3":     `{"result":{"resourceSpans":` + downloadSpans + `}}`,
		"unknown key":   `{"resourceSpans":` + downloadSpans + `,"trace":{}}`,
	} {
		requests, err := readAllRequests([]byte(file))
		require.NoError(t, err, name)
		require.Equal(t, expected, requests, name)
	}
}

func TestShortIDsOfOTLPAreNotPadded(t *testing.T) {
	document := []byte(`{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"abc","spanId":"1"}]}]}]}`)
	converted, err := convertDownload(document)
	require.NoError(t, err)
	require.Equal(t, document, converted)
}
