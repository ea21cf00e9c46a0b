package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

// addStreamWithTail adds a stream that node0 has written and node1 has sealed.
func (l *controlLoop) addStreamWithTail() model.StreamID {
	stream := l.openStream("node0", "node1")
	l.requireOperation(Operation{Caller: stream.Follower, SealStream: &state.Seal{
		Stream: stream.ID, Extents: []state.Extent{{Epoch: stream.FirstEpoch, Size: 100}},
		Tail: &state.Tail{FirstEpoch: stream.FirstEpoch, Holder: "node1"},
	}})
	return stream.ID
}

func TestTailIsCopiedBeforeTheWholeStream(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	id := loop.addStreamWithTail()
	loop.dropHeartbeats("node0")
	loop.requireOperation(Operation{Caller: loop.getProcess("node1"), ConfirmTail: &id})
	require.NotNil(t, loop.state.Streams[id].Tail)
	loop.requireOperation(Operation{Caller: loop.getProcess("node2"), ConfirmTail: &id})
	require.Nil(t, loop.state.Streams[id].Tail)
	loop.runSteps(10)
	require.Equal(t, []state.Copy{{Node: "node2", IsTailOnly: true}}, loop.state.Streams[id].Copies[2:])
	loop.runSteps(int(ReplacementDelay / time.Second))
	require.Equal(t, []state.Copy{{Node: "node2"}}, loop.state.Streams[id].Copies[2:])
}

func TestRestartWithdrawsTailConfirmation(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	id := loop.addStreamWithTail()
	restarted := *statetest.NewMember(1)
	restarted.Process.RunID++
	loop.requireOperation(Operation{Register: newRegistration(restarted, 1)})
	loop.requireOperation(Operation{Caller: loop.getProcess("node2"), ConfirmTail: &id})
	loop.runSteps(int(ReplacementDelay / time.Second))
	require.NotNil(t, loop.state.Streams[id].Tail)
	require.Contains(t, loop.controller.DescribeCluster(loop.state, loop.now).WaitingFor,
		`the last requests that node "node0" sent to node "node1" have no second copy yet`)
}

func TestOnlySurvivorReadsItsTail(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	id := loop.addStreamWithTail()
	loop.requireOperation(Operation{DeclareLost: []model.NodeID{"node0", "node2"}})
	loop.runSteps(1)
	require.Nil(t, loop.state.Streams[id].Tail)
}
