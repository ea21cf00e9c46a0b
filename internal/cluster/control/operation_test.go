package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func (l *controlLoop) getProcess(node model.NodeID) model.Process {
	return l.state.Members[node].Process
}

func (l *controlLoop) openStream(writer, follower model.NodeID) *state.Stream {
	return l.requireOperation(Operation{Caller: l.getProcess(writer), OpenStream: new(l.getProcess(follower))}).Stream
}

// addSealedStream adds a stream with one extent and two confirmed copies.
func (l *controlLoop) addSealedStream(writer, follower model.NodeID) model.StreamID {
	stream := l.openStream(writer, follower)
	seal := &state.Seal{Stream: stream.ID, Extents: []state.Extent{{Epoch: stream.FirstEpoch, Size: 100}}}
	l.requireOperation(Operation{Caller: stream.Writer, SealStream: seal})
	l.confirmCopy(stream.ID, writer)
	l.confirmCopy(stream.ID, follower)
	return stream.ID
}

func (l *controlLoop) confirmCopy(id model.StreamID, node model.NodeID) {
	l.requireOperation(Operation{Caller: l.getProcess(node), ConfirmCopy: &id})
}

// confirmations holds Copy.IsConfirmed for each copy of a stream.
type confirmations map[model.NodeID]bool

func (l *controlLoop) getConfirmations(id model.StreamID) confirmations {
	result := confirmations{}
	for _, streamCopy := range l.state.Streams[id].Copies {
		require.NotContains(l, result, streamCopy.Node)
		result[streamCopy.Node] = streamCopy.IsConfirmed
	}
	return result
}

func TestConfirmingACopyDoesNotResendTheExtents(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	stream := loop.openStream("node0", "node1")
	seal := &state.Seal{Stream: stream.ID}
	for epoch := stream.FirstEpoch; len(seal.Extents) < 375; epoch++ {
		seal.Extents = append(seal.Extents, state.Extent{Epoch: epoch, Size: 4096})
	}
	loop.requireOperation(Operation{Caller: stream.Writer, SealStream: seal})
	sealed := loop.state.Clone()
	loop.confirmCopy(stream.ID, "node0")
	require.Equal(t, seal.Extents, loop.state.Streams[stream.ID].Extents)
	require.Less(t, len(state.EncodeDelta(sealed, loop.state)), 500)
}

func TestFirstSealWinsAndStreamIsKeptUntilWatermark(t *testing.T) {
	t.Parallel()
	current := statetest.NewState(t, 3)
	current.Settings.Lookback = time.Second
	loop := startControlLoop(t, current)
	id := loop.addSealedStream("node0", "node1")
	stream := loop.state.Streams[id]
	require.Equal(t, loop.state.Frontier+1, stream.FirstEpoch)
	loop.requireOperation(Operation{Caller: stream.Follower, SealStream: &state.Seal{Stream: id, MayHaveLostData: true}})
	require.Empty(t, loop.state.Losses)
	for loop.state.GetIndexWatermark() <= stream.FirstEpoch {
		require.Equal(t, stream, loop.state.Streams[id])
		loop.runSteps(1)
	}
	require.Empty(t, loop.state.Streams)
}

func TestIndexWatermarkNeverDecreases(t *testing.T) {
	t.Parallel()
	state := statetest.NewState(t, 3)
	state.Settings.Window, state.Settings.Lookback, state.IndexWatermark = time.Second, 5*time.Second, 0
	loop := startControlLoop(t, state)
	loop.omitCheckpoints("node0")
	for loop.state.Cursor < state.Settings.Origin.Add(10*time.Second) {
		previous := loop.state.GetIndexWatermark()
		loop.runSteps(1)
		require.GreaterOrEqual(t, loop.state.GetIndexWatermark(), previous)
	}
	require.Equal(t, state.Settings.GetEpoch(loop.state.Cursor.Add(-16*time.Second)), loop.state.GetIndexWatermark())
}

func TestRestartSupersedesProcessAndClearsConfirmation(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	id := loop.addSealedStream("node0", "node1")
	previous, restarted := statetest.NewMember(0), statetest.NewMember(0)
	restarted.Process.RunID = 2
	loop.requireOperation(Operation{Register: newRegistration(*restarted, 1)})
	loop.requireRejection(Operation{Register: newRegistration(*previous, 0)}, state.ErrSuperseded.Error())
	loop.requireRejection(Operation{Caller: previous.Process, ConfirmCopy: &id}, "not the registered process")
	loop.requireRejection(Operation{Caller: loop.getProcess("node1"), OpenStream: &previous.Process}, "follower")
	require.Equal(t, confirmations{"node0": false, "node1": true}, loop.getConfirmations(id))
}

func TestSealedStreamIsCopiedAfterReplacementDelay(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	id := loop.addSealedStream("node0", "node1")
	loop.dropHeartbeats("node0")
	loop.runSteps(15)
	require.Len(t, loop.state.Streams[id].Copies, 2)
	loop.runSteps(15)
	require.Equal(t, confirmations{"node0": true, "node1": true, "node2": false}, loop.getConfirmations(id))
	loop.confirmCopy(id, "node2")
	loop.runSteps(1)
	require.Equal(t, confirmations{"node1": true, "node2": true}, loop.getConfirmations(id))
}

func TestUnresponsiveCopyTargetIsSupplemented(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 6))
	id := loop.addSealedStream("node0", "node1")
	loop.requireOperation(Operation{SetDraining: &DrainChange{"node0", true}})
	loop.runSteps(50)
	require.Len(t, loop.state.Streams[id].Copies, 3)
	loop.runSteps(150)
	require.Len(t, loop.state.Streams[id].Copies, 4)
	target := loop.state.Streams[id].Copies[3].Node
	loop.confirmCopy(id, target)
	loop.runSteps(1)
	require.Equal(t, confirmations{"node1": true, target: true}, loop.getConfirmations(id))
}

