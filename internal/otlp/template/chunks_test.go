package template

import (
	"bytes"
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

// drawTemplate returns a template with constants and digits, and one of its spans.
func drawTemplate(random *rand.Rand) (definition Definition, span []byte) {
	var builder Builder
	for _, kind := range []Kind{TraceID, SpanID, StartTime, EndTime} {
		size := Part{Kind: kind}.getSize()
		builder.AddFixedField([]byte{byte(kind)}, kind, size)
		span = append(append(span, byte(kind)), drawDigits(random, size)...)
		prefix, digits := bytes.Repeat([]byte{'-'}, random.IntN(50)), drawDigits(random, random.IntN(50))
		field := slices.Concat(prefix, digits)
		earlier := slices.Concat(prefix, bytes.Repeat([]byte{DigitPlaceholder}, len(digits)))
		if builder.TryAddDigits(field, earlier, 0, len(field)) {
			span = append(span, field...)
		}
	}
	return builder.Finish(), slices.Grow(span, Padding)
}

func TestAssemblyEqualsPortableCodeAndAcceptsOnlyWhatIsRebuilt(t *testing.T) {
	random, matchCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 20_000 {
		definition, span := drawTemplate(random)
		matcher, isEdited := NewMatcher(definition), random.IntN(2) == 0
		if isEdited {
			span[random.IntN(len(span))] = byte(random.IntN(256))
		}
		var match Match
		var expected [maxDigitsSize + Padding]byte
		isMatch := matcher.MatchSpan(span, make([]byte, 0, MaxPackedSize+Padding), &match)
		require.Equal(t, matchChunksPortably(&matcher, span[:len(span)+Padding], &match.shifts, &expected), isMatch)
		require.True(t, isMatch || isEdited)
		if isMatch {
			matchCount++
			require.Equal(t, expected[:matcher.digitsSize], match.Packed)
			rebuilt, err := new(Rebuilder).RebuildSpan(definition, &match.Values, nil)
			require.NoError(t, err)
			require.Equal(t, span, rebuilt)
		}
	}
	require.Less(t, matchCount, 15_000)
}
