package assembly

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestTakeoverFitsInTheMemoryBudget(t *testing.T) {
	const memoryBudget, tracesPerEpoch, epochCount = 4 << 20, 2000, 100
	settings := newTestSettings()
	settings.Window, settings.PartitionCount = epochCount*settings.EpochLength, 6
	h := newHistory(settings)
	for number := range tracesPerEpoch * epochCount {
		h.addRoot(newTraceID(number), settings.Origin.Add(time.Duration(number)*settings.EpochLength/tracesPerEpoch))
	}
	h.buildIndexes()
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		nodes := listTestNodes()
		c.memoryBudget = memoryBudget
		c.update(func(state *state.State) {
			for index := range state.Partitions {
				state.Partitions[index].Owner, state.Checkpoints[index].Standby = nodes[index%3], nodes[(index+1+index/3)%3]
			}
		})
		for _, node := range nodes {
			c.startNode(string(node), defaultMaxOutputSize)
		}
		for !c.nodes["a"].GetStatus().IsFull {
			require.Less(t, c.GetTime(), h.getEnd())
			c.update(func(state *state.State) { state.Frontier++ })
			time.Sleep(time.Second)
		}
		c.nodes["c"].stop()
		c.update(func(current *state.State) {
			for _, index := range []int{2, 5} {
				current.Partitions[index] = state.Assignment{Owner: current.Checkpoints[index].Standby, Successor: "c"}
			}
			c.areReadsFailing = true
		})
		time.Sleep(time.Second)
		require.True(t, c.nodes["a"].GetStatus().IsFull, "new spans would take the memory of the replay")
		c.update(func(*state.State) { c.areReadsFailing = false })
		time.Sleep(time.Minute)
		status := c.nodes["a"].GetStatus()
		require.Len(t, status.Partitions, 3)
		require.EqualValues(t, memoryBudget, status.MemoryLimit, "the reserve is released")
		// The margin covers the epoch that has crossed the limit.
		require.InEpsilon(t, memoryBudget, status.MemoryBytes, 0.1)
	})
}

func TestReserveIsReleasedAfterATakeoverFromALiveMember(t *testing.T) {
	const memoryBudget, partitionCount = 600, 12
	for _, testCase := range []struct {
		ownerCount    int
		isDraining    bool
		expectedLimit int64
	}{{3, false, 400}, {2, false, memoryBudget}, {2, true, memoryBudget}} {
		nodes := listTestNodes()
		current := &state.State{Members: map[model.NodeID]*state.Member{
			nodes[0]: {}, nodes[1]: {}, nodes[2]: {IsDraining: testCase.isDraining},
		}}
		current.Checkpoints = make([]state.CheckpointCopies, partitionCount)
		for index := range partitionCount {
			owner := index % testCase.ownerCount
			current.Partitions = append(current.Partitions, state.Assignment{Owner: nodes[owner]})
			current.Checkpoints[index].Standby = nodes[(owner+1+index/6)%3]
		}
		require.Equal(t, testCase.expectedLimit, getMemoryLimit(current, nodes[0], memoryBudget), "%+v", testCase)
	}
}

func TestReserveCoversTheTakeoverOfAZone(t *testing.T) {
	const memoryBudget, nodeCount = 600, 9
	getNode := func(index int) model.NodeID { return model.NodeID(fmt.Sprint("node", index%nodeCount)) }
	current := &state.State{Members: map[model.NodeID]*state.Member{}}
	for index := range nodeCount {
		current.Members[getNode(index)] = &state.Member{Machine: string(getNode(index)), Zone: fmt.Sprint(index % 3)}
		for _, distance := range []int{1, 2, 4, 5, 7, 8} {
			current.Partitions = append(current.Partitions, state.Assignment{Owner: getNode(index)})
			current.Checkpoints = append(current.Checkpoints, state.CheckpointCopies{Standby: getNode(index + distance)})
		}
	}
	require.EqualValues(t, memoryBudget*2/3, getMemoryLimit(current, getNode(0), memoryBudget))
}

func TestAssemblyAcceptsSpansUpToWhatFitsAfterATakeover(t *testing.T) {
	const budget = 3 << 20
	current, nodes := &state.State{Members: map[model.NodeID]*state.Member{}}, listTestNodes()
	for _, node := range nodes {
		current.Members[node] = &state.Member{Machine: string(node)}
	}
	for index := range 6 {
		current.Partitions = append(current.Partitions, state.Assignment{Owner: nodes[index%3]})
		current.Checkpoints = append(current.Checkpoints, state.CheckpointCopies{Standby: nodes[(index+1+index/3)%3]})
	}
	// After the loss of any node, each survivor has 3 partitions instead of 2, which then fill the budget exactly.
	for _, node := range nodes {
		require.EqualValues(t, budget, getMemoryLimit(current, node, budget)*3/2)
	}
}