func TestDrainNeedsThreeOtherLiveNodes(t *testing.T) {
	t.Parallel()
	state := statetest.NewState(t, 4).Clone()
	state.EditMember("node0").IsDown = true
	require.ErrorContains(t, setDraining(state, &DrainChange{"node3", true}), "[node0]")
	require.NoError(t, setDraining(state, &DrainChange{"node3", false}))
	require.NoError(t, setDraining(state, &DrainChange{"node0", true}))
}

func TestRemovalWaitsForStreamsOpenedDuringDrain(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 4))
	node := model.NodeID("node3")
	loop.requireRejection(Operation{RemoveNode: &node}, "drain it first")
	loop.requireOperation(Operation{SetDraining: &DrainChange{node, true}})
	loop.requireRejection(Operation{SetDraining: &DrainChange{"node0", true}}, "the minimum is 3")
	loop.requireRejection(Operation{RemoveNode: &node}, "still holds 64 partitions")
	id := loop.addSealedStream(node, "node0")
	loop.runSteps(5)
	loop.requireOperation(Operation{RemoveNode: &node})
	loop.runSteps(5)
	require.True(t, loop.state.Members[node].IsLeaving)
	loop.requireRejection(Operation{Caller: loop.getProcess(node), OpenStream: new(loop.getProcess("node0"))}, "removed")
	loop.confirmCopy(id, loop.state.Streams[id].Copies[2].Node)
	loop.runSteps(1)
	require.NotContains(t, loop.state.Members, node)
	loop.requireOperation(Operation{RemoveNode: &node})
	loop.requireRejection(Operation{Register: newRegistration(*statetest.NewMember(3), 0)}, state.ErrRemoved.Error())
}

func TestLongCopyIsNotSupplementedWhileItProgresses(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 5))
	id := loop.addSealedStream("node0", "node1")
	loop.editHeartbeat = func(request *Heartbeat) bool {
		request.Status.CopiedFileCount = int64(min(loop.now, 2*time.Minute) / (10 * time.Second))
		return request.Process.Node != "node0"
	}
	loop.runSteps(170)
	require.Len(t, loop.getConfirmations(id), 3)
	loop.runSteps(20)
	require.Len(t, loop.getConfirmations(id), 4)
}

func TestDeclareLostRecordsLossOnlyWithoutSurvivingCopy(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 5))
	sealed := loop.addSealedStream("node0", "node1")
	sealedEpoch := loop.state.Streams[sealed].FirstEpoch
	surviving := loop.openStream("node0", "node2")
	loop.runSteps(5)
	open := loop.openStream("node1", "node0")
	loop.dropHeartbeats("node0", "node1")
	loop.runSteps(5)
	require.Contains(t, loop.controller.DescribeCluster(loop.state, loop.now).WaitingFor,
		`streams have no complete copy outside down nodes ["node0" "node1"]: restart them or declare them lost`)

	loop.requireRejection(Operation{DeclareLost: []model.NodeID{"node0", "unknown"}}, "not a member")
	loop.requireOperation(Operation{DeclareLost: []model.NodeID{"node0"}})
	require.Empty(t, loop.state.Losses)
	loop.requireOperation(Operation{DeclareLost: []model.NodeID{"node0", "node1"}})
	getStart := loop.state.Settings.GetEpochStart
	require.Equal(t, []model.TimeRange{
		{From: getStart(sealedEpoch), To: getStart(sealedEpoch + 1)},
		{From: getStart(open.FirstEpoch), To: loop.state.Time.Add(time.Second)},
	}, loop.state.Losses)
	loop.runSteps(2)
	require.Len(t, loop.state.Streams, 1)
	require.Equal(t, []state.Copy{{Node: "node2"}}, loop.state.Streams[surviving.ID].Copies)
	require.Empty(t, loop.controller.DescribeCluster(loop.state, loop.now).WaitingFor)
}

func TestIdentityChangesAreSpacedAndPruned(t *testing.T) {
	t.Parallel()
	state := statetest.NewState(t, 3)
	state.Settings.Bucket = 5 * time.Second
	loop := startControlLoop(t, state)
	changeKeys := Operation{ChangeIdentity: &IdentityChange{TagKeys: &[]string{"tenant"}}}
	first := loop.requireOperation(changeKeys).Rules
	require.Greater(t, first.From, loop.state.Time.Add(identityChangeDelay))
	require.Equal(t, first, loop.requireOperation(changeKeys).Rules)
	loop.runSteps(int(first.From.Sub(loop.state.Time) / time.Second))
	change := &IdentityChange{NameRules: &[]model.NameRule{{Pattern: `\d+`}}}
	second := loop.requireOperation(Operation{ChangeIdentity: change}).Rules
	require.Equal(t, first.TagKeys, second.TagKeys)
	require.Greater(t, second.From.Sub(first.From), state.Settings.Window+state.Settings.EpochLength)
	require.Equal(t, second.From, state.Settings.GetBucket(second.From).From)

	state = loop.state.Clone()
	state.Time = state.Time.Add(state.Limits.Retention + time.Hour)
	state.Expiry.DeletedBefore = state.Time.Add(-state.Limits.Retention)
	pruneHistory(state)
	require.Len(t, state.Identity, 3, "undecided epochs need their rules")
	state.Cursor = state.Time
	state.AdvanceIndexWatermark()
	pruneHistory(state)
	require.Equal(t, model.IdentityHistory{second}, state.Identity)
}
