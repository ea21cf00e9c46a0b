package otlp_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/otlpjson"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/wire"
)

// completeDocument has every field of the trace schema.
const completeDocument = `{"resourceSpans":[{
 "resource":{"attributes":[{"key":"service.name","value":{"stringValue":"shop"}}],"droppedAttributesCount":1,
  "entityRefs":[{"schemaUrl":"entity","type":"host","idKeys":["x",""],"descriptionKeys":["y"]}]},
 "schemaUrl":"resource",
 "scopeSpans":[{"schemaUrl":"scope",
  "scope":{"name":"library","version":"1","attributes":[{"key":"b","value":{"boolValue":false}}],
   "droppedAttributesCount":2},
  "spans":[{"traceId":"5b8efff798038103d269b633813fc60c","spanId":"eee19b7ec3c1b174","traceState":"k=v",
   "parentSpanId":"eee19b7ec3c1b173","flags":4294967295,"name":"\"é\\\u0001\ud83d\ude00","kind":2,
   "startTimeUnixNano":"1544712660000000001","endTimeUnixNano":"18446744073709551615",
   "attributes":[{"key":"a","value":{"arrayValue":{"values":[{"intValue":"-9223372036854775808"},{},
    {"doubleValue":0.1},{"doubleValue":"NaN"},{"doubleValue":"Infinity"},{"bytesValue":"+/8="},
    {"kvlistValue":{"values":[{"keyStrindex":-1,"value":{"stringValueStrindex":3}}]}}]}}}],
   "droppedAttributesCount":3,"droppedEventsCount":4,"droppedLinksCount":5,
   "events":[{"timeUnixNano":"6","name":"event","attributes":[{"key":"c"}],"droppedAttributesCount":7}],
   "links":[{"traceId":"6b8efff798038103d269b633813fc60c","spanId":"fee19b7ec3c1b174","traceState":"l=w",
    "attributes":[{"key":"d"}],"droppedAttributesCount":8,"flags":9}],
   "status":{"message":"failed","code":2}}]}]}]}`

func transcodeDocument(t testing.TB, document string) []byte {
	t.Helper()
	request, err := otlpjson.TranscodeJSON(nil, []byte(document))
	require.NoError(t, err)
	return request
}

func wrapSpanMembers(members string) string {
	return `{"resourceSpans":[{"scopeSpans":[{"spans":[{` + members + `}]}]}]}`
}

func TestJSONRoundTripKeepsEveryField(t *testing.T) {
	request := transcodeDocument(t, completeDocument)
	expected, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces([]byte(completeDocument))
	require.NoError(t, err)
	actual, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	require.NoError(t, err)
	require.Equal(t, ListSpans(t, expected), ListSpans(t, actual))

	trace := mergeFragments(t, request)
	rendered, err := otlpjson.AppendJSON(nil, trace.Data)
	require.NoError(t, err)
	require.JSONEq(t, completeDocument, string(rendered))
}

func TestTranscodeAcceptsAlternativeSpellings(t *testing.T) {
	for alternative, usual := range map[string]string{
		`"span_id":"EEE19B7EC3C1B174"`:                       `"spanId":"eee19b7ec3c1b174"`,
		`"start_time_unix_nano":1544712660000000001`:         `"startTimeUnixNano":"1544712660000000001"`,
		`"endTimeUnixNano":1.544712660000000001e18`:          `"endTimeUnixNano":"1544712660000000001"`,
		`"kind":"SPAN_KIND_CLIENT","flags":"1.0"`:            `"kind":3,"flags":1`,
		`"status":{"code":"STATUS_CODE_ERROR"}`:              `"status":{"code":2}`,
		`"n\u0061me":"x","links":null,"":1,"new":[{"a":{}}]`: `"name":"x"`,
		`"name":"\ud800"`:                                    `"name":"\ufffd"`,
		`"attributes":[{"value":{"bytesValue":"-_8"}}]`:      `"attributes":[{"value":{"bytesValue":"+/8="}}]`,
	} {
		require.Equal(t, transcodeDocument(t, wrapSpanMembers(usual)),
			transcodeDocument(t, otlpjson.ByteOrderMark+wrapSpanMembers(alternative)+"\r\n"), alternative)
	}
	require.Empty(t, transcodeDocument(t, ""))
}

func TestInvalidJSONIDRejectsOnlyItsSpan(t *testing.T) {
	for _, member := range []string{
		`"traceId":"abcd"`, `"traceId":"W47/95gDgQPSabYzgT/GDA=="`, `"spanId":"eee19b7ec3c1b1745"`, `"spanId":""`,
		`"parentSpanId":"z"`, `"links":[{"traceId":"0"}]`,
	} {
		request := transcodeDocument(t, wrapSpanMembers(validSpanMembers+","+member+"},{"+validSpanMembers))
		require.Len(t, scanSpans(t, request, newRules()), 1, member)
	}
}

func listInvalidDocuments() map[string]string {
	deepValue := strings.Repeat(`{"arrayValue":{"values":[`, wire.MaxNesting+1)
	return map[string]string{
		`{"resourceSpans":[`:   "unexpected EOF",
		`[]`:                   "expected an object",
		`{"resourceSpans":{}}`: `"/resourceSpans": expected an array`,
		`{} {}`:                "unexpected data after the request",
		`{"resourceSpans":[{"scopeSpans":[{"spans":[[]]}]}]}`:            `spans/0": expected an object`,
		wrapSpanMembers(`"name":[1,]`):                                   "invalid character",
		wrapSpanMembers(`"attributes":[{"key":"a","value":` + deepValue): "depth limit of 64",
	}
}

func TestTranscodeNamesTheCauseOfAnInvalidDocument(t *testing.T) {
	for document, expected := range listInvalidDocuments() {
		_, err := otlpjson.TranscodeJSON(nil, []byte(document))
		require.ErrorContains(t, err, expected, document)
	}
}

// A one-byte change of a compact document must have the same result as with white space, which no fast path accepts.
func TestEditedDocumentsAreValidatedLikeIndentedOnes(t *testing.T) {
	document := wrapSpanMembers(`"name":"a\nb","kind":2,"flags":10,"links":null,"new":[1,{}],` +
		`"attributes":[{"key":"k","value":{"stringValue":"0123456789"}},{"key":"","value":{"boolValue":true}},` +
		`{"key":"i","value":{"intValue":"7"}},{"key":"l","value":{"intValue":"923372036854775807"}},` +
		`{"key":"s","value":{"stringValue":"` + strings.Repeat("s", 128) + `"}}],` +
		`"events":[{"name":"e","droppedAttributesCount":1},{"name":"f","droppedAttributesCount":2147483647}]`)
	for index := range document {
		for _, replacement := range append(strings.Split("\"\\{}[],: \t01.e-nx\x00\x1f\x7f\xff", ""), "", ",,", "},") {
			edited := []byte(document[:index] + replacement + document[index+1:])
			actual, err := otlpjson.TranscodeJSON(nil, edited)
			var indented bytes.Buffer
			if json.Indent(&indented, edited, "", " ") != nil {
				require.Error(t, err, "%q", edited)
				continue
			}
			expected, expectedError := otlpjson.TranscodeJSON(nil, indented.Bytes())
			require.Equal(t, expectedError, err, "%q", edited)
			require.Equal(t, expected, actual, "%q", edited)
		}
	}
}
