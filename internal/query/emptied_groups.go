package query

import (
	"fmt"
	"slices"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/query/api"
)

// diagnoseEmptiedGroups puts the remedy for groups first, because the other problems follow from them.
func diagnoseEmptiedGroups(status *api.Status, groups []*metadata.EmptiedGroup) {
	if len(groups) == 0 {
		return
	}
	nodes := joinNodeIDs(status.Nodes, func(node api.Node) bool {
		return slices.ContainsFunc(groups, func(group *metadata.EmptiedGroup) bool {
			return slices.Contains(group.Voters, node.ID)
		})
	})
	subject, effect := fmt.Sprintf("%d shards have", len(groups)), "restarts those shards without their records"
	if groups[0].ID == consensus.MetadataGroup {
		subject, effect = "The metadata has", "continues from another node's copy"
	} else if len(groups) == 1 {
		subject, effect = "One shard has", "restarts that shard without its records"
	}
	status.Summary += " The exception is data that only the emptied disks held."
	status.Problems = slices.Insert(status.Problems, 0, api.Problem{
		Description: fmt.Sprintf("%s lost every replica, because nodes %s run with empty or old disks.", subject, nodes),
		Remedy: fmt.Sprintf("If their previous data directories exist, restart them with those. Otherwise leave them "+
			"running, and run `flowdedup node declare-lost %s` on a node that has kept its disk. That %s, and "+
			"they stay members.", nodes, effect),
	})
}
