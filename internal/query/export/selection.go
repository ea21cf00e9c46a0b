package export

import (
	"cmp"
	"context"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/store/registry"
)

// A trace can be a member of many groups in different shards, and is exported for only one of them: its
// own record if it is a representative, or else the group that it joined first. Whatever the shards see of
// each other, that membership is selected, so a trace can be sent twice but never omitted.

// settleTime exceeds the normal time from an addition's StoredAt to its commit.
const settleTime = 2 * time.Second

// waitUntilSettled returns a non-empty prefix of additions for which no preferred membership can still
// appear: the traces' own flows are decided, and every earlier addition is committed.
func (w *worker) waitUntilSettled(ctx context.Context, additions []registry.Addition) ([]registry.Addition, error) {
	for {
		state, changed := w.config.Metadata.WatchState()
		storedBefore := w.config.Metadata.GetTime().Add(-settleTime)
		settledCount := slices.IndexFunc(additions, func(addition registry.Addition) bool {
			return addition.StoredAt >= storedBefore || addition.Member.Trace.Start >= state.Cursor
		})
		if settledCount < 0 {
			return additions, nil
		} else if settledCount > 0 {
			return additions[:settledCount], nil
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return nil, err
		}
	}
}

// selectAdditions returns the additions for which their traces are exported. Only a linked trace needs a
// lookup in every shard.
func (w *worker) selectAdditions(ctx context.Context, additions []registry.Addition) ([]registry.Addition, error) {
	var ids []model.TraceID
	isListed := map[model.TraceID]bool{}
	for _, addition := range additions {
		if id := addition.Member.Trace.ID; !addition.IsRepresentative && !isListed[id] {
			ids, isListed[id] = append(ids, id), true
		}
	}
	if len(ids) == 0 {
		return additions, nil
	}
	memberships, err := w.config.Client.FindTrace(ctx, ids...)
	if err != nil {
		return nil, err
	}
	preferred := map[model.TraceKey]registry.Membership{}
	for _, membership := range memberships {
		if other, isKnown := preferred[membership.Member.Trace]; !isKnown || isPreferred(membership, other) {
			preferred[membership.Member.Trace] = membership
		}
	}
	var selected []registry.Addition
	for _, addition := range additions {
		if addition.IsRepresentative || preferred[addition.Member.Trace].Member == addition.Member {
			selected = append(selected, addition)
		}
	}
	return selected, nil
}

func isPreferred(membership, other registry.Membership) bool {
	if membership.IsRepresentative != other.IsRepresentative {
		return membership.IsRepresentative
	}
	return cmp.Or(cmp.Compare(membership.StoredAt, other.StoredAt),
		membership.Member.Record.Compare(other.Member.Record)) < 0
}
