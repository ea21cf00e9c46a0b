package otlp_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/wire"
)

const validSpanMembers = `"traceId":"5b8efff798038103d269b633813fc60c","spanId":"eee19b7ec3c1b174"`

func scanDocument(t *testing.T, document string) (result otlp.ScanResult, spanCount int) {
	t.Helper()
	var batch summary.Batch
	result, err := new(otlp.Scanner).Scan(transcodeDocument(t, document), newRules(), &batch)
	require.NoError(t, err, document)
	return result, batch.SpanCount
}

func TestDeprecatedScopeSpansAreNormalized(t *testing.T) {
	first, second := EncodeSpan(1, 1), EncodeSpan(2, 2)
	request := EncodeField(1, EncodeResource("shop"), EncodeField(1000, first), EncodeField(2, second))
	_, err := new(otlp.Scanner).Scan(request, newRules(), new(summary.Batch))
	require.ErrorIs(t, err, otlp.ErrNeedsNormalization)
	normalized, err := wire.Normalize(request)
	require.NoError(t, err)
	require.Equal(t, EncodeField(1, EncodeResource("shop"), EncodeField(2, first), EncodeField(2, second)), normalized)

	_, err = wire.Normalize(EncodeField(1, EncodeField(1000, EncodeField(2, []byte{0x80}))))
	require.ErrorContains(t, err, "malformed protobuf")
}

// A writer of format 3 logs such a request as received, and both holders must derive the same index.
func TestLoggedRequestIsSummarizedWithoutDeprecatedScopeSpans(t *testing.T) {
	request := EncodeField(1, EncodeField(1000, EncodeSpan(1, 1)), EncodeField(2, EncodeSpan(2, 2)))
	var batch summary.Batch
	require.NoError(t, new(otlp.Scanner).ScanLogged(request, newRules(), &batch))
	require.Equal(t, 1, batch.SpanCount)
}

func TestDeprecatedJSONKeysAreTranscoded(t *testing.T) {
	const format = `{"resourceSpans":[{%q:[{%q:{"name":"library"},"spans":[{` + validSpanMembers + `}]}]}]}`
	expected := transcodeDocument(t, fmt.Sprintf(format, "scopeSpans", "scope"))
	for spansKey, scopeKey := range map[string]string{
		"instrumentationLibrarySpans":   "instrumentationLibrary",
		"instrumentation_library_spans": "instrumentation_library",
		"deprecatedScopeSpans":          "scope",
	} {
		require.Equal(t, expected, transcodeDocument(t, fmt.Sprintf(format, spansKey, scopeKey)), spansKey)
	}
}

func TestContainerWithOnlyUnknownChildrenGetsAWarning(t *testing.T) {
	for document, expected := range map[string]string{
		`{"ResourceSpans":[{}]}`:                              `"ResourceSpans"`,
		`{"resourceSpans":[{"spans":[{}]}]}`:                  `"spans"`,
		`{"resourceSpans":[{"scopeSpans":[{"span":{}}]}]}`:    `"span"`,
		`{"resourceSpans":[],"comment":"text"}`:               "",
		`{"new":[1],` + wrapSpanMembers(validSpanMembers)[1:]: "",
	} {
		result, _ := scanDocument(t, document)
		require.Contains(t, result.RejectionReason, expected, document)
		require.Equal(t, expected == "", result == otlp.ScanResult{}, document)
	}
	result, err := new(otlp.Scanner).Scan(EncodeField(1, EncodeField(7, EncodeSpan(1, 1))), newRules(), new(summary.Batch))
	require.NoError(t, err)
	require.Contains(t, result.RejectionReason, "unknown field 7")
}

func TestSpansAtAWrongLevelGetAWarning(t *testing.T) {
	span := "{" + validSpanMembers + "}"
	spans := `"spans":[` + span + "]"
	for _, document := range []string{
		`{"resourceSpans":[{"scopeSpans":[{"scope":{` + spans + `}}]}]}`,
		`{"resourceSpans":[{"resource":{"scope_spans":[{` + spans + `}]}}]}`,
		`{"resourceSpans":[{"scopeSpans":[` + span + `]}]}`,
		`{"resourceSpans":[{"scopeSpans":[{}],` + spans + `}]}`,
		`{"resourceSpans":[{"scopeSpans":[{` + spans + `}],` + spans + `}]}`,
		span,
	} {
		result, _ := scanDocument(t, document)
		require.Contains(t, result.RejectionReason, "is at a wrong level", document)
	}
}

