package metadata

import (
	"context"
	"time"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// maxUnconfirmedTime is the advance of a leader's clock since its last version from which it asks the members.
const maxUnconfirmedTime = commitTimeout + 5*time.Second

func (l *leader) isTimeConfirmed(now model.Time) bool {
	return now.Sub(model.Time(l.confirmedTime.Load())) < maxUnconfirmedTime
}

// confirmTime returns the time for the version after base. If that time is far ahead of base, it asks the members.
func (l *leader) confirmTime(ctx context.Context, base *state.State) (model.Time, error) {
	_ = l.Clock.WaitForGapCheck(clock.PingTimeout) // Otherwise the version has the time without the gap.
	now := l.GetTime()
	if now.Sub(base.Time) >= maxUnconfirmedTime && !l.isTimeConfirmed(now) {
		if err := l.Clock.CheckLeaderTime(ctx, base, now); err != nil {
			return 0, err
		}
	}
	l.confirmedTime.Store(int64(now))
	return now, nil
}
