package admin

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/admin"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

const pingTimeout = time.Second

var pingMethod = transport.Method[transport.Empty, transport.Empty]{Name: "query.Ping", IsDiscovery: true}

func (s *server) isLeaderServingReads(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	_, err := s.config.Metadata.FetchState(ctx)
	return err == nil
}

func (s *server) serveStatus(request *http.Request, output *query.ResponseStream) error {
	status := &api.Status{Node: s.config.Node, Nodes: []api.Node{}, Problems: []api.Problem{}, Notices: []api.Problem{}}
	if len(s.config.Bootstrap.GetLastKnownState().Members) == 0 {
		diagnoseMissingCluster(status, request.Host)
		return output.AppendJSON(status)
	}
	cluster, err := s.config.Metadata.GetClusterStatus(request.Context())
	state := s.config.Bootstrap.GetLastKnownState()
	status.FormatVersion = state.FormatVersion
	if err != nil {
		hasLeader := make(chan bool, 1)
		go func() { hasLeader <- s.isLeaderServingReads(request.Context()) }()
		blockedGroups := make(chan []*admin.BlockedGroup, 1)
		go func() {
			blockedGroups <- s.config.Commands.ListBlockedGroups(request.Context(), []consensus.GroupID{consensus.MetadataGroup})
		}()
		status.Nodes = s.pingMembers(request.Context(), state)
		if shortage := s.config.GetDiskShortage(); shortage != "" {
			addDiskShortage(status, s.config.Node, shortage)
		}
		diagnosePendingMigration(status, state)
		diagnoseWithoutQuorum(status, state, <-hasLeader)
		diagnoseBlockedGroups(status, <-blockedGroups)
		return output.AppendJSON(status)
	}
	status.Time, status.Leader = cluster.Time.UTC(), cluster.Leader
	status.DecisionLagSeconds, status.IsCatchingUp = query.ConvertToSeconds(cluster.DecisionLag), cluster.IsCatchingUp
	for _, member := range cluster.Nodes {
		node := describeMember(&member)
		node.HasCounts = true
		node.HasSizes = node.State != api.NodeDown && (node.IsWritable || node.StreamBytes+node.StoreBytes > 0)
		status.Nodes = append(status.Nodes, node)
	}
	status.Notices = listNotices(cluster, state)
	diagnoseCluster(status, cluster, state)
	diagnoseBlockedGroups(status, s.config.Commands.ListBlockedGroups(request.Context(), cluster.LeaderlessGroups))
	diagnoseExport(status, cluster, state)
	diagnoseArchive(status, cluster, state)
	diagnoseServices(status, state)
	diagnoseKeepRules(status, state)
	return output.AppendJSON(status)
}

// pingMembers describes the members of state by whether this node reaches them.
func (s *server) pingMembers(ctx context.Context, current *state.State) []api.Node {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	nodes := make([]api.Node, len(current.Members))
	var pings sync.WaitGroup
	for index, id := range slices.Sorted(maps.Keys(current.Members)) {
		pings.Go(func() {
			member := *current.Members[id]
			_, err := pingMethod.Call(ctx, s.config.Transport, member.GetPeer(), &transport.Empty{})
			member.IsDown = err != nil && id != s.config.Node
			nodes[index] = describeMember(&state.MemberStatus{Member: member})
		})
	}
	pings.Wait()
	return nodes
}

func describeMember(status *state.MemberStatus) api.Node {
	member := &status.Member
	current := api.NodeUp
	switch {
	case status.IsDrained:
		current = api.NodeDrained
	case status.Status.IsDiskFailed, member.IsDown && status.Fault == state.FaultSlowDisk,
		member.IsDown && status.Status.WriteLatency > state.SlowDiskLatency:
		current = api.NodeDiskFailed
	case member.IsDown:
		current = api.NodeDown
	case member.IsDraining:
		current = api.NodeDraining
	}
	return api.Node{
		ID: member.Process.Node, State: current,
		PeerAddress: member.Address, APIAddress: member.APIAddress, Machine: member.Machine, Zone: member.Zone,
		IsWritable:     status.Status.IsWritable && !member.IsDown,
		PartitionCount: status.PartitionCount, ReplicaCount: status.ReplicaCount,
		LeaderCount: status.LeaderCount, StreamCount: status.StreamCount,
		StreamBytes: status.Status.StreamBytes, StoreBytes: status.Status.StoreBytes,
		AssemblyBytes: status.Status.AssemblyBytes, ClockSkewSeconds: query.ConvertToSeconds(status.ClockSkew),
	}
}
