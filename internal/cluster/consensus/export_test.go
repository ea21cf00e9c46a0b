package consensus

import (
	"context"
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// ReadEvictedEntries calls raft.Storage.Entries for the whole log, none of which is in memory. If isApplyUnreported,
// Raft has yet to learn that the state machine has applied any entry. It reports whether the result may be sent.
func (g *Group) ReadEvictedEntries(ctx context.Context, isApplyUnreported bool) (isSendable bool, err error) {
	return callEventLoop(ctx, g.service, func(reply func(bool, error)) {
		r := g.replica
		defer func(appliedIndex uint64) { r.appliedIndex = appliedIndex }(r.appliedIndex)
		if isApplyUnreported {
			r.appliedIndex = r.log.getTruncatedIndex()
		}
		r.log.evictedIndex = r.log.durableIndex
		entries, err := r.log.Entries(r.log.getTruncatedIndex()+1, r.log.durableIndex+1, math.MaxUint64)
		reply(err == nil && !r.isWithheld(&raftpb.Message{Entries: entries}), err)
	})
}
