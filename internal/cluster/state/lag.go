package state

import (
	"time"

	"flowdedup/internal/platform/model"
)

// LagTolerance is the lag beyond GetNormalLag at which a cluster has caught up.
const LagTolerance = 2 * time.Second

const (
	// TransientLag exceeds the excess lag that the start of a bucket causes. Up to it, nothing is paced.
	TransientLag = 10 * time.Second
	// MaxExcessLag is the highest result of State.GetRefusalLag.
	MaxExcessLag = 60 * time.Second
)

// IsBehind reports whether decisions lag by more than a transient does.
func (s *State) IsBehind() bool { return s.GetExcessLag() > TransientLag }

// GetUrgency is 0 while decisions keep up, and rises to 1 at the lag at which admission is paced.
func (s *State) GetUrgency() float64 {
	return min(s.GetExcessLag().Seconds()/s.GetTargetLag().Seconds(), 1)
}

// GetLag returns the time since the close of a window that opened at cursor.
func (s *State) GetLag(cursor model.Time) time.Duration {
	return max(0, s.Time.Sub(cursor)-s.Settings.Window)
}

// GetExcessLag returns the decision lag beyond that of a cluster that keeps up.
func (s *State) GetExcessLag() time.Duration {
	return max(0, s.GetLag(s.CompleteCursor)-GetNormalLag(s))
}

// IsLagInStoring reports whether most of the excess lag follows assembly.
func (s *State) IsLagInStoring() bool { return s.Reported.Sub(s.CompleteCursor) > s.GetExcessLag()/2 }

// GetNormalLag returns the longest time from a window's close until the leader learns that it is
// reported, in a cluster that keeps up.
func GetNormalLag(state *State) time.Duration {
	return state.Settings.ReportInterval + time.Duration(state.GetFrontierStep()+3)*state.Settings.EpochLength
}
