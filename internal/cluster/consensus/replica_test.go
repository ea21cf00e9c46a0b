package consensus

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
)

// startFollower returns replica 1 of three, whose log ends at index 3 in term 2.
func startFollower() *replica {
	group := &Group{record: raftstore.Record{
		ID: 1, Term: 2, Commit: 1, Truncated: raftstore.GetFoundingPosition(),
		Membership: raftstore.NewFoundingMembership([]Peer{{Node: "a"}, {Node: "b"}, {Node: "c"}}),
	}}
	r := &replica{
		service: &Service{space: &spaceTracker{store: &raftstore.Store{}}, peers: map[model.NodeID]*peerState{}},
		group:   group, id: 1, logger: slog.New(slog.DiscardHandler),
		log: &raftLog{group: group, slots: []logSlot{{term: 1}, {term: 2}, {term: 2}}},
	}
	r.startRaft()
	return r
}

func TestReplicaVotesOnlyAfterCatchingUp(t *testing.T) {
	for floorIndex, expectedVote := range map[uint64]uint64{3: 2, 4: 0} {
		r := startFollower()
		r.validation.voteFloor = raftstore.Position{Term: 2, Index: floorIndex}
		r.receiveMessage(&raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: new(uint64(2)), Term: new(uint64(3)),
			LogTerm: new(uint64(2)), Index: new(uint64(100)),
		})
		require.Equal(t, expectedVote, r.node.BasicStatus().GetVote())
	}
}

func TestHeartbeatCommitsOnlyEntriesThatMatchLeader(t *testing.T) {
	for leaderTerm, expectedCommit := range map[uint64]uint64{2: 3, 3: 1} {
		r := startFollower()
		r.receiveMessage(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), Term: &leaderTerm, Commit: new(uint64(100)),
		})
		require.Equal(t, expectedCommit, r.node.BasicStatus().GetCommit())
	}
}

func TestBurstOfHeartbeatResponsesCausesOneAppendPerTick(t *testing.T) {
	r := startFollower()
	receive := func(from uint64, kind raftpb.MessageType) {
		r.receiveMessage(&raftpb.Message{Type: kind.Enum(), From: &from, Term: new(uint64(3))})
	}
	require.NoError(t, r.node.Campaign())
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		receive(1, kind)
		receive(2, kind)
	}
	r.leadership = &leadership{replica: r, term: 3, firstIndex: 4, followers: map[uint64]*follower{}}
	r.node.Ready()
	for range 2 {
		for range 1000 {
			receive(2, raftpb.MsgHeartbeatResp)
		}
		appendCount := 0
		for _, message := range r.node.Ready().Messages {
			if message.GetType() == raftpb.MsgApp {
				appendCount++
			}
		}
		require.Equal(t, 1, appendCount)
		r.leadership.updateFollowers()
	}
}
