package filter_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/otlptest"
)

func TestTermsExcludeNoTraceThatMatches(t *testing.T) {
	excludedCount := 0
	for seed := range uint64(500) {
		g := generator{rand.New(rand.NewPCG(seed, 1))}
		set, texts, _ := g.drawSet(t)
		span := slices.Concat(encodeMessage(t, g.drawSpan()), drawElement(g, nil, encodeMessage(t, g.drawSpan())))
		data := otlptest.EncodeField(1, otlptest.EncodeField(2, otlptest.EncodeField(2, span)),
			otlptest.EncodeField(1, encodeMessage(t, &resourcepb.Resource{Attributes: g.drawAttributes()})))
		data = otlptest.MutateEncoding(g.Rand, data, 20)
		terms := map[uint64]bool{}
		filter.VisitTerms(data, func(term uint64) { terms[term] = true })
		for index, text := range texts {
			parsed, err := filter.Parse("{" + text + "}")
			require.NoError(t, err)
			mayMatch := parsed.MayMatch(func(equality filter.Equality) bool {
				term, hasTerm := equality.GetTerm()
				return !hasTerm || terms[term]
			})
			if !mayMatch {
				require.Zero(t, set.MatchTraces(data)>>index&1, "seed %d: {%s}", seed, text)
				excludedCount++
			}
		}
	}
	require.Greater(t, excludedCount, 100)
}

func TestTermsExcludeTracesThatAreLessThanHalfAsLongAsAFilterRequires(t *testing.T) {
	for _, duration := range []uint64{0, 1<<20 - 1, 1 << 20, 1<<30 - 1, 1 << 30, 1 << 62} {
		var spans []byte
		for _, length := range []uint64{duration, duration / 3} {
			span := &tracepb.Span{StartTimeUnixNano: 5, EndTimeUnixNano: 5 + length}
			spans = append(spans, otlptest.EncodeField(2, encodeMessage(t, span))...)
		}
		data, terms := otlptest.EncodeField(1, otlptest.EncodeField(2, spans)), map[uint64]bool{}
		filter.VisitTerms(data, func(term uint64) { terms[term] = true })
		for _, operator := range []string{"=", "!=", "<", "<=", ">", ">="} {
			for _, literal := range []uint64{0, duration / 3, duration, duration + 1, 1 << 20, 1 << 31} {
				parsed, err := filter.Parse(fmt.Sprintf("{ duration %s %dns }", operator, literal))
				require.NoError(t, err)
				mayMatch := parsed.MayMatch(func(equality filter.Equality) bool {
					term, hasTerm := equality.GetTerm()
					return !hasTerm || terms[term]
				})
				if filter.NewSet(parsed).MatchTraces(data) != 0 {
					require.True(t, mayMatch, "%d %s %d", duration, operator, literal)
				} else if operator[0] == '>' && literal >= max(2*duration, 1<<20) {
					require.False(t, mayMatch, "%d %s %d", duration, operator, literal)
				}
			}
		}
	}
}

// Search indexes store terms.
func TestTermsAreStable(t *testing.T) {
	var terms []uint64
	for _, equality := range []filter.Equality{
		{Key: "k", Value: "a"}, {Key: "k", Value: int64(2)}, {Key: "k", Value: 2.5}, {Key: "k", Value: true},
		{Field: filter.Name, Value: "a"}, {Field: filter.Status, Value: int64(2)},
	} {
		term, _ := equality.GetTerm()
		terms = append(terms, term)
	}
	require.Equal(t, []uint64{
		0x6bcddcc5b47c82b7, 0xfcbbaab4c2304c4e, 0x95fa2628e1af866d, 0x455dbe0c624f9b7b, 0x2dabcd20b1c1c8ce, 0xf047efff7c74f07,
	}, terms)
}
