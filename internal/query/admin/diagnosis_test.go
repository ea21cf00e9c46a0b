package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

func TestDiagnosisNamesCauseAndRemedy(t *testing.T) {
	fullNodes := []metadata.MemberStatus{{Status: metadata.NodeStatus{IsStoringPaused: true, DiskShortage: "0 B"}}}
	addMember := func(member metadata.Member) metadata.ClusterStatus {
		return metadata.ClusterStatus{Nodes: append([]metadata.MemberStatus{{Member: member}}, fullNodes...)}
	}
	for pattern, testCase := range map[string]struct {
		cluster metadata.ClusterStatus
		node    api.Node
		losses  []model.TimeRange
	}{
		`^ok All promises hold.*\[\]$`: {
			cluster: metadata.ClusterStatus{DecisionLag: 10 * time.Second}, node: api.Node{State: api.NodeDraining},
		},
		`^ok .*declared lost.*flowdedup buckets`:   {losses: []model.TimeRange{{From: 1000, To: 2000}}},
		`^degraded .*failed disk: n1.*restart`:     {node: api.Node{ID: "n1", State: api.NodeDiskFailed}},
		`^degraded .*no replicated log.*n1`:        {node: api.Node{ID: "n1", State: api.NodeUp}},
		`^degraded .*"n1"\] have not reported`:     {cluster: metadata.ClusterStatus{SilentNodes: []model.NodeID{"n1"}}},
		`^degraded .*2 Raft groups.*one machine`:   {cluster: metadata.ClusterStatus{ColocatedGroupCount: 2}},
		`^degraded .*3 streams.*one machine.*disk`: {cluster: metadata.ClusterStatus{ColocatedStreamCount: 3}},
		`^delayed .*1m0s behind.*Add nodes`:        {cluster: metadata.ClusterStatus{DecisionLag: time.Minute}},
		`^delayed .*wait because shard 3`:          {cluster: metadata.ClusterStatus{WaitingFor: []string{"shard 3"}}},
		`^delayed .*refuses spans.*--retention`:    {cluster: metadata.ClusterStatus{Refusal: "full", IsStoreFull: true}},
		`^delayed .*Storing waits.*--disk-budget`:  {cluster: metadata.ClusterStatus{IsStoreFull: true, Nodes: fullNodes}},
		`^degraded .*lack of disk space: 0 B`:      {cluster: addMember(metadata.Member{})},
		`^delayed .*Every node.*space: 0 B`:        {cluster: metadata.ClusterStatus{Nodes: fullNodes}},
		`^delayed .*Every node.*disk space`:        {cluster: addMember(metadata.Member{IsDown: true})},
		`^delayed .*stalled: assembly on node "n1" .* for 1m0s.*Check the log`: {
			cluster: metadata.ClusterStatus{
				SlowestStage: metadata.Stage{Name: "assembly", Node: "n1", StallDuration: time.Minute},
			},
		},
		`^ok All promises hold: .*\[\]$`:                               {cluster: metadata.ClusterStatus{Time: 180_000}},
		`^delayed .*not sealed 2m1s after its end.*flowdedup services`: {cluster: metadata.ClusterStatus{Time: 181_000}},
		`^degraded .*damaged or unreadable blocks`: {
			cluster: metadata.ClusterStatus{Nodes: []metadata.MemberStatus{{Status: metadata.NodeStatus{DamagedCount: 1}}}},
		},
		`^delayed .*Link groups are 1m10s behind.*max-bucket-linked-traces`: {
			cluster: metadata.ClusterStatus{
				Nodes: []metadata.MemberStatus{{Status: metadata.NodeStatus{LinkBacklog: 70 * time.Second}}},
			},
		},
		`^delayed .*an OTLP port is full.*RLIMIT_NOFILE`: {
			cluster: metadata.ClusterStatus{Nodes: []metadata.MemberStatus{{Status: metadata.NodeStatus{HasFullPort: true}}}},
		},
		`^delayed .*overloaded and delay or refuse some`: {
			cluster: metadata.ClusterStatus{Nodes: []metadata.MemberStatus{{Status: metadata.NodeStatus{IsOverloaded: true}}}},
		},
	} {
		status := &api.Status{Nodes: []api.Node{testCase.node}}
		settings := model.Settings{Window: 30 * time.Second, Bucket: time.Minute}
		state := &metadata.State{Settings: settings, Losses: testCase.losses}
		diagnoseCluster(status, &testCase.cluster, state)
		require.Regexp(t, pattern, fmt.Sprintf("%s %s %v", status.Health, status.Summary, status.Problems))
	}
}
