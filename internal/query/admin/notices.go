package admin

import (
	"fmt"
	"strings"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// listNotices describes an unfinished upgrade, and the options of nodes that have no effect.
func listNotices(cluster *state.ClusterStatus, current *state.State) []api.Problem {
	notices := []api.Problem{}
	if nodes := listNodesToUpgrade(cluster, current); len(nodes) > 0 {
		notices = append(notices, api.Problem{
			Description: fmt.Sprintf("The cluster keeps format version %d until these nodes announce version %d: %s.",
				current.FormatVersion, model.LatestFormatVersion, strings.Join(nodes, " ")),
			Remedy: "Upgrade each of them, one at a time, or remove it. Until then, every node can be rolled back.",
		})
	}
	notices = append(notices, listTagKeyNotices(current)...)
	notices = append(notices, listExpiryNotices(cluster, current)...)
	notices = append(notices, listObsoleteClientNotices(cluster)...)
	var conflicts []state.OptionConflict
	nodes := map[state.OptionConflict][]string{}
	for _, node := range cluster.Nodes {
		for _, conflict := range current.ListOptionConflicts(node.Member.Options) {
			if nodes[conflict] == nil {
				conflicts = append(conflicts, conflict)
			}
			nodes[conflict] = append(nodes[conflict], string(node.Member.Process.Node))
		}
	}
	for _, conflict := range conflicts {
		notices = append(notices, api.Problem{
			Description: fmt.Sprintf("The cluster uses %s %s, but these nodes were started with %s: %s.",
				conflict.Flag, conflict.Current, conflict.Specified, strings.Join(nodes[conflict], " ")),
			Remedy: fmt.Sprintf("Change or remove their option, or run `flowdedup config set --%s %s`.",
				conflict.Flag, conflict.Specified),
		})
	}
	return notices
}

func listNodesToUpgrade(cluster *state.ClusterStatus, state *state.State) (nodes []string) {
	if state.AllowsFormat(model.LatestFormatVersion) {
		return nil
	}
	for _, node := range cluster.Nodes {
		if node.LatestFormat < model.LatestFormatVersion {
			nodes = append(nodes, string(node.Member.Process.Node))
		}
	}
	return nodes
}
