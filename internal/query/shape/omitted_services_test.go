package shape

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

// buildTruncatedShape returns a flow of the service etl, whose shape omits the spans of tail.
func buildTruncatedShape(t *testing.T, tail ...otlp.SpanDescription) *Shape {
	var spans []otlp.SpanDescription
	for index := range uint64(3000) {
		spans = append(spans, otlp.SpanDescription{
			ID: index + 1, ParentID: min(index, 1), Service: "etl", Name: fmt.Sprint("step ", index),
			Kind: int32(ptrace.SpanKindClient),
		})
	}
	whole := buildStoredShape(t, append(spans, tail...), new(model.IdentityRules))
	require.True(t, whole.IsTruncated())
	return whole
}

// searchSingleSpan returns the results of both searches in whole for a trace of only span, while service is limited.
func searchSingleSpan(
	t *testing.T, whole *Shape, span otlp.SpanDescription, service string,
) (isFragment, lacksService bool) {
	rules := new(model.IdentityRules)
	torn := buildStoredShape(t, []otlp.SpanDescription{span}, rules)
	search, filter := NewFragmentSearch([]Parts{torn.ListParts()}), new(PartFilter)
	search.AddFlow(model.Fingerprint{1}, whole)
	if filter.AddFlow(whole); len(search.Found) == 1 {
		require.True(t, filter.MayHaveWhole(torn.ListParts(), false))
	}
	return len(search.Found) == 1, mayLackService(whole, torn, service, rules)
}

func TestTruncatedFlowMarksOnlyOrphansOfItsServices(t *testing.T) {
	omitted := otlp.SpanDescription{ID: 5000, ParentID: 3000, Service: "database", Name: "query"}
	whole := buildTruncatedShape(t, omitted)
	isFragment, lacksService := searchSingleSpan(t, whole, omitted, "etl")
	require.True(t, isFragment && lacksService)
	for _, unrelated := range []otlp.SpanDescription{
		{ID: 1, ParentID: 9, Service: "other", Name: "query"}, {ID: 1, Service: "database", Name: "vacuum"},
	} {
		isFragment, lacksService = searchSingleSpan(t, whole, unrelated, "etl")
		assert.False(t, isFragment, unrelated.Service)
		assert.False(t, lacksService, unrelated.Service)
	}
}

func TestTruncatedFlowMarksItsRootOnlyForALimitOfItsServices(t *testing.T) {
	whole := buildTruncatedShape(t, otlp.SpanDescription{ID: 5000, ParentID: 3000, Service: "database"})
	for service, expected := range map[string]bool{"database": true, "batch": false} {
		_, lacksService := searchSingleSpan(t, whole, otlp.SpanDescription{ID: 1, Service: "etl", Name: "step 0"}, service)
		require.Equal(t, expected, lacksService, service)
	}
}

func TestOmittedServicesBeyondTheSizeLimitAreRecognized(t *testing.T) {
	var tail []otlp.SpanDescription
	for index := range uint64(1000) {
		tail = append(tail, otlp.SpanDescription{ID: 5000 + index, ParentID: 2, Service: fmt.Sprint("service-", index)})
	}
	tail = append(tail, otlp.SpanDescription{ID: 3000, Service: "callee", Kind: int32(ptrace.SpanKindServer)})
	whole := buildTruncatedShape(t, tail...)
	require.Less(t, len(whole.omitted), len(tail)/2)
	for _, span := range tail[len(tail)-2:] {
		isFragment, lacksService := searchSingleSpan(t, whole, span, "etl")
		require.True(t, isFragment && lacksService, span.Service)
	}
}
