package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// storeDeadline is the time after a bucket's close within which its flows must be stored.
const storeDeadline = 2 * time.Minute

func addProblem(status *api.Status, remedy, format string, arguments ...any) {
	status.Problems = append(status.Problems, api.Problem{Description: fmt.Sprintf(format, arguments...), Remedy: remedy})
}

// joinNodeIDs returns the IDs of the selected nodes as command arguments.
func joinNodeIDs(nodes []api.Node, isSelected func(api.Node) bool) string {
	var ids []string
	for _, node := range nodes {
		if isSelected(node) {
			ids = append(ids, string(node.ID))
		}
	}
	return strings.Join(ids, " ")
}

func selectState(state api.NodeState) func(api.Node) bool {
	return func(node api.Node) bool { return node.State == state }
}

func formatRecoveryRemedy(nodes string) string {
	return "Restart each with `flowdedup serve` and, if possible, its data directory. One old or empty disk is safe, " +
		"but several can lose data. Only if they are gone for good, run " +
		"`flowdedup node declare-lost " + nodes + "`, which gives up any spans that only they hold."
}

// diagnoseWithoutQuorum completes status, whose Nodes say which members this node reaches.
func diagnoseWithoutQuorum(status *api.Status, state *state.State, hasLeader bool) {
	status.Health = api.HealthUnavailable
	leader := "no metadata leader"
	if hasLeader {
		leader = "a metadata leader that reports no status"
	}
	status.Summary = fmt.Sprintf("Node %s reaches %s. Until a quorum is back, spans may be refused, "+
		"reads may fail and flows are not stored on time. No answer is wrong, and no acknowledged span is dropped.",
		status.Node, leader)
	isVoter := func(node api.Node) bool {
		return slices.Contains(state.MetadataGroup.Voters, node.ID) || slices.Contains(state.MetadataGroup.Desired, node.ID)
	}
	down := joinNodeIDs(status.Nodes, selectState(api.NodeDown))
	isMoveWaiting := func(node api.Node) bool { return node.State != api.NodeDown && state.Members[node.ID].IsMoveWaiting }
	if waiting := joinNodeIDs(status.Nodes, isMoveWaiting); waiting != "" {
		addProblem(status, "Make sure that they do not. Then restart a node that has kept its address with these nodes "+
			"among its seeds. If there is none, stop all nodes and run `flowdedup restore` on each.",
			"Nodes %s have new addresses, and wait because they may still run at their previous ones.", waiting)
	}
	switch {
	case down == "" && hasLeader:
		addProblem(status, "If this persists, check those nodes for full or stalled disks.",
			"The metadata leader serves reads, but its replicas (%s) may be unable to write.",
			joinNodeIDs(status.Nodes, isVoter))
	case down == "":
		addProblem(status, "Run `flowdedup status` again in a few seconds. If this persists, ask those nodes with --api.",
			"Every member answers, but the metadata replicas (%s) have elected no leader.",
			joinNodeIDs(status.Nodes, isVoter))
	default:
		addProblem(status, "Ask another node with --api, in case only this one is cut off. "+formatRecoveryRemedy(down),
			"The cluster waits for a majority of the metadata replicas (%s), or for every member if that majority has "+
				"restarted. Unreachable nodes: %s.",
			joinNodeIDs(status.Nodes, isVoter), down)
	}
}

func describeCopyRepair(current *state.State) string {
	count := len(slices.DeleteFunc(current.ListMembers(), func(member *state.Member) bool { return member.IsDraining }))
	if count < state.GroupSize {
		return fmt.Sprintf("Copies need %d nodes that are not drained, but the cluster has %d. "+
			"Add a node, or run `flowdedup node undrain`.", state.GroupSize, count)
	}
	return "Copies are restored automatically."
}

