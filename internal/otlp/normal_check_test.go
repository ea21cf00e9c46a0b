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
