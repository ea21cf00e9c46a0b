package shape

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
)

func TestEncodedSearchesExcludeOnlyWhatDecodingExcludes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"a", "Z", "k", "i", "@", "[", "`", "{", "É", "é", kelvinSign, capitalIWithDot, "\xff", "\xc1", "7"}
	drawText := func(maxCount int) (text string) {
		for range 1 + random.IntN(maxCount) {
			text += pieces[random.IntN(len(pieces))]
		}
		return text
	}
	drawShape := func() []byte {
		s := &Shape{}
		for index := range []int{1, 2, 3, 3, 3, 3000}[random.IntN(6)] {
			label := Label{Service: drawText(1), Name: drawText(2), Tags: []otlp.Tag{{Key: drawText(1), Value: drawText(2)}}}
			if random.IntN(30) == 0 {
				label.Name = strings.Repeat("-", maxStringSize) + label.Name
			}
			s.Labels, s.Nodes = append(s.Labels, label), append(s.Nodes, Node{Label: index, Parent: index - 1})
		}
		s.SpanCount = len(s.Nodes) + random.IntN(20)/19
		return s.AppendEncoding(nil)
	}
	excludedCount, unrelatedCount := 0, 0
	for range 1000 {
		encoded := drawShape()
		decoded, err := new(Decoder).DecodeInPlace(encoded)
		require.NoError(t, err)
		for _, filter := range []Filter{
			{Service: drawText(1)}, {Operation: drawText(2)}, {Tags: []string{drawText(1) + "=" + drawText(1)}},
			{Words: []string{strings.ToLower(drawText(2))}}, {Words: []string{strings.ToLower(drawText(1)), "z"}},
		} {
			if !filter.MayMatchEncoded(encoded, false) {
				require.False(t, filter.MatchesShape(decoded) || decoded.MayOmitLabels(false), "%+v in %q", filter, encoded)
				excludedCount++
			}
		}
		target, err := new(Decoder).Decode(drawShape())
		require.NoError(t, err)
		if meter := NewDistanceMeter(target); !meter.MayBeRelated(encoded) {
			_, isRelated := meter.MeasureDistance(decoded)
			require.False(t, isRelated)
			unrelatedCount++
		}
	}
	require.Greater(t, excludedCount, 1000)
	require.Greater(t, unrelatedCount, 100)
}
