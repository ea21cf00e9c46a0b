package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

// editHeartbeats adds edit to the changes of the heartbeats of nodes.
func (l *controlLoop) editHeartbeats(edit func(*Heartbeat), nodes ...model.NodeID) {
	previous := l.editHeartbeat
	l.editHeartbeat = func(request *Heartbeat) bool {
		if slices.Contains(nodes, request.Process.Node) {
			edit(request)
		}
		return previous == nil || previous(request)
	}
}

func (l *controlLoop) registerNextProcess(node model.NodeID) {
	member := *l.state.Members[node]
	member.Process.RunID++
	member.IsDown = false
	l.requireOperation(Operation{Register: newRegistration(member, member.Process.RunID-1)})
}

func (l *controlLoop) requireAllLive(stepCount int) {
	for range stepCount {
		l.runSteps(1)
		require.Empty(l, slices.DeleteFunc(l.state.ListMembers(), (*state.Member).IsLive))
	}
}

func TestCrashLoopKeepsMemberDownUntilAProcessSurvives(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 5))
	for crashCount := range 20 {
		loop.registerNextProcess("node4")
		require.Equal(t, crashCount >= 3, loop.state.Members["node4"].IsDown)
		loop.runSteps(2)
	}
	require.True(t, CountLoads(loop.state)["node4"].IsEmpty())
	loop.runSteps(15)
	require.NotZero(t, CountLoads(loop.state)["node4"].PartitionCount)
}

func TestGracefulRestartsAreNoCrashLoop(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	for range 5 {
		loop.editHeartbeats(func(r *Heartbeat) { r.IsStopping, r.Status.Usage = true, &quota.Report{} }, "node2")
		loop.runSteps(1)
		loop.editHeartbeat = nil
		loop.registerNextProcess("node2")
		loop.requireAllLive(2)
	}
}

func TestSlowReadsEvictOnlyOnceDecisionsAreBehind(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	slowReads := func(r *Heartbeat) { r.Status.ReadLatency = 250 * time.Millisecond }
	loop.editHeartbeats(slowReads, "node1")
	loop.requireAllLive(60)
	loop.delayProgress(20*time.Second, "node0", "node1", "node2")
	loop.editHeartbeats(slowReads, "node1")
	loop.runSteps(25)
	require.True(t, loop.state.Members["node1"].IsDown)

	// Neither the end of the lag nor a leader change ends the eviction.
	loop.editHeartbeat, loop.controller = nil, New(loop.controller.logger, loop.now)
	loop.editHeartbeats(slowReads, "node1")
	for range 90 {
		loop.runSteps(1)
		require.True(t, loop.state.Members["node1"].IsDown)
	}
}

// delaySealing reports ShardProgress.Cursor earlier by delay, and leaves CompleteCursor current.
func (l *controlLoop) delaySealing(delay time.Duration) {
	l.editHeartbeats(func(request *Heartbeat) {
		for index, progress := range request.Status.Shards {
			request.Status.Shards[index].Cursor = progress.Cursor.Add(-delay)
		}
	}, "node0", "node1", "node2")
}

func TestSlowReadsEvictOnceSealingIsBehind(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.editHeartbeats(func(r *Heartbeat) { r.Status.ReadLatency = 200 * time.Millisecond }, "node1")
	loop.delaySealing(20 * time.Second)
	loop.requireAllLive(120)
	loop.delaySealing(time.Hour)
	loop.runSteps(25)
	require.False(t, loop.state.IsBehind())
	require.Equal(t, state.FaultSlowDisk, loop.controller.DescribeCluster(loop.state, loop.now).Nodes[1].Fault)
	require.True(t, loop.state.Members["node1"].IsDown)
	require.Zero(t, CountLoads(loop.state)["node1"].leaderCount)
}

