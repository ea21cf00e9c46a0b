package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestTruncatedFlowHidesNoFlowOfAnotherRootDuringASilence(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		sendFlow := func(number int, root string, firstQuery int) time.Time {
			spans := []harness.Span{{Trace: harness.NewTraceID(number), Name: root}}
			for query := firstQuery; query < 1000; query++ {
				name := fmt.Sprint("SELECT * FROM table_", query)
				spans = append(spans, harness.Span{Trace: spans[0].Trace, ID: uint64(query + 2), Parent: 1, Name: name})
			}
			return c.SendSpans(spans...)
		}
		c.WaitUntilSealed(sendFlow(1, "report", 0))
		cutOffNode(c, 2)
		time.Sleep(30 * time.Second)
		sendFlow(2, "report", 999)
		flows := readFlowsByName(c, sendFlow(3, "checkout", 900))
		require.True(t, flows["report"].MayBePartial)
		require.True(t, flows["checkout"].IsNew)
		require.True(t, readFlowsByName(c, sendFlow(4, "audit", 1))["audit"].IsNew)
	})
}

func TestTornRepeatAnnouncesNoFlowDuringASilence(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole := harness.NewTraceID(100)
		c.WaitUntilSealed(c.SendSpans(harness.Span{Trace: whole}, harness.Span{Trace: whole, ID: 2, Parent: 1, Name: "GET"}))
		cutOffNode(c, 2)
		time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(30 * time.Second)))
		for index, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer} {
			time.Sleep(2 * time.Second)
			traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(index), Parent: 9, Name: "GET"},
				harness.Span{Trace: harness.NewTraceID(10 + index), Parent: 9, Name: "POST"})
			for _, resource := range traces.ResourceSpans().All() {
				for _, span := range resource.ScopeSpans().At(0).Spans().All() {
					span.SetKind(kind)
				}
			}
			body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
			require.NoError(t, err)
			_, err = localcluster.PostTraces(t.Context(), c.Client.HTTPClient.Do, "a:4318", body)
			require.NoError(t, err)
		}
		flows := readFlowsByName(c, time.Now())
		require.Contains(t, flows, "GET")
		require.False(t, flows["GET"].IsNew)
		require.True(t, flows["POST"].IsNew)
	})
}
