package clock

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
	// A process stops if its time has been maxClockLead ahead of the leader's for maxClockLeadDuration. That lets a
	// leader that is behind the wall clocks step first.
	maxClockLead         = time.Minute
	maxClockLeadDuration = 2 * stepConfirmationTime
)

// ErrJumped stops a process whose cluster time is far ahead of the other members'.
var ErrJumped = errors.New("this machine's clocks have jumped ahead of cluster time: restart the node")

type clockFaultDetector struct {
	// isRefuted is true once the members have contradicted this process's time as the leader.
	isRefuted atomic.Bool
	// leadingFrom is the monotonic time since which each heartbeat has shown a lead of maxClockLead, or zero.
	leadingFrom      time.Duration
	synchronizations singleflight.Group
}

// CheckLead follows each heartbeat, and returns an error if this process must stop.
func (c *Clock) CheckLead(hasResponse bool) error {
	fault, now := &c.fault, c.GetMonotonicTime()
	if !hasResponse || c.getLead() < maxClockLead {
		fault.leadingFrom = 0
	} else if fault.leadingFrom == 0 {
		fault.leadingFrom = now
	}
	if fault.isRefuted.Load() || fault.leadingFrom != 0 && now-fault.leadingFrom >= maxClockLeadDuration {
		return ErrJumped
	}
	return nil
}

// sampleClocks pings the voters of the metadata group and some other members. It takes the voters' addresses from
// Raft, because those of state are outdated if the cluster has moved.
func (c *Clock) sampleClocks(ctx context.Context, current *state.State) (pings []*Ping, voterCount int) {
	var sample []*state.Member
	isSampled := func(member *state.Member) bool {
		return slices.ContainsFunc(sample, func(other *state.Member) bool {
			return other.Process.Node == member.Process.Node
		})
	}
	for _, replica := range c.config.GetGroupStatus().Replicas {
		voter := &state.Member{Process: model.Process{Node: replica.Node}, Address: replica.Address}
		if replica.Node == c.config.Self.Process.Node {
			voter = c.config.Self
		}
		if !replica.IsLearner && !isSampled(voter) {
			sample = append(sample, voter)
		}
	}
	others := slices.DeleteFunc(current.ListMembers(), isSampled)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return c.PingMembers(ctx, append(sample, others[:min(len(others), clockSampleSize)]...),
		state.PeerCallTimeout), len(sample)
}

// CheckLeaderTime fails if most other members of base, at least two, are far behind now by both of their clocks.
// CheckLead then fails too.
func (c *Clock) CheckLeaderTime(ctx context.Context, base *state.State, now model.Time) error {
	pings, _ := c.sampleClocks(ctx, base)
	pings = slices.DeleteFunc(pings, func(ping *Ping) bool {
		return ping.Process == c.config.Self.Process || ping.ClusterReading == 0
	})
	behindCount := 0
	for _, ping := range pings {
		if now.Sub(ConvertToTime(max(ping.ClusterReading, ping.WallReading))) >= state.ClockStepThreshold {
			behindCount++
		}
	}
	if behindCount >= 2 && 2*behindCount > len(pings) {
		c.fault.isRefuted.Store(true)
		return ErrJumped
	}
	return nil
}
