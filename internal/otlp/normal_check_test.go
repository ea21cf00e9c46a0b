package otlp

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIsNormalAgreesWithNormalizeForEveryChangedByte(t *testing.T) {
	request, err := TranscodeJSON(nil, []byte(`{"resourceSpans":[{"resource":{},"schemaUrl":"u","scopeSpans":[{"spans":[{
		"spanId":"0000000000000001","name":"é","kind":300,"startTimeUnixNano":"1","flags":1,"status":{"code":-1},
		"droppedLinksCount":4000000000,"attributes":[
			{"key":"a","value":{"stringValue":"x"}},{"key":"b","value":{"boolValue":false}},
			{"key":"c","value":{"intValue":"200"}},{"key":"d","value":{"doubleValue":1.5}},
			{"key":"e","value":{"arrayValue":{"values":[{"bytesValue":"EAE="},{}]}}}]}]}]}]}`))
	require.NoError(t, err)
	request, err = Normalize(request)
	require.NoError(t, err)
	require.True(t, isNormal(tracesDataMessage, request, 0))
	for offset := range request {
		changed := slices.Clone(request)
		for value := range 256 {
			if changed[offset] = byte(value); isNormal(tracesDataMessage, changed, 0) {
				normalized, err := Normalize(changed)
				require.NoError(t, err)
				require.Equal(t, normalized, changed)
			}
		}
	}
}

func TestLocatedFieldsEqualTheRewrittenSpanForEveryChangedByte(t *testing.T) {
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
	require.True(t, new(normalFields).locateFields(spanMessage, span, 0))
	for offset := range span {
		changed := slices.Clone(span)
		for value := range 256 {
			var fields normalFields
			if changed[offset] = byte(value); fields.locateFields(spanMessage, changed, 0) {
				require.NoError(t, validateMessage(spanMessage, changed, 0))
				expected := normalForm.appendMessage(nil, spanMessage, changed)
				require.Equal(t, expected, fields.appendFields(nil, changed))
				require.True(t, fields.needsCopy || slices.Equal(expected, changed))
			}
		}
	}
}
