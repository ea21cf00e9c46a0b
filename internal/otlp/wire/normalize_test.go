package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	"google.golang.org/protobuf/proto"
)

func TestOccurrencesOfOneofMembersAreNormalizedLikeProtobuf(t *testing.T) {
	encodeValue := func(value *commonpb.AnyValue) []byte {
		data, err := proto.Marshal(value)
		require.NoError(t, err)
		return data
	}
	var members [][]byte
	for _, text := range []string{"first", "second"} {
		scalar := &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: text}}
		array := &commonpb.ArrayValue{Values: []*commonpb.AnyValue{scalar}}
		list := &commonpb.KeyValueList{Values: []*commonpb.KeyValue{{Key: text, Value: scalar}}}
		members = append(members, encodeValue(scalar),
			encodeValue(&commonpb.AnyValue{Value: &commonpb.AnyValue_ArrayValue{ArrayValue: array}}),
			encodeValue(&commonpb.AnyValue{Value: &commonpb.AnyValue_KvlistValue{KvlistValue: list}}))
	}
	for _, first := range members {
		for _, second := range members {
			for _, third := range members {
				data, expected := slices.Concat(first, second, third), &commonpb.AnyValue{}
				require.NoError(t, proto.Unmarshal(data, expected))
				require.Equal(t, encodeValue(expected), NormalForm.AppendMessage(nil, AnyValueMessage, data), "%v", expected)
				// Two occurrences of the enclosing array make mergeInPlace handle data.
				const tagArray, tagElement = 5<<3 | 2, 1<<3 | 2
				unknownField := []byte{15 << 3, 1}
				data = AppendBytesField(nil, tagElement, slices.Concat(first, unknownField, second, third, unknownField))
				data = slices.Repeat(AppendBytesField(nil, tagArray, data), 2)
				require.NoError(t, proto.Unmarshal(data, expected))
				require.Equal(t, encodeValue(expected), NormalForm.AppendMessage(nil, AnyValueMessage, data), "%v", expected)
			}
		}
	}
}
