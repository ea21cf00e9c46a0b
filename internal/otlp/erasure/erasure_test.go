package erasure_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
)

// removeWithPdata is the reference for erasure.RemoveContent.
func removeWithPdata(traces ptrace.Traces) {
	for _, resource := range traces.ResourceSpans().All() {
		resource.Resource().Attributes().RemoveIf(func(key string, _ pcommon.Value) bool { return key != "service.name" })
		for _, scope := range resource.ScopeSpans().All() {
			scope.Scope().Attributes().Clear()
			for _, span := range scope.Spans().All() {
				span.Attributes().Clear()
				span.Events().RemoveIf(func(ptrace.SpanEvent) bool { return true })
				span.Status().SetMessage("")
				for _, link := range span.Links().All() {
					link.Attributes().Clear()
				}
			}
		}
	}
}

func TestRemoveContentAgreesWithPdata(t *testing.T) {
	spanCount := 0
	for seed := range uint64(500) {
		request := otlptest.SpanVariations{Rand: rand.New(rand.NewPCG(seed, 0))}.DrawRequest()
		expected, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
		if err != nil {
			continue
		}
		removeWithPdata(expected)
		remainder := erasure.RemoveContent(request)
		actual, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(remainder)
		require.NoError(t, err)
		require.Equal(t, otlptest.ListSpans(t, expected), otlptest.ListSpans(t, actual), "seed %d", seed)
		require.Equal(t, remainder, erasure.RemoveContent(remainder))
		spanCount += actual.SpanCount()
	}
	require.Greater(t, spanCount, 1000)
}

func TestRemoveContentDropsUnknownFields(t *testing.T) {
	require.Equal(t, otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1)),
		erasure.RemoveContent(otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, otlptest.EncodeString(99, "secret")))))
}

func TestEachErasureSelectsOnlyTheTracesThatOpenedBeforeIt(t *testing.T) {
	const count = 3 * filter.MaxSetSize
	var erasures []*model.Erasure
	for number := uint64(1); number <= count; number++ {
		concealed, err := filter.Conceal(fmt.Sprintf("{ .user = %d }", number))
		require.NoError(t, err)
		erasures = append(erasures, &model.Erasure{Time: model.Time(10 * number), Filter: concealed},
			&model.Erasure{Time: model.Time(10 * number), TraceIDs: []model.TraceID{otlptest.NewTraceID(number)}})
	}
	set := erasure.NewSet(erasures)
	encodeTrace := func(id, user uint64) []byte {
		return otlptest.EncodeRequest(otlptest.EncodeSpan(id, 1),
			otlptest.EncodeSpan(id, 2, otlptest.EncodeAttribute(9, "user", otlptest.EncodeVarint(3, user))))
	}
	for number := uint64(1); number <= count; number++ {
		for _, trace := range [][]byte{encodeTrace(number, 1000), encodeTrace(1000, number)} {
			require.True(t, set.SelectsPart(model.Time(10*number-1), trace))
			require.False(t, set.SelectsPart(model.Time(10*number), trace))
		}
	}
	require.False(t, set.SelectsPart(1, encodeTrace(1000, 1000)))
}
