//go:build long

package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/jaeger"
	"flowdedup/test/harness"
)

func TestSharedSpanIDsKeepTheDirectionOfCalls(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node := cluster.Nodes[0]
	// The label hashes of a call's two spans are in either order, depending on the service names.
	const callCount = 8
	var spans []harness.Span
	var expected []jaeger.Dependency
	for number := range callCount {
		id, caller, callee := harness.NewTraceID(number), fmt.Sprint("caller", number), fmt.Sprint("callee", number)
		spans = append(spans,
			harness.Span{Trace: id, ID: 2, Parent: 1, Service: callee, Name: "server"},
			harness.Span{Trace: id, ID: 3, Parent: 2, Service: callee, Name: "select"},
			harness.Span{Trace: id, ID: 1, Service: caller, Name: "root"},
			harness.Span{Trace: id, ID: 2, Parent: 1, Service: caller, Name: "client"},
			harness.Span{Trace: id, ID: 4, Parent: 2, Service: caller, Name: "connect"})
		expected = append(expected, jaeger.Dependency{Parent: caller, Child: callee, CallCount: 1})
	}
	traces := harness.BuildTraces(spans...)
	kinds := map[string]ptrace.SpanKind{"client": ptrace.SpanKindClient, "server": ptrace.SpanKindServer}
	for _, resource := range traces.ResourceSpans().All() {
		span := resource.ScopeSpans().At(0).Spans().At(0)
		span.SetKind(kinds[span.Name()])
	}
	cluster.WaitUntilSealed(node.SendTraces(traces))

	require.Equal(t, expected, getAPI[jaeger.Response[jaeger.Dependency]](t, node, "/api/dependencies").Data)
	for number := range callCount {
		trace := getAPI[jaeger.Response[jaeger.Trace]](t, node, "/api/traces/"+harness.NewTraceID(number).String()).Data[0]
		names, parents := map[string]string{}, map[string]string{}
		for _, span := range trace.Spans {
			names[span.SpanID] = span.OperationName
		}
		for _, span := range trace.Spans {
			for _, reference := range span.References {
				parents[span.OperationName] += names[reference.SpanID]
			}
		}
		require.Len(t, names, len(trace.Spans))
		require.Equal(t, "client", names["0000000000000002"])
		require.Equal(t,
			map[string]string{"client": "root", "server": "client", "select": "server", "connect": "client"}, parents)
	}
}
