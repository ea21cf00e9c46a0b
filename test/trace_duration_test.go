//go:build long

package test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

// durationCases lists traces in the notation of buildTrace. A span lasts 1 ms, or 1.25 s if it is slow.
var durationCases = []struct {
	trace             string
	duration          time.Duration
	hasExternalParent bool
}{
	{"1<0:root,slow", 1250 * time.Millisecond, false},
	{"1<0:short-root 2<1:b,slow 3<9:c,slow", time.Millisecond, false},
	{"1<0:two-roots 2<0:b,slow 3<0:c", 1250 * time.Millisecond, false},
	{"1<9:partner,server,slow 2<1:b,error", 1250 * time.Millisecond, true},
	{"1<9:queue,consumer 2<1:b,slow", time.Millisecond, true},
	{"1<9:torn,client,slow 2<1:b,server", 1250 * time.Millisecond, false},
	{"1<1:own-parent,server,slow", 1250 * time.Millisecond, false},
	{"1<8:two-parents,server 1<9:two-parents,server,slow", 1250 * time.Millisecond, false},
	{"1<9:two-orphans,server 2<9:b,server", 0, false},
}

func TestTraceDurationsAndExternalParents(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	request, indexes, announced := ptrace.NewTraces(), map[model.TraceID]int{}, []model.TraceID{}
	for index, test := range durationCases {
		indexes[harness.NewTraceID(index)] = index
		buildTrace(t, harness.NewTraceID(index), strings.Fields(test.trace)).ResourceSpans().
			MoveAndAppendTo(request.ResourceSpans())
	}
	arrival := cluster.Nodes[0].SendTraces(request)
	records := cluster.ReadSealedRecords(arrival, arrival)
	require.Len(t, records, len(durationCases))
	for _, record := range records {
		test := durationCases[indexes[record.TraceID]]
		require.Equal(t, test.hasExternalParent, record.HasExternalParent, test.trace)
		require.Equal(t, test.trace == "1<0:root,slow", record.IsComplete, test.trace)
		require.Equal(t, record.IsComplete || test.hasExternalParent, record.IsNew, test.trace)
		if record.IsNew {
			announced = append(announced, record.TraceID)
		}
	}
	for _, record := range records {
		test, durations := durationCases[indexes[record.TraceID]], record.RootDuration
		if test.duration == 0 {
			require.Nil(t, durations.P50Seconds, test.trace)
			require.Nil(t, durations.P99BoundsSeconds, test.trace)
			continue
		}
		require.InEpsilon(t, test.duration.Seconds(), *durations.P50Seconds, 0.051, test.trace)
		require.LessOrEqual(t, durations.P99BoundsSeconds[0], test.duration.Seconds(), test.trace)
		require.Greater(t, durations.P99BoundsSeconds[1], test.duration.Seconds(), test.trace)
	}

	bucket := cluster.GetBucketStart(arrival).Format(time.RFC3339)
	changes, err := cluster.Nodes[1].Client.GetChanges(t.Context(), map[string][]string{"from": {bucket}})
	require.NoError(t, err)
	var listed []model.TraceID
	for _, flow := range changes.New {
		listed = append(listed, flow.TraceID)
	}
	require.ElementsMatch(t, announced, listed)

	table := harness.RunCommand(t, "flows", "--api", cluster.Nodes[2].API, "--bucket", bucket)
	require.Regexp(t, `1\.2s-1\.3s +1\.2s-1\.3s +2 +new,external-parent +service +partner`, table)
	require.Regexp(t, ` - +- +2 +incomplete +service +two-orphans`, table)
}

func TestEnvironmentsAndNamespacesAreDistinctFlowsByDefault(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	request := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(0)})
	for _, key := range []string{"service.namespace", "deployment.environment.name", "deployment.environment"} {
		for _, value := range []string{"staging", "production"} {
			traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(request.SpanCount())})
			traces.ResourceSpans().At(0).Resource().Attributes().PutStr(key, value)
			traces.ResourceSpans().MoveAndAppendTo(request.ResourceSpans())
		}
	}
	arrival := cluster.Nodes[0].SendTraces(request)
	require.Len(t, cluster.ReadSealedRecords(arrival, arrival), request.SpanCount())
}
