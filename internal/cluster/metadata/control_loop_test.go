package metadata

import (
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

const testStartTime model.Time = 1_800_000_000_000

// controlLoop runs a controller against model nodes that do their assigned work at once.
type controlLoop struct {
	testing.TB
	state      *State
	controller *controller
	now        time.Duration
	// timeOffset is the sum of the steps of cluster time.
	timeOffset time.Duration
	// editHeartbeat, if set, may change a heartbeat, or return false to drop it.
	editHeartbeat func(*heartbeatRequest) bool
}

func newTestMember(index int) *Member {
	name := fmt.Sprintf("node%d", index)
	return &Member{
		Process: model.Process{Node: model.NodeID(name), StoreID: uint64(index + 1), RunID: 1},
		Address: name + ":1", Machine: name,
	}
}

func newTestState(t testing.TB, nodeCount int) *State {
	configuration, err := (&Config{ExpectedNodeCount: nodeCount}).buildConfiguration()
	require.NoError(t, err)
	record := &clusterRecord{Configuration: configuration}
	for index := range nodeCount {
		record.Members = append(record.Members, newTestMember(index))
	}
	state := record.buildState()
	state.Version = 1
	state.setOrigin(testStartTime)
	return state
}

func startControlLoop(t testing.TB, state *State) *controlLoop {
	loop := &controlLoop{TB: t, state: state, controller: newController(slog.New(slog.DiscardHandler), 0)}
	loop.runSteps(3)
	return loop
}

// runSteps runs count control steps, one second apart.
func (l *controlLoop) runSteps(count int) {
	for range count {
		l.now += time.Second
		for _, request := range l.buildHeartbeats() {
			if l.editHeartbeat == nil || l.editHeartbeat(request) {
				l.controller.recordHeartbeat(request, l.now)
			}
		}
		l.commitChange(func(next *State) {
			next.advanceTime(testStartTime.Add(l.now+l.timeOffset), l.now)
			l.controller.updateState(next, l.now)
		})
	}
}

// commitChange applies change to a clone of the state. It checks that the previous version is not
// modified, and that the delta reproduces the result.
func (l *controlLoop) commitChange(change func(*State)) {
	base := l.state
	baseCopy, err := applyDeltas(&State{}, encodeSnapshot(base))
	require.NoError(l, err)
	next := base.clone()
	next.Version++
	change(next)
	l.controller.assumeRefusals(base, next)
	require.True(l, reflect.DeepEqual(base, baseCopy), "the base version was modified")
	l.state, err = applyDeltas(base, encodeDelta(base, next))
	require.NoError(l, err)
	require.True(l, reflect.DeepEqual(next, l.state), "the delta does not reproduce the state")
}

func (l *controlLoop) executeOperation(request operation) (response operationResponse, err error) {
	l.commitChange(func(next *State) { err = request.applyTo(next, &response) })
	return response, err
}

func (l *controlLoop) requireOperation(request operation) operationResponse {
	response, err := l.executeOperation(request)
	require.NoError(l, err)
	return response
}

func (l *controlLoop) requireRejection(request operation, message string) {
	_, err := l.executeOperation(request)
	require.ErrorContains(l, err, message)
}

func (l *controlLoop) buildHeartbeats() []*heartbeatRequest {
	var requests []*heartbeatRequest
	for _, member := range l.state.listMembers() {
		request := &heartbeatRequest{Process: member.Process, Status: buildCurrentStatus(l.state, member.Process.Node)}
		request.Version = l.state.Version
		request.LatestFormat, request.Time = model.LatestFormatVersion, testStartTime.Add(l.now+l.timeOffset)
		for id, group := range l.state.iterateGroups {
			if slices.Index(group.Desired, member.Process.Node) == 0 {
				request.Groups = append(request.Groups, groupReport{Group: id, Voters: group.Desired})
			}
		}
		requests = append(requests, request)
	}
	return requests
}

// buildCurrentStatus returns the status of a node that has done all of its work up to the frontier.
func buildCurrentStatus(state *State, node model.NodeID) NodeStatus {
	var status NodeStatus
	cursor := state.Settings.GetInterval(state.Settings.GetEpochStart(state.Frontier).Add(-state.Settings.Window)).From
	cursor = max(cursor, state.Settings.Origin)
	for index, assignment := range state.Partitions {
		if assignment.Owner == node || assignment.Successor == node {
			status.Partitions = append(status.Partitions,
				PartitionProgress{Partition: model.Partition(index), Epoch: state.Frontier, Reported: cursor})
		}
	}
	for index, copies := range state.Checkpoints {
		if assignment := state.Partitions[index]; node == assignment.Owner || node == copies.Standby {
			status.Checkpoints = append(status.Checkpoints, CheckpointRange{Partition: model.Partition(index), To: cursor})
		}
	}
	for index, group := range state.Shards {
		if group.Leader == node {
			status.Shards = append(status.Shards,
				ShardProgress{Shard: model.Shard(index), Reported: cursor, CompleteCursor: cursor, Cursor: cursor})
		}
	}
	status.HasClosedPorts = state.Members[node] != nil && state.Members[node].IsLeaving
	return status
}

func (l *controlLoop) dropHeartbeats(nodes ...model.NodeID) {
	l.editHeartbeat = func(request *heartbeatRequest) bool { return !slices.Contains(nodes, request.Process.Node) }
}

func newRegistration(member Member, replacedIncarnation uint64) *registration {
	return &registration{Member: member, Replaces: replacedIncarnation, LatestFormat: model.LatestFormatVersion}
}
