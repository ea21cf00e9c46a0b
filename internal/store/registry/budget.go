package registry

import (
	"context"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// Reservation asks for a share of a bucket's budget of linked traces.
type Reservation struct {
	Bucket model.Time
	Shard  model.Shard
	// Count includes what Shard was granted before, so a repeated request reserves nothing more.
	Count int
	// Limit is model.Limits.MaxBucketLinkedTraces.
	Limit int
}

// ReserveBudget returns how much of reservation.Count is granted. The budget is cluster-wide, so one
// shard per bucket records the grants of all.
func (c *Client) ReserveBudget(ctx context.Context, reservation Reservation) (grantedCount int, err error) {
	bucketIndex := int64(reservation.Bucket) / c.view.GetState().Settings.Bucket.Milliseconds()
	result, err := c.proposeCommand(ctx, model.Shard(bucketIndex%int64(len(c.shards))), reserveCommand, reservation)
	return result.GrantedCount, err
}

func (m *machine) reserveBudget(reservation Reservation) commandResult {
	rowKey, grants := newKey(grantTable).addTime(reservation.Bucket), make([]int, m.settings.ShardCount)
	if reservation.Bucket < m.State.ExpiredBefore || int(reservation.Shard) >= len(grants) {
		return commandResult{}
	}
	m.getValue(rowKey, &grants)
	available := reservation.Limit
	for _, count := range grants {
		available -= count
	}
	if increase := min(reservation.Count-grants[reservation.Shard], available); increase > 0 {
		grants[reservation.Shard] += increase
		m.batch.Set(rowKey, codec.Encode(grants))
	}
	return commandResult{GrantedCount: min(grants[reservation.Shard], reservation.Count)}
}
