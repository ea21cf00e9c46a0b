package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

func TestDiagnosisNamesCauseAndRemedy(t *testing.T) {
	fullNodes := []state.MemberStatus{{Status: state.NodeStatus{IsStoringPaused: true, DiskShortage: "0 B"}}}
	addMember := func(member state.Member) state.ClusterStatus {
		return state.ClusterStatus{Nodes: append([]state.MemberStatus{{Member: member}}, fullNodes...)}
	}
	for pattern, testCase := range map[string]struct {
		cluster state.ClusterStatus
		node    api.Node
		losses  []model.TimeRange
	}{
		`^ok All promises hold.*\[\]$`: {
			cluster: state.ClusterStatus{DecisionLag: 10 * time.Second}, node: api.Node{State: api.NodeDraining},
		},
		`^ok .*declared lost.*flowdedup buckets`:   {losses: []model.TimeRange{{From: 1000, To: 2000}}},
		`^degraded .*failed disk: n1.*restart`:     {node: api.Node{ID: "n1", State: api.NodeDiskFailed}},
		`^degraded .*no replicated log.*n1`:        {node: api.Node{ID: "n1", State: api.NodeUp}},
		`^degraded .*"n1"\] have not reported`:     {cluster: state.ClusterStatus{SilentNodes: []model.NodeID{"n1"}}},
		`^degraded .*2 Raft groups.*one machine`:   {cluster: state.ClusterStatus{ColocatedGroupCount: 2}},
		`^degraded .*3 streams.*one machine.*disk`: {cluster: state.ClusterStatus{ColocatedStreamCount: 3}},
		`^delayed .*1m0s behind.*Add nodes`:        {cluster: state.ClusterStatus{DecisionLag: time.Minute}},
		`^delayed .*wait because shard 3`:          {cluster: state.ClusterStatus{WaitingFor: []string{"shard 3"}}},
		`^delayed .*refuses spans.*--retention`:    {cluster: state.ClusterStatus{Refusal: "full", IsStoreFull: true}},
		`^delayed .*Storing waits.*--disk-budget`:  {cluster: state.ClusterStatus{IsStoreFull: true, Nodes: fullNodes}},
		`^degraded .*lack of disk space: 0 B`:      {cluster: addMember(state.Member{})},
		`^delayed .*Every node.*space: 0 B`:        {cluster: state.ClusterStatus{Nodes: fullNodes}},
		`^delayed .*Every node.*disk space`:        {cluster: addMember(state.Member{IsDown: true})},
		`^delayed .*stalled: assembly on node "n1" .* for 1m0s.*Check the log`: {
			cluster: state.ClusterStatus{
				SlowestStage: state.Stage{Name: "assembly", Node: "n1", StallDuration: time.Minute},
			},
		},
		`^ok All promises hold: .*\[\]$`:                               {cluster: state.ClusterStatus{Time: 180_000}},
		`^delayed .*not sealed 2m1s after its end.*flowdedup services`: {cluster: state.ClusterStatus{Time: 181_000}},
		`^degraded .*damaged or unreadable blocks`: {
			cluster: state.ClusterStatus{Nodes: []state.MemberStatus{{Status: state.NodeStatus{DamagedCount: 1}}}},
		},
		`^delayed .*Link groups are 1m10s behind.*max-bucket-linked-traces`: {
			cluster: state.ClusterStatus{
				Nodes: []state.MemberStatus{{Status: state.NodeStatus{LinkBacklog: 70 * time.Second}}},
			},
		},
		`^delayed .*an OTLP port is full.*RLIMIT_NOFILE`: {
			cluster: state.ClusterStatus{Nodes: []state.MemberStatus{{Status: state.NodeStatus{HasFullPort: true}}}},
		},
		`^delayed .*overloaded and delay or refuse some`: {
			cluster: state.ClusterStatus{Nodes: []state.MemberStatus{{Status: state.NodeStatus{IsOverloaded: true}}}},
		},
	} {
		status := &api.Status{Nodes: []api.Node{testCase.node}}
		settings := model.Settings{Window: 30 * time.Second, Bucket: time.Minute}
		state := &state.State{Settings: settings, Losses: testCase.losses}
		diagnoseCluster(status, &testCase.cluster, state)
		require.Regexp(t, pattern, fmt.Sprintf("%s %s %v", status.Health, status.Summary, status.Problems))
	}
}

func TestCopiesAreRestoredOnlyWithEnoughNodes(t *testing.T) {
	current := statetest.NewState(t, 3)
	require.Equal(t, "Copies are restored automatically.", describeCopyRepair(current))
	current.ListMembers()[0].IsDraining = true
	require.Contains(t, describeCopyRepair(current), "has 2. Add a node, or run `flowdedup node undrain`.")
}
