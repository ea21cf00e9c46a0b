package consensus

import (
	"fmt"

	"flowdedup/internal/cluster/raftstore"
)

// GetStatus returns this node's view of the group. It is cheap.
func (g *Group) GetStatus() GroupStatus {
	status := *g.status.Load()
	if status.HasReplica {
		status.AppliedIndex = g.appliedIndex.Load()
	}
	return status
}

// ListStatuses returns the status of every replica on this node. It is cheap.
func (s *Service) ListStatuses() (statuses []GroupStatus) {
	for _, group := range s.listGroups() {
		if status := group.GetStatus(); status.HasReplica {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func (r *replica) publishStatus() {
	record, leader := &r.group.record, r.leadership
	status := &GroupStatus{
		Group: r.group.id, HasReplica: true, Term: record.Term, WaitingFor: r.describeWait(),
		IsLeader: leader != nil && leader.isAnnounced, AwaitsValidation: r.node == nil,
		Replicas: make([]ReplicaStatus, len(record.Membership.Members)),
	}
	status.IsSettled = status.IsLeader && status.WaitingFor == ""
	if r.leaderID != 0 {
		status.Leader = r.getPeer(r.leaderID).node
	}
	for index, m := range record.Membership.Members {
		m.Address = r.getPeer(m.ID).address
		status.Replicas[index] = ReplicaStatus{Peer: m.Peer, IsLearner: !m.IsVoter()}
	}
	r.group.status.Store(status)
}

func (r *replica) describeWait() string {
	switch {
	case r.isStalled:
		return "a stalled disk operation"
	case r.log == nil:
		return "the replica to load"
	case r.node == nil:
		return "validation of the restarted replica" + r.validation.obstacle
	case r.leadership != nil:
		return r.leadership.describeWait()
	case !r.hasReachedVoteFloor():
		return fmt.Sprintf("log entries that node %s holds", r.validation.voteFloorNode)
	case r.leaderID == 0:
		return "the election of a leader by a majority of the voters"
	}
	return ""
}

func (l *leadership) describeWait() string {
	current := l.replica.group.record.Membership
	for _, peer := range l.replica.group.placement.Desired {
		if current.GetMemberOnNode(peer.Node).ID == 0 {
			return fmt.Sprintf("the addition of a replica on node %s", peer.Node)
		}
	}
	for _, m := range current.Members {
		if l.isDesired(m) && !l.isActive(m) {
			return fmt.Sprintf("a response from node %s", m.Node)
		}
		if !m.IsVoter() || (l.isActive(m) && l.getFollower(m.ID).matchIndex < l.firstIndex) {
			return fmt.Sprintf("replication to node %s", m.Node)
		}
	}
	undesired := findFirst(current.Members, func(m raftstore.Member) bool { return !l.isDesired(m) })
	if undesired.ID != 0 {
		return fmt.Sprintf("the removal of the replica on node %s", undesired.Node)
	}
	return ""
}

// HasQuarantine reports whether the directory held a corrupt store at the start.
func (s *Service) HasQuarantine() bool { return s.store.HasQuarantine() }

// GetDamage does not wait for the disk.
func (s *Service) GetDamage() Damage { return s.rows.GetDamage() }

// listPeers returns the members that the replica knows.
func (g *Group) listPeers() (peers []Peer) {
	for _, replica := range g.GetStatus().Replicas {
		peers = append(peers, replica.Peer)
	}
	return peers
}
