package admin

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

const (
	diskSpaceRemedy = "Free or add disk space, restart with a larger --disk-budget, add nodes, or shorten the retention " +
		"with `flowdedup config set --retention`. The work then resumes, and no acknowledged span is lost."
	pausedStoringRemedy = "Free or add disk space, or restart with a larger --disk-budget. Logs are released only after " +
		"storing, and `flowdedup config set --retention` frees only sealed buckets. No acknowledged span is lost."
	maxListedDiskCount = 5
)

// addPausedStoring names the full disks if they stop the cluster. One full disk only stops its node's replicas.
func addPausedStoring(status *api.Status, cluster *state.ClusterStatus) {
	nodes := selectNodes(cluster, func(node *state.NodeStatus) bool { return node.IsStoringPaused })
	if len(nodes) > 0 && cluster.IsStoreFull {
		first := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node state.MemberStatus) bool {
			return node.Status.IsStoringPaused
		})].Status
		addProblem(status, pausedStoringRemedy,
			"Storing waits for disk space on nodes %q. The first has %s of logs and %s of records.", nodes,
			humanize.IBytes(uint64(first.StreamBytes)), humanize.IBytes(uint64(first.StoreBytes)))
	}
}

// areAllDisksFull reports whether some nodes are up, and each of them has a DiskShortage.
func areAllDisksFull(cluster *state.ClusterStatus) bool {
	hasShortage := false
	for _, node := range cluster.Nodes {
		if node.Member.IsDown {
			continue
		}
		hasShortage = node.Status.DiskShortage != ""
		if !hasShortage {
			break
		}
	}
	return hasShortage
}

func addDiskShortages(status *api.Status, cluster *state.ClusterStatus) {
	listedCount := 0
	for _, node := range cluster.Nodes {
		if node.Status.DiskShortage != "" && listedCount < maxListedDiskCount {
			addDiskShortage(status, node.Member.Process.Node, node.Status.DiskShortage)
			listedCount++
		}
	}
}

func addDiskShortage(status *api.Status, node model.NodeID, shortage string) {
	remedy := "The logs shrink by themselves once their spans are stored. If this lasts or recurs: " + diskSpaceRemedy
	addProblem(status, remedy, "Node %q refuses spans for lack of disk space: %s.", node, shortage)
}

func selectNodes(cluster *state.ClusterStatus, isSelected func(*state.NodeStatus) bool) (nodes []model.NodeID) {
	for _, node := range cluster.Nodes {
		if isSelected(&node.Status) {
			nodes = append(nodes, node.Member.Process.Node)
		}
	}
	return nodes
}

func addPendingRepairs(status *api.Status, cluster *state.ClusterStatus) {
	if nodes := selectNodes(cluster, func(node *state.NodeStatus) bool { return node.DamagedCount > 0 }); nodes != nil {
		addProblem(status, "They are restored from the other copies. Replace no other disk until then, and replace "+
			"these if the damage recurs.", "Nodes %q have damaged or unreadable blocks on their disks.", nodes)
	}
}

// addDiskLosses adds the problems that no waiting ends, and that therefore leave the health unchanged.
func addDiskLosses(status *api.Status, cluster *state.ClusterStatus) {
	hasLostBlocks := func(node *state.NodeStatus) bool { return node.LostBlockCount > 0 }
	if nodes := selectNodes(cluster, hasLostBlocks); nodes != nil {
		status.Summary += " The exception is stored traces that are damaged on every replica."
		addProblem(status, "Reads of those traces fail until they expire. The nodes' logs name the files.",
			"Nodes %q have blocks of stored traces of which no replica has an intact copy.", nodes)
	}
	if nodes := selectNodes(cluster, func(node *state.NodeStatus) bool { return node.HasQuarantine }); nodes != nil {
		status.Notices = append(status.Notices, api.Problem{
			Description: fmt.Sprintf("Nodes %q have started with a corrupt Raft store in raft/quarantine-N.", nodes),
			Remedy:      "Keep it until the status is OK, because it may have last copies. Then delete it, and check the disk.",
		})
	}
}
