package state

import (
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// Every node pulls from every other when the frontier advances, so the step grows with the cluster.
	frontierStepPerNode = 20 * time.Millisecond
	maxFrontierStep     = 5 * time.Second
	// FrontierDelay keeps one whole epoch between the frontier and the current epoch, so that a node
	// whose clock is slightly behind can append to a stream that it has just opened.
	FrontierDelay = 2
)

// GetFrontierStep returns the number of epochs by which the frontier advances at a time.
func (s *State) GetFrontierStep() model.Epoch {
	step := min(time.Duration(len(s.Members))*frontierStepPerNode, maxFrontierStep)
	return max(1, model.Epoch(step/s.Settings.EpochLength))
}

// GetStepEnd returns the first epoch at or after epoch at which the frontier can stop.
func (s *State) GetStepEnd(epoch model.Epoch) model.Epoch {
	step := s.GetFrontierStep()
	return (epoch + step - 1) / step * step
}

// AdvanceFrontier moves the frontier to the last step at or before limit.
func (s *State) AdvanceFrontier(limit model.Epoch) {
	s.Frontier = max(s.Frontier, s.GetStepEnd(limit+1)-s.GetFrontierStep())
}

// SetOrigin sets the times of a new cluster's first version.
func (s *State) SetOrigin(now model.Time) {
	s.Time = now
	s.AdvanceFrontier(s.Settings.GetEpoch(now) - FrontierDelay)
	s.Settings.Origin = s.Settings.GetInterval(s.Settings.GetEpochStart(s.Frontier + 1)).From
	s.Reported, s.CompleteCursor, s.Cursor = s.Settings.Origin, s.Settings.Origin, s.Settings.Origin
	s.IndexWatermark = s.GetIndexWatermark()
}
