//go:build long

package test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func requireNew(t *testing.T, flow api.Flow) {
	t.Helper()
	require.True(t, flow.IsNew, flow.RootName)
	require.Nil(t, flow.SubsetOf, flow.RootName)
}

func requireSubset(t *testing.T, whole, part api.Flow) {
	t.Helper()
	require.Equal(t, &whole.Fingerprint, part.SubsetOf, part.RootName)
	require.False(t, part.IsNew, part.RootName)
}

// buildFan returns a trace whose root has one child for each of children.
func buildFan(traceNumber int, root string, children ...string) []harness.Span {
	spans := []harness.Span{{Trace: harness.NewTraceID(traceNumber), Name: root}}
	for _, child := range children {
		spans = append(spans, harness.Span{Trace: spans[0].Trace, ID: uint64(len(spans) + 1), Parent: 1, Name: child})
	}
	return spans
}

func storeFlow(c *simcluster.Cluster, spans []harness.Span) api.Flow {
	return readFlowsByName(c, c.SendSpans(spans...))[spans[0].Name]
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
	arrival, err := localcluster.PostTraces(t.Context(), c.Client.HTTPClient.Do, "a:4318", body)
	require.NoError(t, err)
	return arrival
}

// waitForBucketStart returns just after the start of a bucket.
func waitForBucketStart() {
	time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(5100 * time.Millisecond)))
}

// listFlows returns the records of the sealed bucket of arrival that pass the filter name=true, or all for "".
func listFlows(t *testing.T, c *simcluster.Cluster, arrival time.Time, name string) (flows []api.Flow) {
	c.WaitUntilSealed(arrival)
	filter := url.Values{}
	if name != "" {
		filter.Set(name, "true")
	}
	for record, err := range c.Client.ListRepresentatives(t.Context(), arrival.Truncate(5*time.Second), filter) {
		require.NoError(t, err)
		flows = append(flows, record.Flow)
	}
	return flows
}

func TestSubsetNamesTheSmallestEarlierShapeOnlyInItsFirstRecord(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole := storeFlow(c, buildFan(1, "checkout", "charge", "charge", "reserve"))
		requireNew(t, whole)
		part := storeFlow(c, buildFan(2, "checkout", "charge", "reserve"))
		requireSubset(t, whole, part)
		require.False(t, part.MayBePartial)
		requireSubset(t, part, storeFlow(c, buildFan(3, "checkout")))
		requireNew(t, storeFlow(c, buildFan(4, "checkout", "refund")))
		requireNew(t, storeFlow(c, buildFan(5, "checkout", "reserve", "reserve")))
		requireNew(t, storeFlow(c, buildFan(6, "charge", "reserve")))

		repeat := storeFlow(c, buildFan(7, "checkout", "charge", "reserve"))
		require.Equal(t, part.Bucket, repeat.FirstSeen)
		require.False(t, repeat.IsNew || repeat.SubsetOf != nil)
	})
}

// sendRoutes sends the roots of eight flows, which reach both shards, each with a child if isWhole.
func sendRoutes(c *simcluster.Cluster, firstNumber int, isWhole bool) time.Time {
	var spans []harness.Span
	for index := range 8 {
		fan := buildFan(firstNumber+index, fmt.Sprint("route ", index), "pay")
		if spans = append(spans, fan[0]); isWhole {
			spans = append(spans, fan[1])
		}
	}
	return c.SendSpans(spans...)
}

func TestOrderOfOpeningDecidesWithinABucket(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Millisecond, 4500 * time.Millisecond} {
		for isWholeFirst, subsetCount := range map[bool]int{true: 8, false: 0} {
			t.Run(fmt.Sprint(delay, isWholeFirst), func(t *testing.T) {
				runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
					waitForBucketStart()
					sendRoutes(c, 10, isWholeFirst)
					time.Sleep(delay)
					arrival := sendRoutes(c, 20, !isWholeFirst)
					require.Len(t, listFlows(t, c, arrival, ""), 16)
					require.Len(t, listFlows(t, c, arrival, "subset"), subsetCount)
					require.Len(t, listFlows(t, c, arrival, "new"), 16-subsetCount)
				})
			})
		}
	}
}

func TestFlowOfConsecutiveBucketsIsNewOnceDuringAFailure(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		cutOffNode(c, 2)
		time.Sleep(5 * time.Second)
		var arrival time.Time
		for number := range 30 {
			arrival = c.SendSpans(harness.Span{Trace: harness.NewTraceID(number), Name: "steady"})
			time.Sleep(time.Second / 2)
		}
		for index, bucket := range c.WaitUntilSealed(arrival) {
			record := c.ReadRecords(bucket)["steady"]
			require.Equal(t, index == 0, record.IsNew)
			require.True(t, index > 0 || record.MayBePartial)
		}
	})
}

func TestIncompleteShapeContainsItsTornTraces(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		orphan := harness.Span{Trace: harness.NewTraceID(1), ID: 8, Parent: 9, Name: "orphan"}
		incomplete := storeFlow(c, append(buildFan(1, "caller", "call"), orphan))
		require.False(t, incomplete.IsNew || incomplete.SubsetOf != nil)
		requireSubset(t, incomplete, storeFlow(c, buildFan(2, "caller")))
	})
}

