package filter_test

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/otlptest"
)

func TestConcealedFilterMatchesAndSelectsLikeItsOriginal(t *testing.T) {
	operators, matchCount := regexp.MustCompile(`[=!]~|[!<>]=|[<>]`), 0
	for seed := range uint64(3000) {
		g := generator{rand.New(rand.NewPCG(seed, 2))}
		expression, _ := g.drawExpression(2)
		text := "{" + operators.ReplaceAllString(expression, "=") + "}"
		concealedText, err := filter.Conceal(text)
		require.NoError(t, err)
		require.NotRegexp(t, `"[ab]|2\.5|true`, concealedText)
		concealed, err := filter.ParseConcealed(concealedText)
		require.NoError(t, err, concealedText)
		data := otlptest.EncodeField(1, otlptest.EncodeField(2, otlptest.EncodeField(2, encodeMessage(t, g.drawSpan()))),
			otlptest.EncodeField(1, encodeMessage(t, &resourcepb.Resource{Attributes: g.drawAttributes()})))
		data = otlptest.MutateEncoding(g.Rand, data, 20)
		matches := filter.NewSet(parseValid(t, text), concealed).MatchTraces(data)
		require.Equal(t, matches&1, matches>>1, "seed %d: %s", seed, text)
		matchCount += int(matches & 1)

		// A search index has the low 32 bits of a term.
		terms := map[uint32]bool{}
		filter.VisitTerms(data, func(term uint64) { terms[uint32(term)] = true })
		hasTerm := func(equality filter.Equality) bool {
			term, isIndexed := equality.GetTerm()
			return !isIndexed || terms[uint32(term)]
		}
		require.Equal(t, parseValid(t, text).MayMatch(hasTerm), concealed.MayMatch(hasTerm), "seed %d: %s", seed, text)
	}
	require.Greater(t, matchCount, 300)
}

func TestConcealedFilterShowsNoValueAndIsNoOrdinaryFilter(t *testing.T) {
	const text = `{ .card=4111111111111111 && (name = "pay 7" || status = error) }`
	first, err := filter.Conceal(text)
	require.NoError(t, err)
	second, _ := filter.Conceal(text)
	require.NotEqual(t, first, second)
	require.Equal(t, `{ .card=? && (name = ? || status = error) }`, filter.OmitHashes(first))
	_, err = filter.Parse(first)
	require.ErrorContains(t, err, "invalid filter at column 9")
}
