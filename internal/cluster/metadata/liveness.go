package metadata

import (
	"context"
	"time"

	"flowdedup/internal/cluster/state"
)

// pingOverdueMembers records in the background which overdue members fail a ping. The caller must hold l.mutex.
func (l *leader) pingOverdueMembers(ctx context.Context, current *state.State, now time.Duration) {
	for _, member := range l.controller.ListOverdueMembers(current, now) {
		go func() {
			if len(l.Clock.PingMembers(ctx, []*state.Member{member}, state.LeaderCallTimeout)) == 0 {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.controller.RecordFailedPing(member.Process, now)
			}
		}()
	}
}
