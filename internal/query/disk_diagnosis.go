package query

import (
	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

const (
	diskSpaceRemedy = "Free or add disk space, restart with a larger --disk-budget, add nodes, or shorten the retention " +
		"with `flowdedup config set --retention`. The work then resumes, and no acknowledged span is lost."
	maxListedDiskCount = 5
)

// addPausedStoring names the full disks if they stop the cluster. One full disk only stops its node's replicas.
func addPausedStoring(status *api.Status, cluster *metadata.ClusterStatus) {
	var nodes []model.NodeID
	for _, node := range cluster.Nodes {
		if node.Status.IsStoringPaused {
			nodes = append(nodes, node.Member.Process.Node)
		}
	}
	if len(nodes) > 0 && cluster.IsStoreFull {
		addProblem(status, diskSpaceRemedy, "Storing waits for disk space on nodes %q.", nodes)
	}
}

func addDiskShortages(status *api.Status, cluster *metadata.ClusterStatus) {
	listedCount := 0
	for _, node := range cluster.Nodes {
		if node.Status.DiskShortage != "" && listedCount < maxListedDiskCount {
			addDiskShortage(status, node.Member.Process.Node, node.Status.DiskShortage)
			listedCount++
		}
	}
}

func addDiskShortage(status *api.Status, node model.NodeID, shortage string) {
	addProblem(status, diskSpaceRemedy, "Node %q refuses spans for lack of disk space: %s.", node, shortage)
}
