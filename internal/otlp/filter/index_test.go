package filter_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/otlptest"
)

func parseConcealed(t *testing.T, text string) *filter.Filter {
	concealed, err := filter.Conceal(text)
	require.NoError(t, err)
	parsed, err := filter.ParseConcealed(concealed)
	require.NoError(t, err)
	return parsed
}

func TestIndexAgreesWithTheEvaluationOfEachFilter(t *testing.T) {
	operators, counts := regexp.MustCompile(`[=!]~|[!<>]=|[<>]`), map[bool]int{}
	for seed := range uint64(300) {
		g := generator{rand.New(rand.NewPCG(seed, 3))}
		filters := make([]*filter.Filter, g.IntN(2*filter.MaxSetSize))
		for position := range filters {
			expression, _ := g.drawExpression(2)
			filters[position] = parseConcealed(t, "{"+operators.ReplaceAllString(expression, "=")+"}")
		}
		data := otlptest.EncodeField(1, otlptest.EncodeField(2, otlptest.EncodeField(2, encodeMessage(t, g.drawSpan()))),
			otlptest.EncodeField(1, encodeMessage(t, &resourcepb.Resource{Attributes: g.drawAttributes()})))
		data = otlptest.MutateEncoding(g.Rand, data, 20)
		index, expected := filter.NewIndex(filters), false
		for first, added := range slices.Backward(filters) {
			expected = expected || filter.NewSet(added).MatchTraces(data) != 0
			require.Equal(t, expected, index.HasMatch(data, first), "seed %d, first %d", seed, first)
			counts[expected]++
		}
	}
	require.Greater(t, min(counts[false], counts[true]), 500)
}

func TestIndexEvaluatesOnlyTheFiltersWhoseValuesATraceHas(t *testing.T) {
	filters := make([]*filter.Filter, 1000)
	for user := range filters {
		filters[user] = parseConcealed(t, fmt.Sprintf(`{ .tenant = 1 && (.user = %d || .payer = %[1]d) }`, user))
	}
	index := filter.NewIndex(filters)
	encodeTrace := func(user uint64) []byte {
		return otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1,
			otlptest.EncodeAttribute(9, "tenant", otlptest.EncodeVarint(3, 1)),
			otlptest.EncodeAttribute(9, "user", otlptest.EncodeVarint(3, user))))
	}
	require.Zero(t, index.CountCandidates(encodeTrace(1000)))
	require.Equal(t, 1, index.CountCandidates(encodeTrace(999)))
	require.True(t, index.HasMatch(encodeTrace(999), 0))
}