func TestInvalidJSONValueRejectsOnlyItsSpan(t *testing.T) {
	for member, expected := range map[string]string{
		`"name":{"a":1}`:                              `spans/1/name": "{\"a\":1}" is not a valid name`,
		`"kind":"SERVER"`:                             "not a valid kind",
		`"flags":4294967296`:                          "not a valid flags",
		`"flags":1.5`:                                 "not a valid flags",
		`"endTimeUnixNano":1e999999999`:               "not a valid endTimeUnixNano",
		`"startTimeUnixNano":"-1000000"`:              "not a valid startTimeUnixNano",
		`"events":[{"timeUnixNano":"NaN"}]`:           "not a valid timeUnixNano",
		`"attributes":[{"value":{"bytesValue":"!"}}]`: "not a valid bytesValue",
		`"attributes":[{"value":{"intValue":"one"}}]`: "not a valid intValue",
		`"attributes":{"key":"value"}`:                "expected an array",
		`"links":[null]`:                              "expected an object",
		`"status":2`:                                  "expected an object",
		`"parentSpanId":7`:                            "not a valid parentSpanId",
	} {
		invalid := validSpanMembers + "," + member + `,"traceState":"a=b"`
		pair := validSpanMembers + "},{" + invalid
		result, spanCount := scanDocument(t, wrapSpanMembers(pair+"},{"+pair))
		require.Equal(t, [2]int{2, 2}, [2]int{spanCount, result.RejectedSpans}, member)
		require.Contains(t, result.RejectionReason, expected)
	}
}

func TestInvalidJSONValueInAContainerRejectsOnlyItsSpans(t *testing.T) {
	const spans = `"spans":[{` + validSpanMembers + `},{"kind":[]}]`
	const valid = `{"spans":[{` + validSpanMembers + `}]}`
	for resourceSpans, expected := range map[string]int{
		`{"scopeSpans":[{` + spans + `,"scope":{"name":[]}},` + valid + `]}`:                      2,
		`{"resource":{"droppedAttributesCount":-1},"scopeSpans":[{` + spans + `},` + valid + `]}`: 3,
	} {
		result, spanCount := scanDocument(t, `{"resourceSpans":[`+resourceSpans+`,{"scopeSpans":[`+valid+`]}]}`)
		require.Equal(t, [2]int{4 - expected, expected}, [2]int{spanCount, result.RejectedSpans}, resourceSpans)
		require.Contains(t, result.RejectionReason, "is not a valid")
	}
}

func TestJSONValueOfAnotherTypeIsKept(t *testing.T) {
	for actual, expected := range map[string]string{
		`"name":404`:                 `"name":"404"`,
		`"status":{"message":false}`: `"status":{"message":"false"}`,
		`"attributes":[{"value":{"intValue":1.2e19}}]`: `"attributes":[{"value":{"doubleValue":1.2e19}}]`,
		`"attributes":[{"value":{"intValue":"0.5"}}]`:  `"attributes":[{"value":{"doubleValue":0.5}}]`,
	} {
		require.Equal(t, transcodeDocument(t, wrapSpanMembers(expected)), transcodeDocument(t, wrapSpanMembers(actual)))
	}
}

func TestEmptyValueAtAWrongLevelGetsNoWarning(t *testing.T) {
	for _, member := range []string{`"spans":[]`, "\"scopeSpans\": [\n ]", `"spans":{}`, `"spanId":""`, `"spans":null`} {
		for document, expected := range map[string]int{
			"{" + member + "," + wrapSpanMembers(validSpanMembers)[1:]: 1, "{" + member + "}": 0,
		} {
			result, spanCount := scanDocument(t, document)
			require.Zero(t, result, document)
			require.Equal(t, expected, spanCount, document)
		}
	}
}

func TestMessagesAboutJSONQuoteNoCardNumber(t *testing.T) {
	for _, document := range []string{
		wrapSpanMembers(validSpanMembers + `,"attributes":[{"value":{"intValue":"4111 1111 1111 1111"}}]`),
		wrapSpanMembers(validSpanMembers + `,"kind":"4111\u00a01111\u00a01111\u00a01111"`),
		wrapSpanMembers(validSpanMembers + `,"name":{"customer_card_number":"4111111111111111"}`),
		`{"4111111111111111":[{}]}`,
	} {
		result, _ := scanDocument(t, document)
		require.Contains(t, result.RejectionReason, "<text with ", document)
		require.NotContains(t, result.RejectionReason, "4111", document)
	}
	_, err := otlpjson.TranscodeJSON(nil, []byte(`{"4111111111111111":[1,}`))
	require.ErrorContains(t, err, "offset")
	require.NotContains(t, err.Error(), "4111")
}
