package materialize

import (
	"context"
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// isKnownLarge reports whether g, the group of record, exceeds guaranteedGroupSize with one more member, or is known to
// exceed it with all its members.
func (t *traversal) isKnownLarge(g *group, record registry.RecordKey) bool {
	return g.header.MemberCount >= guaranteedGroupSize || g.header.IsTruncated || t.isLarge[record]
}

func (t *traversal) isBudgetSpent(bucket model.Time) bool {
	limit, isSpent := t.spentBudgets[bucket]
	return isSpent && limit >= t.limits.MaxBucketLinkedTraces
}

// enforceBudgets reserves budget for the additions that count against it. If less is granted, it removes the last of
// those that are not guaranteed, and truncates their groups.
func (t *traversal) enforceBudgets(ctx context.Context) error {
	available := map[model.Time]int{}
	for _, added := range t.plan.additions {
		if added.isBudgeted && !t.isBudgetSpent(added.record.Bucket) {
			available[added.record.Bucket] += added.to - added.from
		}
	}
	for _, bucket := range slices.Sorted(maps.Keys(available)) {
		grantedCount, err := t.reserveBudget(ctx, bucket, available[bucket])
		if err != nil {
			return err
		}
		available[bucket] = grantedCount
	}
	for _, added := range t.plan.additions {
		if added.isBudgeted && added.isGuaranteed {
			available[added.record.Bucket] -= added.to - added.from
		}
	}
	for index := range t.plan.additions {
		added := &t.plan.additions[index]
		if !added.isBudgeted || added.isGuaranteed {
			continue
		}
		if excess := added.to - added.from - max(available[added.record.Bucket], 0); excess > 0 {
			added.to -= excess
			added.group.header.MemberCount -= excess
			t.truncateGroup(added.group, added.record)
		}
		available[added.record.Bucket] -= added.to - added.from
	}
	return nil
}

// reserveBudget returns how many of memberCount further members the budget of bucket grants to the shard.
func (t *traversal) reserveBudget(ctx context.Context, bucket model.Time, memberCount int) (int, error) {
	var usedCount int
	err := t.lease.Read(func(snapshot *registry.Snapshot) { usedCount = snapshot.GetBucket(bucket).BudgetedCount })
	if err != nil {
		return 0, err
	}
	reservation := registry.Reservation{
		Bucket: bucket, Shard: t.shardID, Count: usedCount + memberCount, Limit: t.limits.MaxBucketLinkedTraces,
	}
	grantedCount, err := t.config.Shards.ReserveBudget(ctx, reservation)
	if err == nil && grantedCount < reservation.Count {
		t.spentBudgets[bucket] = reservation.Limit
	}
	return max(grantedCount-usedCount, 0), err
}
