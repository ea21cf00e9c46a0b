package otlp_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// countSpansByTemplate includes columns.Inline.
func countSpansByTemplate(t testing.TB, record []byte) map[columns.EntryID]int {
	var reader columns.Reader
	require.NoError(t, reader.DecodeRecord(record))
	counts := map[columns.EntryID]int{}
	for _, span := range reader.Spans {
		counts[reader.GetID(span.Reference)]++
	}
	return counts
}

func drawTagValue(random *rand.Rand) []byte {
	number := random.Uint64() >> random.IntN(64)
	return [...][]byte{
		nil, EncodeString(1, fmt.Sprintf("%04x", uint16(number))), EncodeString(1, fmt.Sprint("\xff", number)),
		EncodeString(1, strings.Repeat("x", random.IntN(300))), EncodeVarint(3, number), EncodeVarint(2, number%3),
		AppendPaddedVarint([]byte{3 << 3}, number%100, 1), EncodeFixed64(4, math.Float64bits(math.NaN())|number%2),
		slices.Concat(EncodeVarint(3, 1), EncodeString(1, "last")), EncodeNestedValue(2),
	}[random.IntN(10)]
}

// drawLabelFields returns the fields that decide a label. Each of repeatCount further ones may repeat an earlier one.
func drawLabelFields(random *rand.Rand, repeatCount int) []byte {
	drawFields := func() [][]byte {
		return [][]byte{
			EncodeString(5, fmt.Sprint([]string{"name ", "\xff"}[random.IntN(2)], random.IntN(1<<random.IntN(20)))),
			EncodeField(15, [][]byte{nil, EncodeString(2, "text"), EncodeVarint(3, random.Uint64N(4))}[random.IntN(3)]),
			EncodeAttribute(9, "a", drawTagValue(random)), EncodeAttribute(9, "other", drawTagValue(random)),
			EncodeAttribute(9, "b", drawTagValue(random)),
		}
	}
	return slices.Concat(slices.Concat(drawFields()...), slices.Concat(drawFields()[max(repeatCount-1, 0):repeatCount]...))
}

func TestLabelsFromTheSlotsOfASharedTemplateEqualThoseOfAParse(t *testing.T) {
	for seed := range uint64(12) {
		rules, random := NewVariationRules(), rand.New(rand.NewPCG(seed, 7))
		if seed%2 == 1 {
			rules.Previous = &model.IdentityRules{TagKeys: []string{"b", "other"}}
		}
		log := newColumnLog(rules)
		var record []byte
		for range 20 {
			var spans []byte
			for number := range uint64(20) {
				spans = append(spans, EncodeSpan(1+number, 1, EncodeVarint(6, 2), EncodeFixed64(7, 1), EncodeFixed64(8, 2),
					EncodeString(4, "parentID"), drawLabelFields(random, int(seed/2)))...)
			}
			resource := EncodeResource(fmt.Sprint("service ", random.IntN(2)), EncodeAttribute(1, "a", drawTagValue(random)))
			record, _ = log.checkRequest(t, EncodeField(1, resource, EncodeField(2, spans)))
		}
		require.NotContains(t, countSpansByTemplate(t, record), columns.Inline)
	}
}

func TestDamagedSlotsOfASharedTemplateNeverPanic(t *testing.T) {
	log, random := newColumnLog(NewVariationRules()), rand.New(rand.NewPCG(1, 9))
	derivation, err := otlp.NewColumnScanner(log.rules, log.readDefinition)
	require.NoError(t, err)
	failureCount := 0
	for range 200 {
		span := EncodeSpan(1, 1, EncodeFixed64(7, 1), EncodeFixed64(8, 2), drawLabelFields(random, 0))
		record, _ := log.checkRequest(t, EncodeRequest(span))
		for bit := range 8 * min(len(record), 40) {
			damaged := slices.Clone(record)
			damaged[len(record)-1-bit/8] ^= 1 << (bit % 8)
			if derivation.ScanRecord(damaged, new(summary.Batch)) != nil {
				failureCount++
			}
		}
	}
	require.Positive(t, failureCount)
}

func TestValuesOfEveryLengthShareATemplate(t *testing.T) {
	log := newColumnLog(newRules())
	var spans []byte
	for size := range 400 {
		spans = append(spans, EncodeSpan(1+uint64(size), 1, EncodeFixed64(7, 1), EncodeFixed64(8, 2),
			EncodeAttribute(9, "first", EncodeString(1, strings.Repeat("x", size))),
			EncodeAttribute(9, "second", EncodeString(1, strings.Repeat("y", size*size%9000))))...)
	}
	log.checkRequest(t, EncodeRequest(spans))
	size := log.dictionary.GetSize()
	record, _ := log.checkRequest(t, EncodeRequest(spans))
	require.LessOrEqual(t, len(countSpansByTemplate(t, record)), 2, "one span keeps the template with its constants")
	require.Less(t, log.dictionary.GetSize()-size, 1000, "only the resource and the scope are new")
}

func TestRepeatedStackTraceIsLoggedOnce(t *testing.T) {
	log, random := newColumnLog(newRules()), rand.New(rand.NewPCG(1, 8))
	stackTraces := []string{fmt.Sprint(random.Perm(300)), fmt.Sprint(random.Perm(300))}
	var record []byte
	for index := range 30 {
		record, _ = log.checkRequest(t, encodeNames(0, 1, 1, EncodeField(11, EncodeFixed64(1, uint64(index)),
			EncodeAttribute(3, "exception.stacktrace", EncodeString(1, stackTraces[index%2])))))
	}
	require.Less(t, len(record), 100)
}
