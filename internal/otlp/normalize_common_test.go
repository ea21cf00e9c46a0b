package otlp

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// requireCommonFormIsNormal changes each byte of data, which is common, to each value.
func requireCommonFormIsNormal(t *testing.T, message messageType, data []byte) {
	_, isCommon := appendCommonMessage(nil, message, data, 0)
	require.True(t, isCommon)
	for offset := range data {
		changed := slices.Clone(data)
		for value := range 256 {
			changed[offset] = byte(value)
			if actual, isCommon := appendCommonMessage([]byte{1}, message, changed, 0); isCommon {
				require.NoError(t, validateMessage(message, changed, 0))
				require.Equal(t, normalForm.appendMessage([]byte{1}, message, changed), actual)
			}
		}
	}
}

func TestCommonRequestIsNormalizedForEveryChangedByte(t *testing.T) {
	request, err := TranscodeJSON(nil, []byte(`{"resourceSpans":[{"resource":{},"schemaUrl":"u","scopeSpans":[{"spans":[{
		"spanId":"0000000000000001","name":"é","kind":300,"startTimeUnixNano":"1","flags":1,"status":{"code":-1},
		"droppedLinksCount":4000000000,"attributes":[
			{"key":"a","value":{"stringValue":"x"}},{"key":"b","value":{"boolValue":false}},
			{"key":"c","value":{"intValue":"200"}},{"key":"d","value":{"doubleValue":1.5}},
			{"key":"e","value":{"arrayValue":{"values":[{"bytesValue":"EAE="},{}]}}}]}]}]}]}`))
	require.NoError(t, err)
	request, err = Normalize(request)
	require.NoError(t, err)
	requireCommonFormIsNormal(t, tracesDataMessage, request)

	// The Collector's encoder writes the fields of every message last to first.
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	require.NoError(t, err)
	request, err = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	requireCommonFormIsNormal(t, tracesDataMessage, request)
}

func TestCommonSpanIsNormalizedForEveryChangedByte(t *testing.T) {
	encodeAttribute := func(key string, value ...byte) []byte {
		attribute := appendBytesField(appendBytesField(nil, tagKey, []byte(key)), tagValue, value)
		return appendBytesField(nil, tagSpanAttribute, attribute)
	}
	// The fields are out of order, and the parent ID and the end time have their default values.
	span := slices.Concat(
		[]byte{tagSpanName, 1, 'n', tagParentID, 0, tagStartTime, 1, 0, 0, 0, 0, 0, 0, 0, tagSpanKind, 2},
		encodeAttribute("first.key", tagStringValue, 2, 'a', 'b'), encodeAttribute("k", tagBoolValue, 1),
		encodeAttribute("code", tagIntValue, 0xc8, 1), encodeAttribute("last.key", tagStringValue, 1, 'c'),
		[]byte{tagStatus, 0, tagEndTime, 0, 0, 0, 0, 0, 0, 0, 0})
	requireCommonFormIsNormal(t, spanMessage, span)
}