func TestNodeWithSlowStoreReadsDelaysNoSealing(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.editHeartbeats(func(request *Heartbeat) { request.Status.StoreBytes = 1 << 20 }, "node0", "node2")
	loop.runSteps(60)
	faultStart := loop.state.Cursor
	loop.editHeartbeats(func(request *Heartbeat) {
		request.Status.StoreBytes, request.Status.StoreLatency = 1<<20, 900*time.Millisecond
		for index, progress := range request.Status.Shards {
			request.Status.Shards[index].Cursor = faultStart.Add(progress.Cursor.Sub(faultStart) / 4)
		}
	}, "node1")
	for range 240 {
		loop.runSteps(1)
		require.LessOrEqual(t, loop.state.GetLag(loop.state.Cursor), state.MaxWindowPlusLag)
	}
	require.Equal(t, state.FaultSlowDisk, loop.state.GetEvictionFault("node1"))
}

func TestSealingBacklogOfABusyClusterEvictsNobody(t *testing.T) {
	t.Parallel()
	const highLatency = 400 * time.Millisecond
	for name, test := range map[string]struct {
		node1, others state.NodeStatus
		// idleInterval is the period, in seconds, with which node1 reports no latency.
		idleInterval int
	}{
		"all disks are busy": {
			node1: state.NodeStatus{ReadLatency: highLatency}, others: state.NodeStatus{ReadLatency: highLatency / 8},
		},
		"all stores are busy": {
			node1: state.NodeStatus{StoreLatency: highLatency}, others: state.NodeStatus{StoreLatency: highLatency / 8},
		},
		"overloaded node": {node1: state.NodeStatus{ReadLatency: highLatency, IsOverloaded: true}},
		"starved process": {node1: state.NodeStatus{ReadLatency: highLatency, SchedulingDelay: highLatency / 2}},
		"bursts of reads": {node1: state.NodeStatus{ReadLatency: highLatency}, idleInterval: 15},
	} {
		t.Run(name, func(t *testing.T) {
			loop := startControlLoop(t, statetest.NewState(t, 3))
			loop.delaySealing(time.Hour)
			loop.editHeartbeats(func(r *Heartbeat) {
				r.Status.ReadLatency, r.Status.StoreLatency = test.others.ReadLatency, test.others.StoreLatency
				r.Status.StoreBytes = 1 << 20
			}, "node0", "node2")
			loop.editHeartbeats(func(r *Heartbeat) {
				if test.idleInterval == 0 || int(loop.now.Seconds())%test.idleInterval != 0 {
					r.Status.ReadLatency, r.Status.IsOverloaded = test.node1.ReadLatency, test.node1.IsOverloaded
					r.Status.SchedulingDelay, r.Status.StoreLatency = test.node1.SchedulingDelay, test.node1.StoreLatency
					r.Status.StoreBytes = 1 << 20
				}
			}, "node1")
			loop.requireAllLive(180)
		})
	}
}

func TestProbationDoublesWithEachFault(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	for _, expectedSeconds := range []int{5, 10, 20, 40, 40} {
		loop.editHeartbeats(func(r *Heartbeat) { r.Status.WriteLatency = time.Second }, "node1")
		loop.runSteps(1)
		loop.editHeartbeat = nil
		loop.runSteps(expectedSeconds - 1)
		require.True(t, loop.state.Members["node1"].IsDown)
		loop.requireAllLive(1)
	}
}

func TestInvalidCertificateCostsTheLeadershipEvenIfTheMemberIsNeeded(t *testing.T) {
	t.Parallel()
	for _, isNeeded := range []bool{false, true} {
		current := statetest.NewState(t, 3)
		current.MetadataGroup.Desired = []model.NodeID{"node0", "node1", "node2"}
		loop := startControlLoop(t, current)
		require.EqualValues(t, "node0", loop.state.MetadataGroup.Leader)
		if isNeeded {
			loop.dropHeartbeats("node2")
			loop.runSteps(10)
		}
		loop.editHeartbeats(func(r *Heartbeat) { r.Status.HasInvalidCertificate = true }, "node0")
		loop.runSteps(3)
		require.Zero(t, CountLoads(loop.state)["node0"].leaderCount)
		require.Equal(t, isNeeded, loop.state.IsLive("node0"))
		require.Equal(t, state.FaultInvalidCertificate, loop.controller.DescribeCluster(loop.state, loop.now).Nodes[0].Fault)
	}
}

