package agentapi

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

const (
	modelAgentCount = 1800
	modelAgentRate  = 500
	// modelCapacity makes the agents use 70% of nine nodes.
	modelCapacity = modelAgentCount * modelAgentRate / 9 / 0.7
)

// modelNode is a queue whose latency rises with its utilization.
type modelNode struct {
	report
	capacity, backlog float64
	totals            Totals
	latency           time.Duration
	agentCount        int
}

// modelCluster has three zones, and advances by seconds. Its agents follow advice that is one step old.
type modelCluster struct {
	nodes     map[model.NodeID]*modelNode
	primaries []model.NodeID
	balance   *balance
	moveCount int
}

func getModelZone(index int) string { return string(rune('a' + index%3)) }

func newModelCluster() *modelCluster {
	c := &modelCluster{nodes: map[model.NodeID]*modelNode{}}
	for index := range 9 {
		c.addNode(index)
	}
	for index := range modelAgentCount {
		c.primaries = append(c.primaries, model.NodeID(fmt.Sprint(index%9)))
	}
	c.runSeconds(30, func() {})
	c.moveCount = 0
	return c
}

func (c *modelCluster) addNode(index int) *modelNode {
	node := Node{ID: model.NodeID(fmt.Sprint(index)), Zone: getModelZone(index)}
	load := Load{CoreCount: 4, Efficiency: 1}
	c.nodes[node.ID] = &modelNode{report: report{Node: node, Load: load}, capacity: modelCapacity}
	return c.nodes[node.ID]
}

func (n *modelNode) serveSecond() {
	spanCount, previous := float64(n.agentCount*modelAgentRate)*(0.95+rand.Float64()/10), n.totals
	n.backlog = max(n.backlog+spanCount-n.capacity, 0)
	n.latency = time.Duration((0.005/max(1-spanCount/n.capacity, 0.05) + n.backlog/n.capacity) * float64(time.Second))
	n.totals = Totals{previous.SpanCount + uint64(spanCount), previous.RequestCount + 99, previous.Latency + 99*n.latency}
	n.Load.addInterval(previous, n.totals, time.Second)
}

func (c *modelCluster) runSeconds(count int, check func()) {
	for range count {
		var reports []report
		for _, node := range c.nodes {
			node.agentCount, reports = 0, append(reports, node.report)
		}
		c.balance = newBalance(reports)
		for index := range c.primaries {
			c.moveAgent(index)
			c.nodes[c.primaries[index]].agentCount++
		}
		for _, node := range c.nodes {
			node.Load.Efficiency = c.balance.getNextEfficiency(node.report, time.Second)
			node.serveSecond()
		}
		check()
	}
}

// moveAgent does what package upstream does.
func (c *modelCluster) moveAgent(index int) {
	zone, current := getModelZone(index), c.nodes[c.primaries[index]]
	var candidates []Node
	switch {
	case current == nil: // The standby is in another zone.
		candidates = slices.DeleteFunc(c.balance.drawNodes(zone), func(node Node) bool { return node.Zone == zone })
	case rand.Float64() < c.balance.getLeaveRate(current.report):
		candidates = slices.DeleteFunc(c.balance.drawNodes(zone), func(node Node) bool { return node == current.Node })
	case current.Zone != zone && rand.IntN(22) == 0:
		candidates = slices.DeleteFunc(c.balance.drawNodes(zone)[:1], func(node Node) bool { return node.Zone != zone })
	}
	if len(candidates) > 0 {
		c.primaries[index] = candidates[0].ID
		c.moveCount++
	}
}

func (c *modelCluster) countRemoteAgents() (count int) {
	for index, id := range c.primaries {
		if c.nodes[id].Zone != getModelZone(index) {
			count++
		}
	}
	return count
}

func (c *modelCluster) requireLatencyBelow(t *testing.T, limit time.Duration) func() {
	return func() {
		for _, node := range c.nodes {
			require.Less(t, node.latency, limit, "node %s has %d agents", node.ID, node.agentCount)
		}
	}
}

func TestBalancedClusterMovesNoAgent(t *testing.T) {
	c := newModelCluster()
	c.runSeconds(300, func() {})
	require.Zero(t, c.moveCount)
}

func TestNewNodeGainsItsShareWithoutOvershoot(t *testing.T) {
	c := newModelCluster()
	added, share := c.addNode(9), modelAgentCount/3/4
	c.runSeconds(60, func() { require.Less(t, added.agentCount, share*11/10) })
	require.Greater(t, added.agentCount, share*2/3)
	require.Less(t, c.moveCount, share*3/2)
	require.Zero(t, c.countRemoteAgents())
}

func TestNodeWithoutAThirdOfItsCPUTimeKeepsWhatItCanServe(t *testing.T) {
	c := newModelCluster()
	slow := c.nodes["0"]
	slow.capacity *= 2.0 / 3
	c.runSeconds(20, c.requireLatencyBelow(t, 500*time.Millisecond))
	c.runSeconds(600, func() {
		c.requireLatencyBelow(t, 150*time.Millisecond)()
		require.Greater(t, slow.agentCount, modelAgentCount/9/3)
		require.Less(t, c.countRemoteAgents(), modelAgentCount/30)
	})
}

// The two other nodes of the zone would be at 105%.
func TestZoneThatLacksANodeKeepsOnlyTheAgentsThatItCanServe(t *testing.T) {
	c := newModelCluster()
	delete(c.nodes, "0")
	c.runSeconds(600, c.requireLatencyBelow(t, 250*time.Millisecond))
	require.Less(t, c.countRemoteAgents(), modelAgentCount/9*2/3)
	c.addNode(0)
	c.runSeconds(240, c.requireLatencyBelow(t, 250*time.Millisecond))
	require.Less(t, c.countRemoteAgents(), 3) // The model's agents return at random, so one remains in 0.2% of the runs.
	c.runSeconds(240, c.requireLatencyBelow(t, 250*time.Millisecond))
	require.Zero(t, c.countRemoteAgents())
}
