//go:build long

package test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func getSimulatedStatus(t *testing.T, c *simcluster.Cluster, index int) *api.Status {
	status, err := c.NewClient(index).GetStatus(t.Context())
	require.NoError(t, err)
	return status
}

// sendDistinctFlows sends 20 new flows a second to the node at index, which must accept them.
func sendDistinctFlows(c *simcluster.Cluster, index int, duration time.Duration) (flowCount int, arrival time.Time) {
	for range int(duration.Seconds()) {
		spans := make([]harness.Span, 20)
		for offset := range spans {
			flowCount++
			spans[offset] = harness.Span{Trace: harness.NewTraceID(flowCount), Name: fmt.Sprint("flow-", flowCount)}
		}
		arrival = c.SendSpansTo(index, spans...)
		time.Sleep(time.Second)
	}
	return flowCount, arrival
}

func TestMachineWithAFaultyLinkLosesItsWorkUntilItRecovers(t *testing.T) {
	t.Parallel()
	for name, link := range map[string]simhost.Link{
		"blocked port":  {RefusesConnections: true},
		"low bandwidth": {BytesPerSecond: 4000},
		"high latency":  {Delay: 700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				status := getSimulatedStatus(t, c, 0)
				faulty := 1 + slices.IndexFunc(status.Nodes[1:], func(node api.Node) bool { return node.ID != status.Leader })
				c.Machines[faulty].SetLink(link)
				c.Machines[faulty].ResetConnections()
				flowCount, arrival := sendDistinctFlows(c, 0, 90*time.Second)
				flows := readFlowsByName(c, arrival)
				require.Less(t, time.Since(arrival), 20*time.Second, "virtual time")
				require.Len(t, flows, flowCount)
				for number := flowCount * 2 / 3; number <= flowCount; number++ {
					require.True(t, flows[fmt.Sprint("flow-", number)].IsNew, number)
				}
				status = getSimulatedStatus(t, c, 0)
				require.Zero(t, status.Nodes[faulty].PartitionCount+status.Nodes[faulty].LeaderCount)
				require.Contains(t, fmt.Sprint(status.Problems), fmt.Sprintf("Node %q sends heartbeats", c.Machines[faulty]))

				c.Machines[faulty].SetLink(simhost.Link{})
				time.Sleep(time.Minute)
				status = getSimulatedStatus(t, c, 0)
				require.Empty(t, status.Problems)
				require.NotZero(t, status.Nodes[faulty].PartitionCount)
			})
		})
	}
}

func TestNodeAcceptsSpansSoonAfterItsDiskRecovers(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.Machines[2].SetSyncLatency(simhost.Latency{Min: time.Second, Max: time.Second})
		for number := 1; getSimulatedStatus(t, c, 0).Nodes[2].State == api.NodeUp; number++ {
			require.Less(t, number, 60)
			_ = trySendSpans(t, c, 2, harness.Span{Trace: harness.NewTraceID(number)})
		}
		c.Machines[2].SetSyncLatency(simhost.Latency{})
		time.Sleep(10 * time.Second)
		sendDistinctFlows(c, 2, 20*time.Second)
		require.NotZero(t, getSimulatedStatus(t, c, 0).Nodes[2].PartitionCount)
	})
}

func TestLinkThatIsOnlyTooSlowForTheWorkCausesALastingEviction(t *testing.T) {
	t.Parallel()
	for name, link := range map[string]simhost.Link{
		"bandwidth": {BytesPerSecond: 40_000},
		"latency":   {Delay: 460 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				status := getSimulatedStatus(t, c, 0)
				faulty := 1 + slices.IndexFunc(status.Nodes[1:], func(node api.Node) bool { return node.ID != status.Leader })
				c.Machines[faulty].SetLink(link)
				spans := make([]harness.Span, 600)
				for second := range 90 {
					for offset := range spans {
						number := second*len(spans) + offset
						spans[offset] = harness.Span{Trace: harness.NewTraceID(number), Name: fmt.Sprint("flow-", number)}
					}
					c.SendSpansTo(0, spans...)
					if time.Sleep(time.Second); second >= 70 {
						require.NotEqual(t, api.NodeUp, getSimulatedStatus(t, c, 0).Nodes[faulty].State, second)
					}
				}
				require.Less(t, getSimulatedStatus(t, c, 0).DecisionLagSeconds, 10.0)
			})
		})
	}
}

