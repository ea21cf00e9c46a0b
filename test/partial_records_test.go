//go:build long

package test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// runSimulatedCluster calls test with a cluster that has been healthy for a minute.
func runSimulatedCluster(t *testing.T, test func(t *testing.T, c *simcluster.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{
			Window: 2 * time.Second, Bucket: 5 * time.Second, Lookback: 10 * time.Second, ShardCount: 2,
		})
		c.StartNodes()
		c.WaitUntilReady()
		time.Sleep(time.Minute)
		test(t, c)
	})
}

// trySendSpans sends spans to the node at index, without a retry.
func trySendSpans(t *testing.T, c *simcluster.Cluster, index int, spans ...harness.Span) error {
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(harness.BuildTraces(spans...))
	require.NoError(t, err)
	_, err = localcluster.PostTraces(t.Context(), c.Client.HTTPClient.Do, c.Machines[index].String()+":4318", body)
	return err
}

// readFlowsByName returns the records up to the bucket of arrival, which must have different root spans.
func readFlowsByName(c *simcluster.Cluster, arrival time.Time) map[string]api.Flow {
	flows := map[string]api.Flow{}
	for _, bucket := range c.WaitUntilSealed(arrival) {
		for name, record := range c.ReadRecords(bucket) {
			flows[name] = record.Flow
		}
	}
	return flows
}

// cutOffNode cuts the node at index off from the other nodes, but not from the client.
func cutOffNode(c *simcluster.Cluster, index int) {
	for _, other := range c.Machines {
		if other != c.Machines[index] {
			c.World.Partition(c.Machines[index], other)
		}
	}
}

func TestNodeThatIsCutOffMarksWhatItRefusesAndThenClosesItsPorts(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(1000), Name: "before"})
		time.Sleep(5 * time.Second)
		cutOffNode(c, 2)
		var refusedNames []string
		var arrival time.Time
		for number := range 40 {
			name, trace := fmt.Sprint("flow-", number), harness.NewTraceID(number)
			err := trySendSpans(t, c, 2, harness.Span{Trace: trace, ID: 2, Parent: 1})
			require.Error(t, err)
			if connection, err := c.Hosts[2].Network.Dial(t.Context(), "c:4318"); err == nil {
				require.NoError(t, connection.Close())
				refusedNames = append(refusedNames, name)
			}
			arrival = c.SendSpans(harness.Span{Trace: trace, Name: name})
			time.Sleep(time.Second)
		}
		during := readFlowsByName(c, arrival)
		require.NotEmpty(t, refusedNames)
		for _, name := range refusedNames {
			require.True(t, during[name].MayBePartial && during[name].IsNew, name)
		}
		require.True(t, during["before"].IsNew)
		require.True(t, during["flow-39"].IsNew)

		c.World.Heal()
		c.WaitUntilReady()
		time.Sleep(time.Minute)
		require.Equal(t, during, readFlowsByName(c, arrival))
		arrival = c.SendSpansTo(2, harness.Span{Trace: harness.NewTraceID(1001), Name: "after"})
		require.True(t, readFlowsByName(c, arrival)["after"].IsNew)
	})
}

func TestUnconfirmedRequestMarksTheTracesOfItsArrival(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.AddNode("d") // It has no replica of the metadata, so its heartbeats need no disk.
		c.WaitUntilReady()
		trace := harness.NewTraceID(1)
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(2), Name: "before"})
		time.Sleep(2 * time.Second)
		arrival := c.SendSpans(harness.Span{Trace: trace, Name: "torn"})
		time.Sleep(1500 * time.Millisecond)
		c.Machines[3].SetDiskHung(true)
		err := trySendSpans(t, c, 3, harness.Span{Trace: trace, ID: 2, Parent: 1})
		c.Machines[3].SetDiskHung(false)
		require.ErrorContains(t, err, "may or may not be saved")
		flows := readFlowsByName(c, arrival)
		require.True(t, flows["torn"].MayBePartial)
		require.False(t, flows["before"].MayBePartial)
	})
}

// limitService rejects every span of service.
func limitService(t *testing.T, c *simcluster.Cluster, service string) {
	err := c.Client.SetServiceLimit(t.Context(), api.ServiceLimit{
		Service: service, Mode: "fixed", SpansPerSecond: new(0.0),
	})
	require.NoError(t, err)
	time.Sleep(time.Second)
}

