package raftstore

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/platform/model"
)

// Peer identifies the data directory of a node, and how to reach it.
type Peer struct {
	Node    model.NodeID
	StoreID uint64
	Address string
}

// Membership is an immutable version of a group's replica set. A node has at most one member.
type Membership struct {
	Version uint64
	Members []Member
}

// Member is one replica of a Membership.
type Member struct {
	// ID is the Raft ID: the Version that added the member, or at most the first Version for a founder.
	ID uint64
	Peer
	// LearnerTerm is the term in which a learner was added. It is zero for a voter.
	LearnerTerm uint64
	// In a joint membership, one voter IsIncoming and the voter that it replaces IsOutgoing. Elections and commits then
	// need a majority of the voters without the first, and a majority of those without the second.
	IsIncoming bool `cbor:",omitempty"`
	IsOutgoing bool `cbor:",omitempty"`
}

// IsVoter is false for a learner.
func (m Member) IsVoter() bool { return m.LearnerTerm == 0 }

// NewFoundingMembership returns a group's first membership, which does not depend on the order of founders.
func NewFoundingMembership(founders []Peer) Membership {
	var founding Membership
	compareNodes := func(a, b Peer) int { return cmp.Compare(a.Node, b.Node) }
	for _, founder := range slices.SortedFunc(slices.Values(founders), compareNodes) {
		founding.Version++
		founding.Members = append(founding.Members, Member{ID: founding.Version, Peer: founder})
	}
	return founding
}

// GetMember returns the member with the given ID, or the zero member.
func (m Membership) GetMember(id uint64) Member {
	return m.findMember(func(candidate Member) bool { return candidate.ID == id })
}

// GetMemberOnNode returns the member on node, or the zero member.
func (m Membership) GetMemberOnNode(node model.NodeID) Member {
	return m.findMember(func(candidate Member) bool { return candidate.Node == node })
}

// findMember returns the first member that satisfies isMatch, or the zero member.
func (m Membership) findMember(isMatch func(Member) bool) Member {
	if index := slices.IndexFunc(m.Members, isMatch); index >= 0 {
		return m.Members[index]
	}
	return Member{}
}

// HasMember reports whether the replica id is a voter or a learner.
func (m Membership) HasMember(id uint64) bool { return m.GetMember(id).ID != 0 }

// HasRemoved reports whether the replica id was added before this version and is not part of it.
func (m Membership) HasRemoved(id uint64) bool { return m.Version >= id && !m.HasMember(id) }

// ListVoters includes the incoming and the outgoing voter of a joint membership.
func (m Membership) ListVoters() []Member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(candidate Member) bool { return !candidate.IsVoter() })
}

func (m Membership) listOldVoters() []Member {
	return slices.DeleteFunc(m.ListVoters(), func(voter Member) bool { return voter.IsIncoming })
}

// ListNewVoters omits the outgoing voter.
func (m Membership) ListNewVoters() []Member {
	return slices.DeleteFunc(m.ListVoters(), func(voter Member) bool { return voter.IsOutgoing })
}

// GetOutgoingVoter returns the zero member unless m is joint.
func (m Membership) GetOutgoingVoter() Member {
	return m.findMember(func(candidate Member) bool { return candidate.IsOutgoing })
}

func (m Membership) isJoint() bool { return m.GetOutgoingVoter().ID != 0 }

// HasQuorum reports whether a majority of the old voters and a majority of the new voters satisfy isAvailable.
func (m Membership) HasQuorum(isAvailable func(Member) bool) bool {
	hasMajority := func(voters []Member) bool { return 2*len(slices.DeleteFunc(voters, isAvailable)) < len(voters) }
	return hasMajority(m.listOldVoters()) && hasMajority(m.ListNewVoters())
}

// EnterJoint returns the next version, in which learner is replacing voter.
func (m Membership) EnterJoint(learner, voter Member) Membership {
	next := m.SetMember(Member{ID: learner.ID, Peer: learner.Peer, IsIncoming: true})
	next.Members[slices.Index(next.Members, voter)].IsOutgoing = true
	return next
}

// LeaveJoint returns the next version, which completes the replacement.
func (m Membership) LeaveJoint() Membership {
	next := m.RemoveNode(m.GetOutgoingVoter().Node)
	for index := range next.Members {
		next.Members[index].IsIncoming = false
	}
	return next
}

// RemoveNode returns the next version, which has no member on node.
func (m Membership) RemoveNode(node model.NodeID) Membership {
	members := slices.DeleteFunc(slices.Clone(m.Members), func(candidate Member) bool { return candidate.Node == node })
	return Membership{Version: m.Version + 1, Members: members}
}

// SetMember returns the next version, in which replacement is the member on its node.
func (m Membership) SetMember(replacement Member) Membership {
	next := m.RemoveNode(replacement.Node)
	next.Members = append(next.Members, replacement)
	return next
}

// AddLearner returns the next version, in which the member on peer is a learner with a new ID.
func (m Membership) AddLearner(peer Peer, term uint64) Membership {
	return m.SetMember(Member{ID: m.Version + 1, Peer: peer, LearnerTerm: term})
}

// GetConfState returns m in the form of the Raft library.
func (m Membership) GetConfState() *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, current := range m.Members {
		if !current.IsVoter() {
			state.Learners = append(state.Learners, current.ID)
		} else if !current.IsOutgoing {
			state.Voters = append(state.Voters, current.ID)
		}
	}
	if m.isJoint() {
		for _, voter := range m.listOldVoters() {
			state.VotersOutgoing = append(state.VotersOutgoing, voter.ID)
		}
	}
	return state
}

// ListChanges returns the Raft configuration changes that lead from m to next.
func (m Membership) ListChanges(next Membership) (changes []raftpb.ConfChangeI) {
	if m.isJoint() {
		return append(changes, &raftpb.ConfChangeV2{}) // An empty change leaves the joint configuration.
	}
	if next.isJoint() {
		incoming := next.findMember(func(candidate Member) bool { return candidate.IsIncoming })
		return append(changes, &raftpb.ConfChangeV2{
			Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
			Changes: []*raftpb.ConfChangeSingle{
				{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &incoming.ID},
				{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(next.GetOutgoingVoter().ID)},
			},
		})
	}
	for _, previous := range m.Members {
		if !next.HasMember(previous.ID) {
			changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &previous.ID})
		}
	}
	for _, current := range next.Members {
		changeType := raftpb.ConfChangeAddLearnerNode
		if current.IsVoter() {
			changeType = raftpb.ConfChangeAddNode
		}
		if m.GetMember(current.ID) != current {
			changes = append(changes, &raftpb.ConfChange{Type: &changeType, NodeId: &current.ID})
		}
	}
	return changes
}