func TestSlowLinkBetweenTwoNodesGetsADetour(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.Machines[1].SetLink(simhost.Link{BytesPerSecond: 500, Destinations: c.Machines[2:3]})
		c.Machines[2].SetLink(simhost.Link{BytesPerSecond: 500, Destinations: c.Machines[1:2]})
		sendDistinctFlows(c, 0, time.Minute)
		status := getSimulatedStatus(t, c, 0)
		require.Less(t, status.DecisionLagSeconds, 5.0)
		require.Equal(t, api.HealthDegraded, status.Health)
		for _, node := range status.Nodes {
			require.NotZero(t, node.PartitionCount, node.ID)
		}

		c.Machines[1].SetLink(simhost.Link{})
		c.Machines[2].SetLink(simhost.Link{})
		time.Sleep(time.Minute)
		require.Empty(t, getSimulatedStatus(t, c, 0).Problems)
	})
}

func TestSlowLinkGetsADetourWhileAnotherNodeFails(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.AddNode("d")
		c.WaitUntilReady()
		time.Sleep(30 * time.Second)
		cutOffNode(c, 3)
		c.Machines[1].SetLink(simhost.Link{BytesPerSecond: 500, Destinations: c.Machines[2:3]})
		c.Machines[2].SetLink(simhost.Link{BytesPerSecond: 500, Destinations: c.Machines[1:2]})
		time.Sleep(5 * time.Second)
		sendDistinctFlows(c, 0, time.Minute)
		require.Less(t, getSimulatedStatus(t, c, 0).DecisionLagSeconds, 5.0)
	})
}

// runWithSlowZoneLink throttles the link between the zones 0 and 1. layout has the zone of each node.
func runWithSlowZoneLink(t *testing.T, layout string, test func(*testing.T, *simcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{
			Window: 2 * time.Second, Bucket: 5 * time.Second, Lookback: 10 * time.Second, ShardCount: 2,
		})
		c.Zones = map[string]string{"a": "0", "b": "1", "c": "2"}
		c.StartNodes()
		machines := map[rune][]*simhost.Machine{}
		for index, zone := range layout {
			if name := string(rune('a' + index)); index >= len(c.Machines) {
				c.Zones[name] = string(zone)
				c.AddNode(name)
			}
			machines[zone] = append(machines[zone], c.Machines[index])
		}
		c.WaitUntilReady()
		time.Sleep(30 * time.Second)
		for source, destination := range map[rune]rune{'0': '1', '1': '0'} {
			for _, machine := range machines[source] {
				machine.SetLink(simhost.Link{BytesPerSecond: 500, Destinations: machines[destination]})
			}
		}
		test(t, c)
	})
}

func TestSlowLinkBetweenTwoZonesTakesNoNodeDown(t *testing.T) {
	t.Parallel()
	runWithSlowZoneLink(t, "012000111", func(t *testing.T, c *simcluster.Cluster) {
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(250 * time.Millisecond) {
			for _, node := range getSimulatedStatus(t, c, 2).Nodes {
				require.Equal(t, api.NodeUp, node.State, "node %s after %s", node.ID, time.Since(start))
			}
		}
	})
}

func TestSlowLinkBetweenTwoZonesGetsDetours(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"012012", "012000111"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			runWithSlowZoneLink(t, layout, func(t *testing.T, c *simcluster.Cluster) {
				sendDistinctFlows(c, 2, 90*time.Second)
				status := getSimulatedStatus(t, c, 2)
				require.Less(t, status.DecisionLagSeconds, 5.0)
				require.Equal(t, api.HealthDegraded, status.Health)
				for _, node := range status.Nodes {
					require.Equal(t, api.NodeUp, node.State, node.ID)
				}
			})
		})
	}
}

// addDrainedNode adds the node d and drains it.
func addDrainedNode(t *testing.T, c *simcluster.Cluster) {
	c.AddNode("d")
	c.WaitUntilReady()
	require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DrainNodes, "d"))
	time.Sleep(time.Minute)
	require.Equal(t, api.NodeDrained, getSimulatedStatus(t, c, 0).Nodes[3].State)
}

func TestStoppedDrainedNodeIsReportedAndPreventsNoEviction(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		addDrainedNode(t, c)
		c.StopNode(3)
		time.Sleep(10 * time.Second)
		status := getSimulatedStatus(t, c, 0)
		assert.Contains(t, fmt.Sprint(status.Problems), "Drained nodes that are down: d.")

		faulty := 1 + slices.IndexFunc(status.Nodes[1:], func(node api.Node) bool { return node.ID != status.Leader })
		c.Machines[faulty].SetLink(simhost.Link{RefusesConnections: true})
		c.Machines[faulty].ResetConnections()
		sendDistinctFlows(c, 0, 40*time.Second)
		require.Less(t, getSimulatedStatus(t, c, 0).DecisionLagSeconds, 10.0)
	})
}

func TestRemovalThatLeavesTwoNodesIsRefused(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		addDrainedNode(t, c)
		c.StopNode(2)
		time.Sleep(10 * time.Second)
		require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DeclareNodesLost, "c"))
		require.ErrorContains(t, c.Client.ChangeNodes(t.Context(), api.RemoveNodes, "d"), "would leave 2 nodes")
	})
}
