package otlp_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
)

func TestSetResourceAttributesChangesOnlyTheGivenKeys(t *testing.T) {
	expected := ptrace.NewTraces()
	for _, attributes := range []map[string]any{nil, {"role": 7}, {"host": strings.Repeat("x", 300)}} {
		resource := expected.ResourceSpans().AppendEmpty()
		require.NoError(t, resource.Resource().Attributes().FromRaw(attributes))
		resource.SetSchemaUrl("schema")
		resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty().Attributes().PutStr("role", "span")
	}
	data, err := new(ptrace.ProtoMarshaler).MarshalTraces(expected)
	require.NoError(t, err)
	data = stored.SetResourceAttributes(data, []otlp.Tag{{Key: "role", Value: "linked"}})
	actual, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(data)
	require.NoError(t, err)
	for _, resource := range expected.ResourceSpans().All() {
		resource.Resource().Attributes().PutStr("role", "linked")
	}
	require.Equal(t, expected, actual)
}
