package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// membership is an immutable version of a group's replica set. A node has at most one member.
type membership struct {
	Version uint64
	Members []member
}

type member struct {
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

func (m member) isVoter() bool { return m.LearnerTerm == 0 }

func newFoundingMembership(founders []Peer) membership {
	var founding membership
	compareNodes := func(a, b Peer) int { return cmp.Compare(a.Node, b.Node) }
	for _, founder := range slices.SortedFunc(slices.Values(founders), compareNodes) {
		founding.Version++
		founding.Members = append(founding.Members, member{ID: founding.Version, Peer: founder})
	}
	return founding
}

// getMember returns the member with the given ID, or the zero member.
func (m membership) getMember(id uint64) member {
	return findFirst(m.Members, func(candidate member) bool { return candidate.ID == id })
}

// getMemberOnNode returns the member on node, or the zero member.
func (m membership) getMemberOnNode(node model.NodeID) member {
	return findFirst(m.Members, func(candidate member) bool { return candidate.Node == node })
}

// findFirst returns the first of items that satisfies isMatch, or the zero value.
func findFirst[Item any](items []Item, isMatch func(Item) bool) (item Item) {
	if index := slices.IndexFunc(items, isMatch); index >= 0 {
		item = items[index]
	}
	return item
}

func (m membership) hasMember(id uint64) bool { return m.getMember(id).ID != 0 }

// hasRemoved reports whether the replica id was added before this version and is not part of it.
func (m membership) hasRemoved(id uint64) bool { return m.Version >= id && !m.hasMember(id) }

func (m membership) listVoters() []member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(candidate member) bool { return !candidate.isVoter() })
}

func (m membership) listOldVoters() []member {
	return slices.DeleteFunc(m.listVoters(), func(voter member) bool { return voter.IsIncoming })
}

func (m membership) listNewVoters() []member {
	return slices.DeleteFunc(m.listVoters(), func(voter member) bool { return voter.IsOutgoing })
}

// getOutgoingVoter returns the zero member unless m is joint.
func (m membership) getOutgoingVoter() member {
	return findFirst(m.Members, func(candidate member) bool { return candidate.IsOutgoing })
}

func (m membership) isJoint() bool { return m.getOutgoingVoter().ID != 0 }

// hasQuorum reports whether a majority of the old voters and a majority of the new voters satisfy isAvailable.
func (m membership) hasQuorum(isAvailable func(member) bool) bool {
	hasMajority := func(voters []member) bool { return 2*len(slices.DeleteFunc(voters, isAvailable)) < len(voters) }
	return hasMajority(m.listOldVoters()) && hasMajority(m.listNewVoters())
}

// enterJoint returns the next version, in which learner is replacing voter.
func (m membership) enterJoint(learner, voter member) membership {
	next := m.setMember(member{ID: learner.ID, Peer: learner.Peer, IsIncoming: true})
	next.Members[slices.Index(next.Members, voter)].IsOutgoing = true
	return next
}

// leaveJoint returns the next version, which completes the replacement.
func (m membership) leaveJoint() membership {
	next := m.removeNode(m.getOutgoingVoter().Node)
	for index := range next.Members {
		next.Members[index].IsIncoming = false
	}
	return next
}

// removeNode returns the next version, which has no member on node.
func (m membership) removeNode(node model.NodeID) membership {
	members := slices.DeleteFunc(slices.Clone(m.Members), func(candidate member) bool { return candidate.Node == node })
	return membership{Version: m.Version + 1, Members: members}
}

// setMember returns the next version, in which replacement is the member on its node.
func (m membership) setMember(replacement member) membership {
	next := m.removeNode(replacement.Node)
	next.Members = append(next.Members, replacement)
	return next
}

// addLearner returns the next version, in which the member on peer is a learner with a new ID.
func (m membership) addLearner(peer Peer, term uint64) membership {
	return m.setMember(member{ID: m.Version + 1, Peer: peer, LearnerTerm: term})
}

func (m membership) getConfState() *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, current := range m.Members {
		if !current.isVoter() {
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

// listChanges returns the Raft configuration changes that lead from m to next.
func (m membership) listChanges(next membership) (changes []raftpb.ConfChangeI) {
	if m.isJoint() {
		return append(changes, &raftpb.ConfChangeV2{}) // An empty change leaves the joint configuration.
	}
	if next.isJoint() {
		incoming := findFirst(next.Members, func(candidate member) bool { return candidate.IsIncoming })
		return append(changes, &raftpb.ConfChangeV2{
			Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
			Changes: []*raftpb.ConfChangeSingle{
				{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &incoming.ID},
				{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(next.getOutgoingVoter().ID)},
			},
		})
	}
	for _, previous := range m.Members {
		if !next.hasMember(previous.ID) {
			changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &previous.ID})
		}
	}
	for _, current := range next.Members {
		changeType := raftpb.ConfChangeAddLearnerNode
		if current.isVoter() {
			changeType = raftpb.ConfChangeAddNode
		}
		if m.getMember(current.ID) != current {
			changes = append(changes, &raftpb.ConfChange{Type: &changeType, NodeId: &current.ID})
		}
	}
	return changes
}

func (m membership) encodeEntry() *raftpb.Entry {
	data := encodeProto(nil, &raftpb.ConfChange{Context: codec.Encode(m)})
	return newEntry(membershipEntry, data)
}

func decodeMembershipEntry(entry *raftpb.Entry) membership {
	var change raftpb.ConfChange
	var decoded membership
	checkLogRead(proto.Unmarshal(entry.Data, &change))
	checkLogRead(codec.Decode(change.Context, &decoded))
	return decoded
}

// encodeProto appends message to buffer. Raft's messages have no field that can fail to encode.
func encodeProto(buffer []byte, message proto.Message) []byte {
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, message)
	if err != nil {
		panic(err)
	}
	return buffer
}