// diagnoseCluster sets the Health, Summary and Problems of status from the leader's description.
func diagnoseCluster(status *api.Status, cluster *state.ClusterStatus, state *state.State) {
	status.Health = api.HealthOK
	status.Summary = "All promises hold: acknowledged spans are on two nodes, and every flow is stored on time."
	addDelays(status, cluster, state)
	delayCount := len(status.Problems)
	addDiskShortages(status, cluster)
	addNodeFailures(status, addNodeFaults(status, cluster))
	addStoppedDrainedNodes(status, cluster)
	addPendingRepairs(status, cluster)
	if len(cluster.SilentNodes) > 0 {
		addProblem(status, "They may have just failed. Run `flowdedup status` again, and stop no other node until then.",
			"Nodes %q have not reported since this request.", cluster.SilentNodes)
	}
	if cluster.ColocatedGroupCount > 0 {
		addProblem(status, "They are separated automatically. Stop no machine until then.",
			"%d Raft groups have several replicas on one machine or in one zone.", cluster.ColocatedGroupCount)
	}
	if cluster.ColocatedStreamCount > 0 {
		addProblem(status, "They are separated automatically once a node elsewhere is up and has disk space. "+
			"Stop no machine until then.",
			"%d streams or checkpoints have all copies on one machine or in one zone.", cluster.ColocatedStreamCount)
	}
	if len(cluster.CutOffNodes) > 0 {
		addProblem(status, "Repair the peer network. The nodes' logs name the unreachable peers.",
			"Nodes %q exchange calls with some peers only through a third node.", cluster.CutOffNodes)
	}
	if cluster.DegradedStreamCount+cluster.DegradedGroupCount > 0 {
		addProblem(status, describeCopyRepair(state)+" Stop no other node and replace no other disk until then.",
			"%d streams or checkpoints and %d Raft groups may lack a copy.",
			cluster.DegradedStreamCount, cluster.DegradedGroupCount)
	}
	switch {
	case delayCount > 0:
		status.Health = api.HealthDelayed
		status.Summary = "The cluster is behind: it may refuse spans, and flows may be stored after the 2-minute " +
			"deadline. No answer is wrong, and no acknowledged span is dropped."
	case len(status.Problems) > 0:
		status.Health = api.HealthDegraded
		status.Summary = "All promises hold, but another failure could delay decisions or destroy a last copy."
	}
	addDiskLosses(status, cluster)
	if lost := state.ListLostRanges(); len(lost) > 0 {
		status.Summary += " The exception is data whose copies were all destroyed or declared lost."
		addProblem(status, "`flowdedup buckets` marks the affected buckets until they expire.",
			"Spans that arrived between %s and %s may be lost.", lost[0].From, lost[len(lost)-1].To)
	}
}

func addDelays(status *api.Status, cluster *state.ClusterStatus, current *state.State) {
	addPausedStoring(status, cluster)
	for _, obstacle := range cluster.WaitingFor {
		addProblem(status, "", "Decisions wait because %s.", obstacle)
	}
	remedy := "Add nodes with `flowdedup serve`. If the flow count has grown, `flowdedup cardinality` names the cause."
	stage := cluster.SlowestStage
	switch {
	case len(cluster.WaitingFor) > 0:
		remedy = "Repair what decisions wait for."
	case cluster.IsStoreFull:
		remedy = diskSpaceRemedy
	case stage.StallDuration > 0:
		remedy = "Check the log, the disk and the peer network of the stalled stage's node. Stopping it moves its work."
	}
	if stage.StallDuration > 0 {
		addProblem(status, remedy, "A stage is stalled: %s on node %q has made no progress for %s.",
			stage.Name, stage.Node, stage.StallDuration.Round(time.Second))
	}
	if nodes := listLiveNodes(cluster, func(node *state.NodeStatus) bool { return node.HasFullPort }); len(nodes) > 0 {
		addProblem(status, "Raise RLIMIT_NOFILE, balance the clients over the nodes, or add nodes with `flowdedup serve`.",
			"Nodes %q refuse connections, because an OTLP port is full.", nodes)
	}
	hasInvalidCertificate := func(node *state.NodeStatus) bool { return node.HasInvalidCertificate }
	if nodes := listLiveNodes(cluster, hasInvalidCertificate); len(nodes) > 0 {
		addProblem(status, "Renew the certificates with `flowdedup credentials renew`, or correct the clocks.",
			"Nodes %q refuse new connections, because their certificate is expired or not yet valid.", nodes)
	}
	isOverloaded := func(node *state.NodeStatus) bool { return node.IsOverloaded }
	if cluster.Refusal != "" {
		addProblem(status, remedy, "Every node refuses spans: %s.", cluster.Refusal)
	} else if areAllDisksFull(cluster) {
		addProblem(status, diskSpaceRemedy, "Every node refuses spans: none that is up has disk space.")
	} else if nodes := listLiveNodes(cluster, isOverloaded); len(nodes) > 0 {
		addProblem(status, "Balance the clients over the nodes, or add nodes with `flowdedup serve`.",
			"Nodes %q are overloaded and delay or refuse some requests.", nodes)
	}
	// A bucket's last window closes one window after the bucket, which leaves the rest of the deadline.
	if cluster.DecisionLag > max(storeDeadline-current.Settings.Window, storeDeadline/4)/2 {
		addProblem(status, remedy, "Decisions are %s behind. The slowest stage is %s on node %q.",
			cluster.DecisionLag.Round(time.Second), stage.Name, stage.Node)
	}
	addOverdueBucket(status, cluster, current)
	addLinkBacklog(status, cluster)
}

