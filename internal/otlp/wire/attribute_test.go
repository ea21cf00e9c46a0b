package wire

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

func encodePlainEvent(t *testing.T) []byte {
	event := &tracepb.Span_Event{TimeUnixNano: 1, Name: "n", DroppedAttributesCount: 1}
	for _, value := range []*commonpb.AnyValue{
		{Value: &commonpb.AnyValue_StringValue{StringValue: "text"}},
		{Value: &commonpb.AnyValue_BoolValue{BoolValue: true}},
		{Value: &commonpb.AnyValue_DoubleValue{DoubleValue: 1}},
		{Value: &commonpb.AnyValue_IntValue{IntValue: 1 << 55}},
		{Value: &commonpb.AnyValue_IntValue{IntValue: 200}},
	} {
		event.Attributes = append(event.Attributes, &commonpb.KeyValue{Key: "k", Value: value})
	}
	encoded, err := proto.Marshal(event)
	require.NoError(t, err)
	return slices.Grow(encoded, 512)
}

// reverseFields returns message with its fields, and those of its attributes, in the order of pdata.
func reverseFields(message []byte, attributeTag uint64) (reversed []byte) {
	reader := FieldReader{Data: message}
	for offset := 0; reader.ReadField(); offset = reader.End {
		field := message[offset:reader.End]
		if reader.Tag == attributeTag {
			field = AppendBytesField(nil, byte(attributeTag), reverseFields(reader.GetValue(), 0))
		}
		reversed = slices.Concat(field, reversed)
	}
	return slices.Grow(reversed, 512)
}

func TestFastPathsSkipOnlyValidEvents(t *testing.T) {
	checkEditedEvents(t, encodePlainEvent(t))
	checkEditedEvents(t, reverseFields(encodePlainEvent(t), TagEventAttribute))
}

func checkEditedEvents(t *testing.T, event []byte) {
	require.True(t, SkipPlainEvent(event))
	checkEvent := func(candidate []byte) {
		if !SkipPlainEvent(candidate) && ValidateMessage(EventMessage, candidate, 0) != nil {
			return
		}
		if err := proto.Unmarshal(candidate, new(tracepb.Span_Event)); err != nil {
			require.ErrorContains(t, err, "UTF-8", "%x", candidate)
		}
	}
	for offset, original := range event {
		for value := range 256 {
			event[offset] = byte(value)
			checkEvent(event)
			checkEvent(event[:offset+1])
		}
		event[offset] = original
	}
}

func TestMeasureShortVarint(t *testing.T) {
	for bit := range 64 {
		var encoded [binary.MaxVarintLen64]byte
		expected := binary.PutUvarint(encoded[:], 1<<bit)
		if expected > 8 {
			expected = 0
		}
		require.Equal(t, expected, measureShortVarint(binary.LittleEndian.Uint64(encoded[:])))
	}
}