func TestLimitedServiceMarksOnlyTheRecordsThatItMayHaveCut(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole := harness.NewTraceID(1)
		c.WaitUntilSealed(c.SendSpans(
			harness.Span{Trace: whole, Service: "shop", Name: "checkout"},
			harness.Span{Trace: whole, ID: 2, Parent: 1, Service: "shop", Name: "known caller"},
			harness.Span{Trace: whole, ID: 3, Parent: 2, Service: "audit", Name: "write"},
			harness.Span{Trace: whole, ID: 4, Parent: 3, Service: "disk", Name: "known callee"},
			harness.Span{Trace: harness.NewTraceID(9), Service: "shop", Name: "search"},
			harness.Span{Trace: harness.NewTraceID(9), ID: 2, Parent: 1, Service: "shop", Name: "query"},
		))
		limitService(t, c, "audit")
		require.Error(t, trySendSpans(t, c, 1,
			harness.Span{Trace: harness.NewTraceID(2), ID: 2, Parent: 1, Service: "audit"}))
		require.NoError(t, trySendSpans(t, c, 2,
			harness.Span{Trace: harness.NewTraceID(3), ID: 2, Parent: 1, Service: "audit"},
			harness.Span{Trace: harness.NewTraceID(4), Service: "shop", Name: "in a mixed request"}))
		c.SendSpans(
			harness.Span{Trace: harness.NewTraceID(2), Service: "shop", Name: "child refused"},
			harness.Span{Trace: harness.NewTraceID(3), Service: "shop", Name: "child rejected"},
			harness.Span{Trace: harness.NewTraceID(7), Service: "shop", Name: "unrelated"},
			harness.Span{Trace: harness.NewTraceID(8), Service: "shop", Name: "search"},
			// The exporter of the limited service has dropped the other spans of this trace and of the next.
			harness.Span{Trace: harness.NewTraceID(5), Service: "shop", Name: "checkout"},
		)
		arrival := sendSpansOfKind(t, c, ptrace.SpanKindServer,
			harness.Span{Trace: harness.NewTraceID(6), ID: 4, Parent: 3, Service: "disk", Name: "known callee"})
		flows := readFlowsByName(c, arrival)
		type flags struct{ mayBePartial, isNew, isSubset bool }
		for name, expected := range map[string]flags{
			"child refused": {true, true, false}, "child rejected": {true, true, false},
			"checkout": {true, false, true}, "known callee": {true, false, true},
			"in a mixed request": {false, true, false}, "unrelated": {false, true, false}, "search": {false, false, true},
		} {
			require.Equal(t, expected, flags{flows[name].MayBePartial, flows[name].IsNew, flows[name].SubsetOf != nil}, name)
		}
		changes := readChangesSince(t, c, api.Bucket{Start: flows["unrelated"].Bucket})
		require.Equal(t, [3]int{4, 3, 0}, [3]int{changes.NewCount, changes.SubsetCount, changes.UnjudgedCount})
	})
}

func TestFlowThatIsFirstStoredDuringALimitAndItsSubsetAreMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		limit := api.ServiceLimit{Service: "audit", Mode: "fixed", SpansPerSecond: new(30.0)}
		require.NoError(t, c.Client.SetServiceLimit(t.Context(), limit))
		time.Sleep(3 * time.Second)
		floodService := func(seconds int) {
			for range 2 * seconds {
				_ = trySendSpans(t, c, 1, slices.Repeat([]harness.Span{{Trace: harness.NewTraceID(9), Service: "audit"}}, 20)...)
				time.Sleep(time.Second / 2)
			}
		}
		floodService(30) // The first 8 s of excess are a permitted burst.
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "unrelated"})
		floodService(8)
		whole := buildChain(2, harness.Span{Name: "checkout"}, harness.Span{Name: "caller"}, harness.Span{Service: "audit"})
		wholeArrival := c.SendSpans(whole...)
		floodService(8)
		arrival := c.SendSpans(harness.Span{Trace: harness.NewTraceID(3), Name: "checkout"},
			harness.Span{Trace: harness.NewTraceID(4), Name: "other"})
		floodService(8)
		buckets := c.WaitUntilSealed(arrival)
		readRecords := func(at time.Time) map[string]*api.Record {
			return c.ReadRecords(buckets[slices.IndexFunc(buckets, func(b api.Bucket) bool { return b.End.After(at) })])
		}
		records := readRecords(arrival)
		require.True(t, readRecords(wholeArrival)["checkout"].MayBePartial)
		require.True(t, records["checkout"].MayBePartial)
		require.False(t, records["other"].MayBePartial)
	})
}

func TestRejectionMarksItsTraceAlthoughTheNodeHasRestarted(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		limitService(t, c, "audit")
		trace := harness.NewTraceID(1)
		require.Error(t, trySendSpans(t, c, 1, harness.Span{Trace: trace, ID: 2, Parent: 1, Service: "audit"}))
		arrival := c.SendSpans(harness.Span{Trace: trace, Name: "torn"})
		c.RestartNode(1)
		require.True(t, readFlowsByName(c, arrival)["torn"].MayBePartial)
	})
}

func TestNewDoesNotChangeWhenEarlierBucketsExpire(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{Retention: new(api.Duration(time.Minute))})
		require.NoError(t, err)
		limitService(t, c, "audit")
		time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(5100 * time.Millisecond)))
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "steady"})
		time.Sleep(3 * time.Second)
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(2), Name: "rare"},
			harness.Span{Trace: harness.NewTraceID(2), ID: 2, Parent: 1, Service: "audit"})
		time.Sleep(40 * time.Second)
		arrival := c.SendSpans(harness.Span{Trace: harness.NewTraceID(3), Name: "steady"},
			harness.Span{Trace: harness.NewTraceID(4), Name: "rare"}, harness.Span{Trace: harness.NewTraceID(5), Name: "later"})
		buckets := c.WaitUntilSealed(arrival)
		require.Len(t, buckets, 2)
		for time.Since(arrival) < 55*time.Second {
			records := c.ReadRecords(buckets[1])
			require.Equal(t, [3]bool{false, false, true},
				[3]bool{records["steady"].IsNew, records["rare"].IsNew, records["later"].IsNew})
			time.Sleep(time.Second)
		}
		require.Len(t, c.WaitUntilSealed(arrival), 1, "the first bucket has not expired")
	})
}

func TestShortOrderlyStopOfAllNodesIsMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		arrival := c.SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "torn"})
		c.StopNodes()
		c.StartNodes()
		c.WaitUntilReady()
		require.True(t, readFlowsByName(c, arrival)["torn"].MayBePartial)
	})
}