func addLinkBacklog(status *api.Status, cluster *state.ClusterStatus) {
	var backlog time.Duration
	for _, node := range cluster.Nodes {
		if !node.Member.IsDown {
			backlog = max(backlog, node.Status.LinkBacklog)
		}
	}
	if backlog > 0 {
		addProblem(status, "Add nodes with `flowdedup serve`, or lower `flowdedup config set --max-bucket-linked-traces`.",
			"Link groups are %s behind their representatives, which delays the sealing of buckets.", backlog.Round(time.Second))
	}
}

// addOverdueBucket reports the oldest unsealed bucket if it is past its deadline, and no other problem explains that.
func addOverdueBucket(status *api.Status, cluster *state.ClusterStatus, state *state.State) {
	cursor, deadline := max(state.Cursor, state.Settings.Origin), max(storeDeadline, state.Settings.Window+time.Minute)
	if len(status.Problems) > 0 || cluster.Time.Sub(cursor) <= deadline {
		return
	}
	if bucket := state.Settings.GetBucket(cursor); cluster.Time.Sub(bucket.To) > deadline {
		addProblem(status, "Add nodes with `flowdedup serve`, or limit their service with `flowdedup services`.",
			"Bucket %s is not sealed %s after its end, because linked, large or incomplete traces are still being stored.",
			bucket.From, cluster.Time.Sub(bucket.To).Round(time.Second))
	}
}

func listLiveNodes(cluster *state.ClusterStatus, isSelected func(*state.NodeStatus) bool) (nodes []model.NodeID) {
	for _, node := range cluster.Nodes {
		if isSelected(&node.Status) && !node.Member.IsDown {
			nodes = append(nodes, node.Member.Process.Node)
		}
	}
	return nodes
}

// addNodeFailures does not advise to restart the nodes in faulty, or to declare them lost.
func addNodeFailures(status *api.Status, faulty []model.NodeID) {
	isSilent := func(node api.Node) bool { return node.State == api.NodeDown && !slices.Contains(faulty, node.ID) }
	if nodes := joinNodeIDs(status.Nodes, isSilent); nodes != "" {
		addProblem(status, formatRecoveryRemedy(nodes), "Nodes that are down: %s.", nodes)
	}
	if nodes := joinNodeIDs(status.Nodes, selectState(api.NodeDiskFailed)); nodes != "" {
		addProblem(status, "Repair or replace the disk, then restart the node. It rejoins by itself.",
			"Nodes with a failed disk: %s.", nodes)
	}
	isRefusing := func(node api.Node) bool { return node.State == api.NodeUp && !node.IsWritable }
	if nodes := joinNodeIDs(status.Nodes, isRefusing); nodes != "" {
		addProblem(status, "This is normal for a few seconds after a start. Otherwise check disk space and the peer network.",
			"Nodes that refuse spans because they have no replicated log to append to: %s.", nodes)
	}
}

// addStoppedDrainedNodes names the nodes whose state api.NodeDrained hides that they are down.
func addStoppedDrainedNodes(status *api.Status, cluster *state.ClusterStatus) {
	isStopped := map[model.NodeID]bool{}
	for _, node := range cluster.Nodes {
		isStopped[node.Member.Process.Node] = node.IsDrained && node.Member.IsDown && !node.Member.IsLeaving
	}
	if nodes := joinNodeIDs(status.Nodes, func(node api.Node) bool { return isStopped[node.ID] }); nodes != "" {
		addProblem(status, "Restart them, or remove them with `flowdedup node remove`.",
			"Drained nodes that are down: %s.", nodes)
	}
}
