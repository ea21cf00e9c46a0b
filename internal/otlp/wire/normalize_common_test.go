package wire_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/wire"
)

// requireCommonFormIsNormal changes each byte of data, which is common, to each value.
func requireCommonFormIsNormal(t *testing.T, message wire.MessageType, data []byte) {
	_, isCommon := wire.AppendCommonMessage(nil, message, data, 0)
	require.True(t, isCommon)
	for offset := range data {
		changed := slices.Clone(data)
		for value := range 256 {
			changed[offset] = byte(value)
			if actual, isCommon := wire.AppendCommonMessage([]byte{1}, message, changed, 0); isCommon {
				require.NoError(t, wire.ValidateMessage(message, changed, 0))
				require.Equal(t, wire.NormalForm.AppendMessage([]byte{1}, message, changed), actual)
			}
		}
	}
}

func TestCommonRequestIsNormalizedForEveryChangedByte(t *testing.T) {
	request, err := otlpjson.TranscodeJSON(nil, []byte(`{"resourceSpans":[{"resource":{},"schemaUrl":"u",
		"scopeSpans":[{"spans":[{
		"spanId":"0000000000000001","name":"é","kind":300,"startTimeUnixNano":"1","flags":1,"status":{"code":-1},
		"droppedLinksCount":4000000000,"attributes":[
			{"key":"a","value":{"stringValue":"x"}},{"key":"b","value":{"boolValue":false}},
			{"key":"c","value":{"intValue":"200"}},{"key":"d","value":{"doubleValue":1.5}},
			{"key":"e","value":{"arrayValue":{"values":[{"bytesValue":"EAE="},{}]}}}]}]}]}]}`))
	require.NoError(t, err)
	request, err = wire.Normalize(request)
	require.NoError(t, err)
	requireCommonFormIsNormal(t, wire.TracesDataMessage, request)

	// The Collector's encoder writes the fields of every message last to first.
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	require.NoError(t, err)
	request, err = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	requireCommonFormIsNormal(t, wire.TracesDataMessage, request)
}

func TestCommonSpanIsNormalizedForEveryChangedByte(t *testing.T) {
	encodeAttribute := func(key string, value ...byte) []byte {
		attribute := wire.AppendBytesField(wire.AppendBytesField(nil, wire.TagKey, []byte(key)), wire.TagValue, value)
		return wire.AppendBytesField(nil, wire.TagSpanAttribute, attribute)
	}
	// The fields are out of order, and the parent ID and the end time have their default values.
	span := slices.Concat(
		[]byte{wire.TagSpanName, 1, 'n', wire.TagParentID, 0, wire.TagStartTime, 1, 0, 0, 0, 0, 0, 0, 0, wire.TagSpanKind, 2},
		encodeAttribute("first.key", wire.TagStringValue, 2, 'a', 'b'), encodeAttribute("k", wire.TagBoolValue, 1),
		encodeAttribute("code", wire.TagIntValue, 0xc8, 1), encodeAttribute("last.key", wire.TagStringValue, 1, 'c'),
		[]byte{wire.TagStatus, 0, wire.TagEndTime, 0, 0, 0, 0, 0, 0, 0, 0})
	requireCommonFormIsNormal(t, wire.SpanMessage, span)
}
