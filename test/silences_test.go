package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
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
			sendSpansOfKind(t, c, kind, harness.Span{Trace: harness.NewTraceID(index), Parent: 9, Name: "GET"},
				harness.Span{Trace: harness.NewTraceID(10 + index), Parent: 9, Name: "POST"})
		}
		flows := readFlowsByName(c, time.Now())
		require.Contains(t, flows, "GET")
		require.False(t, flows["GET"].IsNew)
		require.True(t, flows["POST"].IsNew)
	})
}

func sendSpansOfKind(t *testing.T, c *simcluster.Cluster, kind ptrace.SpanKind, spans ...harness.Span) time.Time {
	traces := harness.BuildTraces(spans...)
	for _, resource := range traces.ResourceSpans().All() {
		for _, span := range resource.ScopeSpans().At(0).Spans().All() {
			span.SetKind(kind)
		}
	}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	_, err = localcluster.PostTraces(t.Context(), c.Client.HTTPClient.Do, "a:4318", body)
	require.NoError(t, err)
	return time.Now()
}

func TestFlowThatARepeatAnnouncesDuringASilenceHasFragments(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		cutOffNode(c, 2)
		time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(30 * time.Second)))
		top := harness.Span{Parent: 9, Name: "GET"}
		for index, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer} {
			time.Sleep(2 * time.Second)
			top.Trace = harness.NewTraceID(index)
			sendSpansOfKind(t, c, kind, top, harness.Span{Trace: top.Trace, ID: 2, Parent: 1})
		}
		require.True(t, readFlowsByName(c, time.Now())["GET"].IsNew)
		top.Trace = harness.NewTraceID(2)
		require.True(t, readFlowsByName(c, sendSpansOfKind(t, c, ptrace.SpanKindServer, top))["GET"].MayBePartial)
	})
}

func TestIdentityRulesDecideWhatMayBeAFragmentDuringASilence(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{
			MaxSiblingCount: new(1), NameRules: []model.NameRule{{Pattern: "^ignored$", IsIgnored: true}},
		})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		// Only the first call has its server span.
		sendLoop := func(callCount int) time.Time {
			trace := harness.NewTraceID(callCount)
			spans := []harness.Span{{Trace: trace, Name: "loop"}, {Trace: trace, ID: 2, Parent: 3, Name: "server"}}
			for index := range uint64(callCount) {
				spans = append(spans, harness.Span{Trace: trace, ID: 3 + index, Parent: 1, Name: "client"})
			}
			return c.SendSpans(spans...)
		}
		merged := harness.NewTraceID(3)
		c.SendSpans(harness.Span{Trace: merged}, harness.Span{Trace: merged, ID: 2, Parent: 1},
			harness.Span{Trace: merged, ID: 3, Parent: 1})
		c.WaitUntilSealed(sendLoop(1))
		cutOffNode(c, 2)
		time.Sleep(30 * time.Second)
		sendSpansOfKind(t, c, ptrace.SpanKindServer, harness.Span{Trace: harness.NewTraceID(4), Parent: 9, Name: "ignored"},
			harness.Span{Trace: harness.NewTraceID(5), Parent: 9, Name: "unrelated"})
		flows := readFlowsByName(c, sendLoop(2))
		assert.True(t, flows["loop"].MayBePartial)
		assert.True(t, flows["ignored"].MayBePartial)
		assert.True(t, flows["unrelated"].IsNew)
	})
}
