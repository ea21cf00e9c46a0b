package state

import (
	"time"

	"flowdedup/internal/platform/model"
)

// ClockStepThreshold is the median skew above which cluster time jumps forward instead of slewing.
const ClockStepThreshold = 10 * time.Second

// ClockTolerance is the difference up to which two clocks agree.
const ClockTolerance = 100 * time.Millisecond

// SkewTolerance is the difference from the median wall clock below which cluster time is not corrected.
const SkewTolerance = 5 * time.Millisecond

// ClockReading is a node's cluster time with the bounds that the node knows for the leader's time at that moment.
type ClockReading struct {
	// Time is View.GetTime.
	Time, Earliest, Latest model.Time
}

// DownTimeout is the heartbeat age at which a member is marked down.
const DownTimeout = 3 * time.Second

// GetHeartbeatExtension returns the time by which heartbeats may be further apart than an epoch. The frontier of a
// cluster with relays advances only every few seconds, so its leader skips every other routine publication.
func (s *State) GetHeartbeatExtension() time.Duration {
	if len(s.Members) < RelayClusterSize {
		return 0
	}
	return model.MaxEpochLength
}

// MaxHeartbeatHold is how long a heartbeat waits for a new version. It exceeds the longest epoch.
const MaxHeartbeatHold = 1200 * time.Millisecond

// MinLeaseDuration exceeds the time in which one failed machine can keep the metadata from committing.
const MinLeaseDuration = 12 * time.Second

// GetLeaseDuration returns for how long after its Time a version lets a live member receive spans.
func (s *State) GetLeaseDuration() time.Duration {
	return MinLeaseDuration + GetSearchTime(s) + s.GetHeartbeatExtension()
}

// GetSearchTime returns how long a member of a large cluster may wait between attempts to find the leader.
func GetSearchTime(state *State) time.Duration {
	return (2 * RetryJitterPerNode * time.Duration(len(state.Members))).Truncate(time.Second)
}

const (
	// LeaderCallTimeout limits one attempt of a call to the leader. It exceeds MaxHeartbeatHold.
	LeaderCallTimeout = 2 * time.Second
	// PeerCallTimeout limits a call to a node that may be down.
	PeerCallTimeout = time.Second
	// RetryDelay is the time between two attempts of a call.
	RetryDelay = 100 * time.Millisecond
	// RetryJitterPerNode is the longest random delay of an attempt, for each member. It keeps the search for a leader
	// from overloading the replicas that elect it.
	RetryJitterPerNode = 4 * time.Millisecond
)
