package metadata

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
	l.requireOperation(operation{Caller: stream.Follower, SealStream: &state.Seal{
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
	loop.requireOperation(operation{Caller: loop.getProcess("node1"), ConfirmTail: &id})
	require.NotNil(t, loop.state.Streams[id].Tail)
	loop.requireOperation(operation{Caller: loop.getProcess("node2"), ConfirmTail: &id})
	require.Nil(t, loop.state.Streams[id].Tail)
	loop.runSteps(10)
	require.Equal(t, []state.Copy{{Node: "node2", IsTailOnly: true}}, loop.state.Streams[id].Copies[2:])
	loop.runSteps(int(replacementDelay / time.Second))
	require.Equal(t, []state.Copy{{Node: "node2"}}, loop.state.Streams[id].Copies[2:])
}

func TestRestartWithdrawsTailConfirmation(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	id := loop.addStreamWithTail()
	restarted := *statetest.NewMember(1)
	restarted.Process.RunID++
	loop.requireOperation(operation{Register: newRegistration(restarted, 1)})
	loop.requireOperation(operation{Caller: loop.getProcess("node2"), ConfirmTail: &id})
	loop.runSteps(int(replacementDelay / time.Second))
	require.NotNil(t, loop.state.Streams[id].Tail)
	require.Contains(t, loop.controller.describeCluster(loop.state, loop.now).WaitingFor,
		`the last requests that node "node0" sent to node "node1" have no second copy yet`)
}

func TestOnlySurvivorReadsItsTail(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	id := loop.addStreamWithTail()
	loop.requireOperation(operation{DeclareLost: []model.NodeID{"node0", "node2"}})
	loop.runSteps(1)
	require.Nil(t, loop.state.Streams[id].Tail)
}
