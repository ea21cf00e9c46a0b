package shape

import (
	"encoding/binary"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
)

func TestBuilderKeepsTheTopOfALargeTrace(t *testing.T) {
	const spanCount = 300_000
	var builder Builder
	var whole []byte
	rules := new(model.IdentityRules)
	// The spans form a binary tree and arrive leaves first. One leaf seems to start before the root.
	for id := uint64(spanCount); id > 0; id-- {
		data := otlptest.EncodeRequest(otlptest.EncodeSpan(1, id,
			otlptest.EncodeField(4, binary.BigEndian.AppendUint64(nil, id/2)),
			otlptest.EncodeString(5, strconv.FormatUint(id, 10)), otlptest.EncodeFixed64(7, id%spanCount)))
		require.NoError(t, builder.AddSpans(data, rules))
		require.Less(t, len(builder.spans), spanCount/2)
		whole = append(whole, data...)
	}
	described, err := otlp.DescribeTrace(whole, rules)
	require.NoError(t, err)
	expected := Build(described, 0)
	require.Equal(t, expected.AppendEncoding(nil), builder.Encode(spanCount, 0))
}

func TestBuilderListsTheServicesOfTrimmedSpans(t *testing.T) {
	const spanCount = 200_000
	builder := Builder{spans: []otlp.SpanDescription{newSpan(1, 0, "etl", "run")}}
	for id := uint64(2); id < spanCount; id++ {
		builder.spans = append(builder.spans, newSpan(id, 1, "etl", "step"))
	}
	last := newSpan(spanCount, 1, "database", "commit")
	last.StartTime = math.MaxUint64
	builder.spans = append(builder.spans, last)
	builder.trimSpans()
	decoded, err := new(Decoder).Decode(builder.Encode(spanCount, 0))
	require.NoError(t, err)
	require.Equal(t, omittedServices{"etl": false, "database": false}, decoded.getOmittedServices())
}

func TestFilterMatchesConditionsInDifferentParts(t *testing.T) {
	filter := &Filter{Service: "a", Operation: "get", Tags: []string{"code=500"}, Words: []string{"put"}}
	for _, label := range []Label{
		{Service: "a", Name: "PUT"},
		{Service: "b", Name: "get", Tags: []otlp.Tag{{Key: "code", Value: "500"}}},
		{Service: "a", Name: "get"},
	} {
		require.False(t, filter.IsEmpty())
		filter = filter.RemoveMatched(&Shape{Labels: []Label{label}})
	}
	require.True(t, filter.IsEmpty())
}
