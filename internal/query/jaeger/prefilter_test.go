package jaeger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/filter"
	otlpwire "flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/viewer"
	"flowdedup/internal/query/wire"
)

func matchPrefilter(t *testing.T, search *traceSearch, data []byte, rules ...model.NameRule) bool {
	parsed, err := filter.Parse(search.buildPrefilter(model.IdentityHistory{{NameRules: rules}}))
	require.NoError(t, err)
	return filter.NewSet(parsed).MatchTraces(data) != 0
}

func TestPrefilterAcceptsEveryTagThatIsShown(t *testing.T) {
	values := []any{
		"visa", "", "12", "a \"b\"\\\n", "\xff", "[x", true, false, 0, -7, math.MaxInt64, 1<<53 + 1, 0.1, 200.0, 1e300,
		float64(1 << 62), 5e-324, math.NaN(), math.Inf(-1), []byte("raw"), []byte{}, nil,
		[]any{1, "a"}, map[string]any{"a": 1},
	}
	for index, value := range values {
		traces := ptrace.NewTraces()
		resource := traces.ResourceSpans().AppendEmpty()
		scope := resource.ScopeSpans().AppendEmpty()
		span := scope.Spans().AppendEmpty()
		require.NoError(t, resource.Resource().Attributes().FromRaw(map[string]any{"service.name": value, "shared": value}))
		require.NoError(t, span.Attributes().FromRaw(map[string]any{`a "key"`: value, "": value, "\xfe": 1, "shared": "own"}))
		require.NoError(t, span.Events().AppendEmpty().Attributes().FromRaw(map[string]any{"reason": value}))
		span.Events().At(0).SetName("retry")
		span.SetKind(ptrace.SpanKind(index % 7))
		span.Status().SetCode(ptrace.StatusCode(index % 4))
		span.Status().SetMessage("declined")
		span.TraceState().FromRaw("a=b")
		span.SetDroppedAttributesCount(1)
		span.SetDroppedEventsCount(1)
		span.SetDroppedLinksCount(1)
		scope.Scope().SetName("library")
		scope.Scope().SetVersion("1")
		data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
		require.NoError(t, err)
		part, err := otlpwire.Normalize(data)
		require.NoError(t, err)

		getText := func(value wire.Value) (text string) {
			value.VisitText(func(chunk []byte) { text += string(chunk) })
			return text
		}
		allTags := map[string]string{}
		checkTag := func(tag wire.Tag) {
			allTags[string(tag.Key)] = getText(tag.Value)
			tags := map[string]string{string(tag.Key): getText(tag.Value)}
			require.True(t, matchPrefilter(t, &traceSearch{spans: Query{Tags: tags}}, data), "%q", tags)
		}
		for process := range iterateProcesses(part, []otlp.Tag{{Key: api.BucketKey, Value: "2027"}}) {
			require.True(t, matchPrefilter(t, &traceSearch{service: getText(process.serviceName)}, data), value)
			process.visitTags(checkTag)
			for span := range process.iterateSpans {
				span.visitTags(viewer.SpanEdit{ID: 1}, checkTag)
				visitEventTags(span.GetField(wire.EventField).Data, checkTag)
			}
		}
		require.True(t, matchPrefilter(t, &traceSearch{spans: Query{Tags: allTags}}, data), value)
		require.False(t, matchPrefilter(t, &traceSearch{spans: Query{Tags: map[string]string{"reason": "41"}}}, data))
	}
}

func TestPrefilterAcceptsTheNamesThatRulesRewrite(t *testing.T) {
	rules := []model.NameRule{{Pattern: `\d+$`, Replacement: "{id}"}, {Pattern: `^get`, Replacement: "GET"}}
	for _, test := range []struct {
		name, operation string
		isAccepted      bool
	}{
		{"get /a/17", "GET /a/{id}", true}, {"PUT /a/17", "PUT /a/{id}", true}, {"PUT /a", "PUT /a", true},
		{"PUT /a/17", "PUT /a", false}, {"PUT /a", "PUT /a/{id}", false},
	} {
		traces := ptrace.NewTraces()
		traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty().SetName(test.name)
		data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
		require.NoError(t, err)
		require.Equal(t, test.isAccepted, matchPrefilter(t, &traceSearch{operation: test.operation}, data, rules...), test)
	}
}
