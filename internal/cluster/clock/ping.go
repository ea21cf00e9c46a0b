package clock

import (
	"context"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

func (p *Ping) hasReliableClock() bool {
	return p.ClusterReading != 0 && !p.HasClockGap && !p.MayBeSuspended
}

// PingMethod is served by every node, also before it has joined.
var PingMethod = transport.Method[transport.Empty, Ping]{Name: "metadata.Ping", IsDiscovery: true}

// Ping is a node's response to PingMethod: its clocks, and the other facts that members poll.
type Ping struct {
	Process  model.Process
	Version  uint64
	Counters state.Counters
	// ClusterReading is zero if the node has no cluster time.
	ClusterReading time.Duration
	WallReading    time.Duration
	// MayBeSuspended is true if ClusterReading lacks a gain of the wall clock that the node has yet to examine.
	MayBeSuspended bool `cbor:",omitempty"`
	// HasClockGap is true if ClusterReading includes a Gap that is not confirmed yet.
	HasClockGap bool `cbor:",omitempty"`
	// UnvalidatedGroups lists the groups whose replica on the node has consensus.GroupStatus.AwaitsValidation.
	UnvalidatedGroups []consensus.GroupID `cbor:",omitempty"`

	// receivedAt is the caller's monotonic time when the response arrived.
	receivedAt time.Duration
}

// PingMembers returns the responses of those of members that respond within timeout.
func (c *Clock) PingMembers(ctx context.Context, members []*state.Member, timeout time.Duration) []*Ping {
	return transport.CallEach(ctx, members, timeout, func(ctx context.Context, member *state.Member) (*Ping, error) {
		response, err := PingMethod.Call(ctx, c.config.Transport, member.GetPeer(), &transport.Empty{})
		if err == nil {
			response.receivedAt = c.GetMonotonicTime()
		}
		return response, err
	})
}

// AddReadings sets the fields of response that describe this node's clocks.
func (c *Clock) AddReadings(response *Ping) {
	response.MayBeSuspended = c.getWallGain() >= minSuspensionDuration // It must precede the reading.
	response.WallReading = c.GetWallReading()
	response.ClusterReading, response.HasClockGap = c.getReadingWithGap()
}
