package otlp_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/filter"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
)

// drawID returns one of few values, so that equalities hold.
func drawID(random *rand.Rand) string {
	return fmt.Sprintf([]string{"id_%x0%x", "%x-%04x_", "%x.%x"}[random.IntN(3)], 9+random.IntN(2), 9+random.IntN(2))
}

func drawFilter(random *rand.Rand) string {
	drawComparison := func() string {
		field := []string{"span.a", "span.b", ".a", ".b", "resource.a", "event.a", "name"}[random.IntN(7)]
		return []string{
			fmt.Sprintf("%s = %q", field, drawID(random)), fmt.Sprintf("%s > %q", field, drawID(random)),
			"duration > 1ns", "status = error",
		}[max(random.IntN(8)-4, 0)]
	}
	return "{" + drawComparison() + []string{"&&" + drawComparison(), "||" + drawComparison(), ""}[random.IntN(3)] + "}"
}

// drawMatchingRequest returns one span, whose values have the formats that the seed of shape selects.
func drawMatchingRequest(random, shape *rand.Rand) []byte {
	drawText := func() string {
		format, isConstant, text := shape.Uint64N(4), shape.IntN(4) == 0, drawID(random)
		for isConstant && text != "id_90a" || format < 3 && !isConstant && len(text) != []int{6, 7, 3}[format] {
			text = drawID(random)
		}
		return text
	}
	fields := [][]byte{EncodeString(5, drawText()), EncodeFixed64(7, 1), EncodeFixed64(8, random.Uint64N(4))}
	for range shape.IntN(4) {
		fields = append(fields, EncodeAttribute(9, []string{"a", "b", "c"}[shape.IntN(3)], EncodeString(1, drawText())))
	}
	fields = append(fields, EncodeField(11, EncodeFixed64(1, 1), EncodeAttribute(3, "a", EncodeString(1, drawText()))),
		EncodeField(15, EncodeVarint(3, random.Uint64N(1+2*shape.Uint64N(2)))))
	return EncodeField(1, EncodeResource("shop", EncodeAttribute(1, "a", EncodeString(1, drawText()))),
		EncodeField(2, EncodeSpan(1, 1, fields...)))
}

func TestTemplatesMatchTheKeepRulesThatThePlainEvaluatorMatches(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		texts, filters := make([]string, filter.MaxSetSize), make([]*filter.Filter, filter.MaxSetSize)
		for index := range texts {
			var err error
			texts[index] = drawFilter(random)
			filters[index], err = filter.Parse(texts[index])
			require.NoError(t, err)
		}
		log, plain := newColumnLog(AddKeepRules(newDefaultRules(), texts...)), filter.NewSet(filters...)
		derived, err := otlp.NewColumnScanner(log.rules, log.readDefinition)
		require.NoError(t, err)
		for range 60 {
			request := drawMatchingRequest(random, rand.New(rand.NewPCG(seed, 1)))
			if seed%2 == 0 {
				request = RemarshalWithPdata(t, request)
			}
			var batch summary.Batch
			_, record, err := log.scanner.ScanAndEncode(request, log.rules, &batch, log.dictionary, make([]byte, 4096))
			require.NoError(t, err)
			require.Equal(t, plain.MatchTraces(request), summary.Run(batch.Runs).GetMatches(), "seed %d", seed)
			log.addRecord(t, record)
			require.NoError(t, derived.ScanRecord(record, &batch))
			require.Equal(t, plain.MatchTraces(request), summary.Run(batch.Runs).GetMatches(), "seed %d", seed)
		}
	}
}
