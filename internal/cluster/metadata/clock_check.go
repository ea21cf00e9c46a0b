package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// If checkGap takes a jump of both clocks for a pause, because no voter with the correct time answers, the process's
// cluster time cannot return. A leader asks more members before it reveals such a time, and a process whose time is
// wrong stops.

const (
	// clockSampleSize is the number of members outside the metadata group whose clocks a leader reads.
	clockSampleSize = 12
	// maxUnconfirmedTime is the advance of a leader's clock since its last version from which it asks the members.
	maxUnconfirmedTime = commitTimeout + 5*time.Second
	// A process stops if its time has been maxClockLead ahead of the leader's for maxClockLeadDuration. That lets a
	// leader that is behind the wall clocks step first.
	maxClockLead         = time.Minute
	maxClockLeadDuration = 2 * stepConfirmationTime
)

var errClockJumped = errors.New("this machine's clocks have jumped ahead of cluster time: restart the node")

type clockFaultDetector struct {
	// isRefuted is true once the members have contradicted this process's time as the leader.
	isRefuted atomic.Bool
	// leadingFrom is the monotonic time since which each heartbeat has shown a lead of maxClockLead, or zero.
	leadingFrom time.Duration
	// isDisputed is true if the last heartbeat's reading has contradicted this process's clock.
	isDisputed       atomic.Bool
	synchronizations singleflight.Group
}

// checkClock follows each heartbeat, and returns an error if this process must stop.
func (s *Service) checkClock(hasResponse bool) error {
	fault, now := &s.clockFault, s.getMonotonicTime()
	if !hasResponse || s.clock.getLead() < maxClockLead {
		fault.leadingFrom = 0
	} else if fault.leadingFrom == 0 {
		fault.leadingFrom = now
	}
	if fault.isRefuted.Load() || fault.leadingFrom != 0 && now-fault.leadingFrom >= maxClockLeadDuration {
		return errClockJumped
	}
	return nil
}

// sampleClocks pings the voters of the metadata group and some other members. It takes the voters' addresses from
// Raft, because those of state are outdated if the cluster has moved.
func (s *Service) sampleClocks(ctx context.Context, current *state.State) (pings []*pingResponse, voterCount int) {
	var sample []*state.Member
	isSampled := func(member *state.Member) bool {
		return slices.ContainsFunc(sample, func(other *state.Member) bool {
			return other.Process.Node == member.Process.Node
		})
	}
	for _, replica := range s.group.GetStatus().Replicas {
		voter := &state.Member{Process: model.Process{Node: replica.Node}, Address: replica.Address}
		if replica.Node == s.config.Self.Process.Node {
			voter = &s.config.Self
		}
		if !replica.IsLearner && !isSampled(voter) {
			sample = append(sample, voter)
		}
	}
	others := slices.DeleteFunc(current.ListMembers(), isSampled)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return s.pingMembers(ctx, append(sample, others[:min(len(others), clockSampleSize)]...),
		state.PeerCallTimeout), len(sample)
}

func (l *leader) isTimeConfirmed(now model.Time) bool {
	return now.Sub(model.Time(l.confirmedTime.Load())) < maxUnconfirmedTime
}

// confirmTime returns the time for the version after base. It fails if that time is far ahead of base, and most other
// members, at least two, are far behind it by both of their clocks.
func (l *leader) confirmTime(ctx context.Context, base *state.State) (model.Time, error) {
	_ = l.waitForGapCheck(suspensionPingTimeout) // Otherwise the version has the time without the gap.
	now := l.GetTime()
	if now.Sub(base.Time) >= maxUnconfirmedTime && !l.isTimeConfirmed(now) {
		pings, _ := l.sampleClocks(ctx, base)
		pings = slices.DeleteFunc(pings, func(ping *pingResponse) bool {
			return ping.Process == l.config.Self.Process || ping.ClusterReading == 0
		})
		behindCount := 0
		for _, ping := range pings {
			if now.Sub(convertToTime(max(ping.ClusterReading, ping.WallReading))) >= state.ClockStepThreshold {
				behindCount++
			}
		}
		if behindCount >= 2 && 2*behindCount > len(pings) {
			l.clockFault.isRefuted.Store(true)
			return 0, errClockJumped
		}
	}
	l.confirmedTime.Store(int64(now))
	return now, nil
}
