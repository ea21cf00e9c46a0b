package export

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/store/registry"
)

// A trace can be a member of many groups in different shards, and is exported for only one of them: its
// own record if it is a representative, or else the group that it joined first. Whatever the shards see of
// each other, that membership is selected, so a trace can be sent twice but never omitted.

// settleTime exceeds the normal time from an addition's StoredAt to its commit.
const settleTime = 2 * time.Second

// isSettled reports whether no membership that is preferred to addition can still appear: the trace's own flow is
// decided, and every earlier addition is committed.
func isSettled(addition *registry.Addition, state *state.State, now model.Time) bool {
	return addition.StoredAt < now.Add(-settleTime) && addition.Member.Trace.Start < state.Cursor
}

// countSettled returns the length of the settled prefix of additions. changed is closed when that may have grown.
func (w *worker) countSettled(additions []registry.Addition) (count int, changed <-chan struct{}) {
	state, changed := w.config.Metadata.WatchState()
	for now := w.config.Metadata.GetTime(); count < len(additions) && isSettled(&additions[count], state, now); {
		count++
	}
	return count, changed
}

// selectAdditions returns the additions for which their traces are exported, and the standbys. Only a linked trace
// needs a lookup in every shard, which ignores the memberships before firstBucket.
func (w *worker) selectAdditions(
	ctx context.Context, additions []registry.Addition, firstBucket model.Time,
) ([]*pendingTrace, error) {
	var ids []model.TraceID
	for _, addition := range additions {
		if !addition.IsRepresentative {
			ids = append(ids, addition.Member.Trace.ID)
		}
	}
	preferred, err := w.findPreferred(ctx, ids, firstBucket)
	if err != nil {
		return nil, err
	}
	var selected []*pendingTrace
	for _, addition := range additions {
		// The lookup omits an addition that has expired since it was listed. removeExpired handles it.
		other, isRetained := preferred[addition.Member.Trace]
		if addition.IsRepresentative || !isRetained || other.Member == addition.Member ||
			isPreferred(registry.Membership{Member: addition.Member, StoredAt: addition.StoredAt}, other) {
			selected = append(selected, &pendingTrace{Addition: addition})
		} else if other.Member.Record.Bucket < addition.Member.Record.Bucket {
			state := &standby{awaited: other.Member}
			state.restartTimeout()
			selected = append(selected, &pendingTrace{Addition: addition, standby: state})
		}
	}
	return selected, nil
}

// reselectPending replaces the pending traces for which isReplaced is true with the result of selectAdditions.
func (w *worker) reselectPending(
	ctx context.Context, isReplaced func(*pendingTrace) bool, additions []registry.Addition, firstBucket model.Time,
) error {
	selected, err := w.selectAdditions(ctx, additions, firstBucket)
	if err != nil {
		return err
	}
	w.pending = append(slices.DeleteFunc(w.pending, isReplaced), selected...)
	w.sortPending()
	return nil
}

// findPreferred returns the preferred membership of each window of ids, among the buckets from firstBucket on.
func (w *worker) findPreferred(
	ctx context.Context, ids []model.TraceID, firstBucket model.Time,
) (map[model.TraceKey]registry.Membership, error) {
	preferred := map[model.TraceKey]registry.Membership{}
	if len(ids) == 0 {
		return preferred, nil
	}
	account := w.config.ReadPool.OpenAccount()
	defer account.Close()
	if err := account.Reserve(ctx, batchMemory); err != nil {
		return nil, err
	}
	slices.SortFunc(ids, func(a, b model.TraceID) int { return bytes.Compare(a[:], b[:]) })
	memberships, err := w.config.Client.FindTrace(readbudget.WithAccount(ctx, account), slices.Compact(ids)...)
	for _, membership := range memberships {
		other, isKnown := preferred[membership.Member.Trace]
		if membership.Member.Record.Bucket >= firstBucket && (!isKnown || isPreferred(membership, other)) {
			preferred[membership.Member.Trace] = membership
		}
	}
	return preferred, err
}

func isPreferred(membership, other registry.Membership) bool {
	if membership.IsRepresentative != other.IsRepresentative {
		return membership.IsRepresentative
	}
	return cmp.Or(cmp.Compare(membership.StoredAt, other.StoredAt),
		membership.Member.Record.Compare(other.Member.Record)) < 0
}