func TestRecordThatARepeatAnnouncesIsJudged(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole := storeFlow(c, buildFan(100, "page", "GET"))
		waitForBucketStart()
		var arrival time.Time
		for index, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer} {
			arrival = sendSpansOfKind(t, c, kind, harness.Span{Trace: harness.NewTraceID(index), Parent: 9, Name: "GET"},
				harness.Span{Trace: harness.NewTraceID(10 + index), Parent: 9, Name: "POST"},
				harness.Span{Trace: harness.NewTraceID(10 + index), ID: 2, Parent: 1, Name: "PUT"})
			time.Sleep(4 * time.Second)
		}
		flows := readFlowsByName(c, arrival)
		requireSubset(t, whole, flows["GET"])
		requireNew(t, flows["POST"])
		arrival = sendSpansOfKind(t, c, ptrace.SpanKindServer,
			harness.Span{Trace: harness.NewTraceID(20), Parent: 9, Name: "PUT"})
		requireSubset(t, flows["POST"], readFlowsByName(c, arrival)["PUT"])
	})
}

func TestTruncatedFlowContainsOnlyFlowsOfItsRoot(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		var queries []string
		var roots []harness.Span
		for number := range 1000 {
			queries = append(queries, fmt.Sprint("SELECT * FROM table_", number))
			roots = append(roots, harness.Span{
				Trace: harness.NewTraceID(5), ID: uint64(1 + number), Name: fmt.Sprintf("request %030d", number),
				Service: fmt.Sprintf("%c%c-api", 'a'+number%200/26, 'a'+number%200%26),
			})
		}
		c.WaitUntilSealed(c.SendSpans(roots...))
		whole := storeFlow(c, buildFan(1, "report", queries...))
		requireSubset(t, whole, storeFlow(c, buildFan(2, "report", queries[999:]...)))
		requireNew(t, storeFlow(c, buildFan(3, "checkout", queries[900:]...)))
		requireNew(t, storeFlow(c, buildFan(4, "audit", queries[1:]...)))
	})
}

func changeIdentity(t *testing.T, c *simcluster.Cluster, change api.ConfigChange) {
	_, err := c.Client.ChangeConfig(t.Context(), change)
	require.NoError(t, err)
	time.Sleep(time.Minute)
}

func TestTornTracesAreSubsetsUnderIdentityRules(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		changeIdentity(t, c, api.ConfigChange{
			MaxSiblingCount: new(1), NameRules: []model.NameRule{{Pattern: "^ignored$", IsIgnored: true}},
		})
		// Only the first call has its server span.
		buildLoop := func(callCount int) []harness.Span {
			server := harness.Span{Trace: harness.NewTraceID(callCount), ID: 9, Parent: 2, Name: "server"}
			return append(buildFan(callCount, "loop", slices.Repeat([]string{"client"}, callCount)...), server)
		}
		whole := storeFlow(c, buildLoop(1))
		sendSpansOfKind(t, c, ptrace.SpanKindServer, harness.Span{Trace: harness.NewTraceID(4), Parent: 9, Name: "ignored"})
		time.Sleep(time.Second)
		sendSpansOfKind(t, c, ptrace.SpanKindServer, harness.Span{Trace: harness.NewTraceID(5), Parent: 9, Name: "unrelated"})
		flows := readFlowsByName(c, c.SendSpans(buildLoop(2)...))
		requireSubset(t, whole, flows["loop"])
		requireSubset(t, whole, flows["ignored"])
		requireNew(t, flows["unrelated"])
	})
}

// A flow that is stored only under other rules is no known flow, because its whole trace would be new too.
func TestNameRulesMakeAFlowUnknownUntilItIsStoredAgain(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		storeFlow(c, buildFan(1, "route", "pay", "reserve"))
		changeIdentity(t, c, api.ConfigChange{NameRules: []model.NameRule{{Pattern: "^route", Replacement: "path"}}})
		storeRenamed := func(number int, children ...string) api.Flow {
			return readFlowsByName(c, c.SendSpans(buildFan(number, "route", children...)...))["path"]
		}
		requireNew(t, storeRenamed(2, "pay"))
		whole := storeRenamed(3, "pay", "reserve")
		requireNew(t, whole)
		requireSubset(t, whole, storeRenamed(4, "reserve"))
	})
}

// buildManyServices returns a trace whose shape omits more services than it can name, the last being "last".
func buildManyServices(traceNumber int, root string) []harness.Span {
	spans := buildFan(traceNumber, root)
	for index := range 1000 {
		spans = append(spans, harness.Span{
			Trace: spans[0].Trace, ID: uint64(index + 2), Parent: uint64(index + 1),
			Service: fmt.Sprint("worker ", index), Name: fmt.Sprintf("step %030d", index),
		})
	}
	spans[len(spans)-1].Service = "last"
	return spans
}

func TestShapeThatOmitsHundredsOfServicesContainsOnlyFlowsOfThose(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		// Without its root, the shape is compared with the flows of every root.
		spans := buildManyServices(1, "batch")[1:]
		whole := storeFlow(c, spans)
		for round := range 2 {
			name := fmt.Sprint("checkout ", round)
			requireNew(t, storeFlow(c, buildFan(10+round, name)))
			omitted := harness.Span{Trace: harness.NewTraceID(20 + round), Service: "last", Name: name}
			requireSubset(t, whole, storeFlow(c, []harness.Span{omitted}))
			// The second round uses indexes that are loaded from the flow table.
			c.StopNodes()
			c.StartNodes()
			c.WaitUntilReady()
		}
	})
}
