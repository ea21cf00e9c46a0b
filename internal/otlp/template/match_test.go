package template

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawDigits(random *rand.Rand, count int) (digits []byte) {
	for range count {
		digits = append(digits, "0123456789abcdef"[random.IntN(16)])
	}
	return digits
}

func encodeField(tag byte, content []byte) []byte {
	return append(binary.AppendUvarint([]byte{tag}, uint64(len(content))), content...)
}

// drawField adds a field with digits, a time or a slot to builder, and returns it. It returns nil if it adds nothing.
func drawField(random *rand.Rand, builder *Builder) (field []byte) {
	prefix, isAdded := bytes.Repeat([]byte{'-'}, random.IntN(50)), true
	text := bytes.Repeat(drawDigits(random, 1), random.IntN(1<<random.IntN(1+random.IntN(17))))
	switch random.IntN(4) {
	case 0:
		field = slices.Concat(prefix, drawDigits(random, random.IntN(50)))
		earlier := slices.Concat(prefix, bytes.Repeat([]byte{DigitPlaceholder}, len(field)-len(prefix)))
		isAdded = builder.TryAddDigits(field, earlier, 0, len(field))
	case 1:
		field = binary.LittleEndian.AppendUint64(prefix, random.Uint64()>>random.IntN(64))
		isAdded = builder.TryAddEvent(field, field, len(prefix))
	case 2:
		value := encodeField(2, encodeField(stringTag+byte(random.IntN(2)), text))
		field = encodeField(1, slices.Concat(prefix, value))
		valueStart := len(field) - len(value)
		isAdded = len(prefix)+len(value) <= MaxFieldSize &&
			builder.TryAddValueSlot(field, valueStart-len(prefix), valueStart+1, len(field))
	default:
		field = encodeField(3, text)
		builder.AddFieldSlot(3)
	}
	if !isAdded {
		return nil
	}
	return field
}

// drawTemplate returns a template and one of its spans.
func drawTemplate(random *rand.Rand) (definition Definition, span []byte) {
	var builder Builder
	for _, kind := range []Kind{ParentID, TraceID, SpanID, StartTime, EndTime}[random.IntN(2):] {
		value := make([]byte, Part{Kind: kind}.getSize())
		binary.LittleEndian.PutUint64(value[len(value)-8:], random.Uint64()>>random.IntN(64))
		builder.AddFixedField([]byte{byte(kind)}, kind, len(value))
		span = slices.Concat(span, []byte{byte(kind)}, value, drawField(random, &builder))
	}
	return builder.Finish(), span
}

// checkMatch requires that the assembly and the portable code agree, and accept only what is rebuilt exactly.
func checkMatch(t *testing.T, definition Definition, span []byte) (isMatch bool) {
	span = slices.Concat(span, bytes.Repeat([]byte{'1'}, Padding))[: len(span) : len(span)+Padding]
	var actual, expected Match
	var packed, expectedPacked [MaxPackedSize + Padding]byte
	matcher := NewMatcher(definition, MaxFieldSize)
	literals, expectedLiterals := make([]byte, cap(span)+1), make([]byte, cap(span))
	isMatch = matcher.MatchSpan(span, literals[:0:cap(span)], &packed, &actual)
	require.Zero(t, literals[cap(span)], "the matcher wrote past the capacity of literals")
	require.Equal(t, matchSpanPortably(&matcher, span, expectedLiterals, &expectedPacked, &expected), isMatch)
	if !isMatch {
		return false
	}
	require.Equal(t, expected, actual)
	values := Values{
		TraceID: &actual.TraceID, SpanID: actual.SpanID, ParentID: actual.ParentID,
		StartTime: actual.StartTime, EndTime: actual.EndTime, Packed: packed[:actual.PackedSize],
	}
	require.Equal(t, expectedPacked[:actual.PackedSize], values.Packed)
	require.Equal(t, expectedLiterals[:actual.LiteralSize], literals[:actual.LiteralSize])
	rebuilt, err := new(Rebuilder).RebuildSpan(definition, &values, literals[:actual.LiteralSize])
	require.NoError(t, err)
	require.Equal(t, span, rebuilt)
	layout := NewLayout(definition)
	require.Equal(t, len(span), layout.MeasureSpan(&values, literals[:actual.LiteralSize],
		func([]byte, byte) bool { return true }))
	return true
}

func TestAssemblyEqualsPortableCodeAndAcceptsOnlyWhatIsRebuilt(t *testing.T) {
	const templateCount = 4000
	random, matchCount := rand.New(rand.NewPCG(1, 1)), 0
	for range templateCount {
		definition, span := drawTemplate(random)
		require.True(t, checkMatch(t, definition, span))
		require.False(t, checkMatch(t, definition, span[:random.IntN(len(span))]))
		if span[random.IntN(len(span))] ^= 1 << random.IntN(8); checkMatch(t, definition, span) {
			matchCount++
		}
	}
	require.InDelta(t, templateCount/2, matchCount, templateCount/4)
}

// FuzzMatchSpan replaces a range of a span that matches.
func FuzzMatchSpan(f *testing.F) {
	f.Add(uint64(1), uint16(20), uint8(1), []byte{0x80, 0})
	f.Fuzz(func(t *testing.T, seed uint64, offset uint16, size uint8, replacement []byte) {
		definition, span := drawTemplate(rand.New(rand.NewPCG(seed, 2)))
		start := int(offset) % len(span)
		checkMatch(t, definition, slices.Replace(span, start, min(start+int(size), len(span)), replacement...))
	})
}
