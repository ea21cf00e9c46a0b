package control

import (
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

// controlLoop runs a controller against model nodes that do their assigned work at once.
type controlLoop struct {
	testing.TB
	state      *state.State
	controller *Controller
	now        time.Duration
	// timeOffset is the sum of the steps of cluster time.
	timeOffset time.Duration
	// editHeartbeat, if set, may change a heartbeat, or return false to drop it.
	editHeartbeat func(*Heartbeat) bool
}

func startControlLoop(t testing.TB, state *state.State) *controlLoop {
	loop := &controlLoop{TB: t, state: state, controller: New(slog.New(slog.DiscardHandler), 0)}
	loop.runSteps(3)
	return loop
}

// runSteps runs count control steps, one second apart.
func (l *controlLoop) runSteps(count int) {
	for range count {
		l.now += time.Second
		for _, request := range l.buildHeartbeats() {
			if l.editHeartbeat == nil || l.editHeartbeat(request) {
				l.controller.RecordHeartbeat(request, l.now)
			}
		}
		l.commitChange(func(next *state.State) {
			AdvanceTime(next, statetest.StartTime.Add(l.now+l.timeOffset), l.now)
			l.controller.updateState(next, l.now)
		})
	}
}

// commitChange applies change to a clone of the state. It checks that the previous version is not
// modified, and that the delta reproduces the result.
func (l *controlLoop) commitChange(change func(*state.State)) {
	base := l.state
	baseCopy, err := state.ApplyDeltas(&state.State{}, state.EncodeSnapshot(base))
	require.NoError(l, err)
	next := base.Clone()
	next.Version++
	change(next)
	l.controller.assumeRefusals(base, next)
	require.True(l, reflect.DeepEqual(base, baseCopy), "the base version was modified")
	l.state, err = state.ApplyDeltas(base, state.EncodeDelta(base, next))
	require.NoError(l, err)
	require.True(l, reflect.DeepEqual(next, l.state), "the delta does not reproduce the state")
}

func (l *controlLoop) executeOperation(request Operation) (response OperationResponse, err error) {
	l.commitChange(func(next *state.State) { err = request.applyTo(next, &response) })
	return response, err
}

func (l *controlLoop) requireOperation(request Operation) OperationResponse {
	response, err := l.executeOperation(request)
	require.NoError(l, err)
	return response
}

func (l *controlLoop) requireRejection(request Operation, message string) {
	_, err := l.executeOperation(request)
	require.ErrorContains(l, err, message)
}

func (l *controlLoop) buildHeartbeats() []*Heartbeat {
	var requests []*Heartbeat
	for _, member := range l.state.ListMembers() {
		request := &Heartbeat{Process: member.Process, Status: statetest.BuildCurrentStatus(l.state, member.Process.Node)}
		request.Version = l.state.Version
		request.LatestFormat, request.Time = model.LatestFormatVersion, statetest.StartTime.Add(l.now+l.timeOffset)
		for id, group := range l.state.IterateGroups {
			if slices.Index(group.Desired, member.Process.Node) == 0 {
				request.Groups = append(request.Groups, GroupReport{Group: id, Voters: group.Desired})
			}
		}
		requests = append(requests, request)
	}
	return requests
}

func (l *controlLoop) dropHeartbeats(nodes ...model.NodeID) {
	l.editHeartbeat = func(request *Heartbeat) bool { return !slices.Contains(nodes, request.Process.Node) }
}

func newRegistration(member state.Member, replacedIncarnation uint64) *Registration {
	return &Registration{Member: member, Replaces: replacedIncarnation, LatestFormat: model.LatestFormatVersion}
}

const day = 24 * time.Hour
