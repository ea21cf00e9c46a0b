package admin

import (
	"fmt"
	"slices"
	"strings"

	"flowdedup/internal/cluster/admin"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/query/api"
)

// diagnoseBlockedGroups puts the remedy for groups first, because the other problems follow from them.
func diagnoseBlockedGroups(status *api.Status, groups []*admin.BlockedGroup) {
	if len(groups) == 0 {
		return
	}
	status.Summary += " The exception is data that only the emptied or damaged disks held."
	for _, hasReplica := range []bool{true, false} {
		selected := slices.DeleteFunc(slices.Clone(groups), func(group *admin.BlockedGroup) bool {
			return group.HasReplica != hasReplica
		})
		if len(selected) > 0 {
			status.Problems = slices.Insert(status.Problems, 0, describeBlockedGroups(status.Nodes, selected))
		}
	}
}

// describeBlockedGroups requires that groups are equal in HasReplica, and are either the metadata group or shards.
func describeBlockedGroups(members []api.Node, groups []*admin.BlockedGroup) api.Problem {
	nodes := joinNodeIDs(members, func(node api.Node) bool {
		return slices.ContainsFunc(groups, func(group *admin.BlockedGroup) bool {
			return slices.Contains(group.Nodes, node.ID)
		})
	})
	loss, effect := "lost every replica", "gives up the records of those shards"
	if groups[0].HasReplica {
		loss, effect = "no intact replica that is known to be current", "continues from an intact replica, and marks "+
			"the buckets that it may lack"
	} else if groups[0].ID == consensus.MetadataGroup {
		effect = "continues from another node's copy"
	}
	return api.Problem{
		Description: fmt.Sprintf("%s %s, because nodes %s run with empty, old or damaged disks.",
			formatGroupSubject(groups), loss, nodes),
		Remedy: fmt.Sprintf("If intact copies of their data directories exist, restart them with those. Otherwise leave "+
			"them running, and run `flowdedup node declare-lost %s` on a node that has kept its disk. That %s. "+
			"The nodes stay members.", nodes, effect),
	}
}

// formatGroupSubject returns the names of groups with the verb "have".
func formatGroupSubject(groups []*admin.BlockedGroup) string {
	if groups[0].ID == consensus.MetadataGroup {
		return "The metadata has"
	}
	var shards []string
	for _, group := range groups {
		shards = append(shards, fmt.Sprint(group.ID-consensus.GetShardGroup(0)))
	}
	if len(shards) == 1 {
		return fmt.Sprintf("Shard %s has", shards[0])
	}
	return fmt.Sprintf("%d shards (%s) have", len(shards), strings.Join(shards, ", "))
}
