//go:build long

package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// storeOnlyFlow sends traces in a bucket of their own, and returns its only record.
func (u *upgrade) storeOnlyFlow(traces ptrace.Traces) api.Flow {
	arrival := u.Nodes[0].SendTraces(traces)
	records := u.ReadSealedRecords(arrival, arrival)
	require.Len(u.t, records, 1)
	return records[0].Flow
}

// A shape of format version 4 lacks an ignored leaf even if that shares its span ID.
func TestTornTraceIsASubsetOfAnOlderShapeWithoutItsIgnoredServerSpan(t *testing.T) {
	t.Parallel()
	u := &upgrade{t: t, Cluster: harness.Start(t, harness.Options{Executable: harness.Releases[1].BuildBinary(t)})}
	harness.RunCommand(t, "config", "name-rule", "add", "--pattern=^server$", "--ignore", "--api", u.Nodes[0].API)
	u.WaitForNextBucket()
	u.WaitForNextBucket()
	u.WaitForNextBucket()
	buildTrace := func(number int, children ...string) ptrace.Traces {
		spans := buildFan(number, "root", children...)
		server := harness.Span{Trace: spans[0].Trace, ID: spans[1].ID, Parent: 1, Name: "server"}
		traces := harness.BuildTraces(append(spans, server)...)
		getSpan := func(index int) ptrace.Span { return traces.ResourceSpans().At(index).ScopeSpans().At(0).Spans().At(0) }
		getSpan(1).SetKind(ptrace.SpanKindClient)
		getSpan(len(spans)).SetKind(ptrace.SpanKindServer)
		return traces
	}
	whole := u.storeOnlyFlow(buildTrace(1, "client", "other"))
	u.migrateCluster()
	requireSubset(t, whole, u.storeOnlyFlow(buildTrace(2, "client")))
}

// A truncated shape of format versions 3 and 4 does not name the services that it omits.
func TestOlderTruncatedShapeContainsOnlyTheServicesOfItsTrace(t *testing.T) {
	t.Parallel()
	u := &upgrade{t: t, Cluster: harness.Start(t, harness.Options{Executable: harness.Releases[1].BuildBinary(t)})}
	var names []string
	for index := range 100 {
		names = append(names, fmt.Sprint(index, strings.Repeat("a", 500)))
	}
	spans := buildFan(1, "root", names...)
	deepest := harness.Span{Trace: spans[0].Trace, ID: 1000, Parent: 2, Service: "omitted", Name: "call"}
	whole := u.storeOnlyFlow(harness.BuildTraces(append(slices.Clip(spans), deepest)...))
	u.migrateCluster()
	sendCall := func(number int, service string) api.Flow {
		call := buildFan(number, "root", "call")
		call[1].Service = service
		return u.storeOnlyFlow(harness.BuildTraces(call...))
	}
	requireSubset(t, whole, sendCall(2, "omitted"))
	requireNew(t, sendCall(3, "unrelated"))
}
