package consensus

import "go.etcd.io/raft/v3/raftpb"

// If the writes of most voters are stalled, as on full file systems, no other leader can be elected. The group then
// keeps its leader through heartbeats, which need no write, and so continues to serve reads.

// isUsableWhileStalled reports whether a replica whose writes are stalled handles message, which arrived in request.
func (r *replica) isUsableWhileStalled(request *delivery, message *raftpb.Message) bool {
	isHeartbeat := message.GetType() == raftpb.MsgHeartbeatResp ||
		message.GetType() == raftpb.MsgHeartbeat && request.ReadsWriteDelay
	return isHeartbeat && message.GetTerm() == r.node.BasicStatus().GetTerm() &&
		r.service.writes.IsStalled(writeStallTimeout)
}

// isPeerStalled reports whether the replica id has reported that its writes are stalled.
func (r *replica) isPeerStalled(id uint64) bool {
	space := r.service.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	return space.reports[r.getPeer(id).node].WriteDelay > writeStallTimeout
}

// hasWritableMajority reports whether most voters of a leader's group complete their writes. The lower timeout covers
// followers that stall shortly after the leader.
func (r *replica) hasWritableMajority() bool {
	space := r.service.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	return space.hasMajority(r.group.GetStatus(), func(voter reportedSpace) bool {
		return voter.WriteDelay < writeStallTimeout/2
	})
}