func TestInvalidCertificateOfALiveMemberCountsAsARefusal(t *testing.T) {
	t.Parallel()
	for _, expired := range [][]model.NodeID{{"node1"}, {"node0", "node1", "node2"}} {
		loop := startControlLoop(t, statetest.NewState(t, 3))
		loop.editHeartbeats(func(r *Heartbeat) { r.Status.HasInvalidCertificate = true }, expired...)
		loop.runSteps(100)
		for _, moment := range []model.Time{loop.state.Time, loop.state.Time.Add(state.RefusalMargin - time.Millisecond)} {
			require.Equal(t, loop.state.IsLive("node1"), loop.state.Refusals.ContainsTime(moment), "%v", expired)
		}
		require.Equal(t, len(expired) > 1, loop.state.IsLive("node1"))
	}
}

func TestCommonCausesAndSingleReportsEvictNobody(t *testing.T) {
	t.Parallel()
	reportNode4 := func(r *Heartbeat) { r.UnreachablePeers = []model.NodeID{"node4"} }
	for name, edit := range map[string]func(*Heartbeat){
		"expired certificates": func(r *Heartbeat) { r.Status.HasInvalidCertificate = true },
		"slow disks":           func(r *Heartbeat) { r.Status.ReadLatency = time.Second },
		"overload":             func(r *Heartbeat) { reportNode4(r); r.Status.IsOverloaded = true },
		"starved process": func(r *Heartbeat) {
			if r.Process.Node == "node0" {
				r.Status.WriteLatency, r.Status.SchedulingDelay = 500*time.Millisecond, 200*time.Millisecond
			}
		},
		"one reporter": func(r *Heartbeat) {
			if r.Process.Node == "node0" {
				reportNode4(r)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			loop := startControlLoop(t, statetest.NewState(t, 5))
			loop.delayProgress(30 * time.Second)
			loop.editHeartbeats(edit, "node0", "node1", "node2")
			loop.requireAllLive(90)
		})
	}
}

func TestEvictionsAreCapped(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 12))
	loop.editHeartbeats(func(r *Heartbeat) {
		r.UnreachablePeers = []model.NodeID{"node2", "node3", "node4", "node5"}
	}, "node0", "node1")
	loop.runSteps(20)
	require.Len(t, slices.DeleteFunc(loop.state.ListMembers(), (*state.Member).IsLive), 2)
}

func TestMemberThatGetsNoResponsesStaysDown(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 5))
	version := loop.state.Version
	loop.editHeartbeats(func(r *Heartbeat) { r.Version = version }, "node4")
	loop.runSteps(int(state.MinLeaseDuration.Seconds()))
	for range 60 {
		require.True(t, loop.state.Members["node4"].IsDown)
		loop.runSteps(1)
	}
	loop.editHeartbeat = nil
	loop.requireAllLive(1)
}

func TestFlappingMemberStopsMarkingRecords(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 5))
	loop.editHeartbeat = func(r *Heartbeat) bool { return r.Process.Node != "node4" || loop.now/time.Second%15 > 5 }
	loop.runSteps(120)
	expected := loop.state.Refusals
	loop.runSteps(120)
	require.Equal(t, expected, loop.state.Refusals)
	loop.editHeartbeat = nil
	loop.runSteps(int(maxProbation.Seconds()))
	loop.requireAllLive(1)
}

func TestProbationEndsWhenTheMajorityNeedsTheMember(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	for range 4 {
		loop.registerNextProcess("node1")
		loop.runSteps(2)
	}
	loop.runSteps(4)
	require.True(t, loop.state.Members["node1"].IsDown)
	loop.editHeartbeats(func(r *Heartbeat) { r.IsStopping = true }, "node2")
	loop.runSteps(1)
	require.True(t, loop.state.IsLive("node1"))
}

func TestRenewalOnAllMembersEvictsNobody(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	for expired := []model.NodeID{"node0", "node1", "node2"}; len(expired) > 0; expired = expired[1:] {
		loop.editHeartbeats(func(r *Heartbeat) { r.Status.HasInvalidCertificate = true }, expired...)
		loop.requireAllLive(2)
		loop.editHeartbeat = nil
	}
	loop.requireAllLive(10)
}
