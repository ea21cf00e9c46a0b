package admin

import (
	"fmt"
	"slices"
	"strings"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/query/api"
)

const maxNamedClients = 16

// listObsoleteClientNotices names the hosts that still run the Collector configuration of an earlier release.
func listObsoleteClientNotices(cluster *state.ClusterStatus) []api.Problem {
	var hosts []string
	for _, node := range cluster.Nodes {
		if !node.Member.IsDown {
			hosts = append(hosts, node.Status.ObsoleteClients...)
		}
	}
	if len(hosts) == 0 {
		return nil
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	return []api.Problem{{
		Description: fmt.Sprintf("Clients send the header flowdedup-on-limit, which has no effect, so one limited service "+
			"blocks their whole queue. They include: %s.", strings.Join(hosts[:min(len(hosts), maxNamedClients)], " ")),
		Remedy: "Drain those Collectors, and replace them with `flowdedup agent --spool-directory DIR`.",
	}}
}
