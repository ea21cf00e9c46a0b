package test

import (
	"fmt"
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
			require.True(t, during[name].MayBePartial && !during[name].IsNew, name)
		}
		require.True(t, during["before"].IsNew)
		require.True(t, during["flow-39"].IsNew, "a long outage of one node must not hide new flows")

		c.World.Heal()
		c.WaitUntilReady()
		time.Sleep(time.Minute)
		require.Equal(t, during, readFlowsByName(c, arrival))
		arrival = c.SendSpansTo(2, harness.Span{Trace: harness.NewTraceID(1001), Name: "after"})
		require.True(t, readFlowsByName(c, arrival)["after"].IsNew)
	})
}
