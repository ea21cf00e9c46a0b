package assembly

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// defaultMaxOutputSize is the size of one partition's unreported output at which its engine pauses.
const defaultMaxOutputSize = 32 << 20

// scheduler creates and discards partitions to match the metadata, and starts their steps.
//
// Idle partitions with the same next epoch share a step. A replaying partition therefore has steps
// of its own, until it reaches the next epoch of others.
type scheduler struct {
	*Service
	tasks sync.WaitGroup
}

func (s *scheduler) run(ctx context.Context) {
	for ctx.Err() == nil {
		state, changed := s.config.View.WatchState()
		s.mutex.Lock()
		s.assignPartitions(state)
		s.startSteps(ctx, state)
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-s.schedulerWakeup:
		case <-ctx.Done():
		}
	}
	s.mutex.Lock()
	for _, p := range s.partitions {
		p.isDiscarded.Store(true)
	}
	s.partitions = nil
	s.mutex.Unlock()
	s.tasks.Wait()
}

// assignPartitions makes partitions match state, and replaces the ones that failed.
func (s *scheduler) assignPartitions(state *state.State) {
	previous := s.partitions
	s.partitions = make([]*partition, 0, len(previous))
	var failed []*partition
	waiting := map[model.Partition]bool{}
	for index, assignment := range state.Partitions {
		id, reportedTo := model.Partition(index), max(state.Reported, s.settings.Origin)
		isAssigned := assignment.Owner == s.config.Node || assignment.Successor == s.config.Node
		if len(previous) > 0 && previous[0].id == id {
			p := previous[0]
			previous = previous[1:]
			if p.failure == nil && !p.isInStep && p.isObsolete(state) {
				p.failure = stream.ErrReleased
			}
			if isAssigned && p.failure == nil {
				s.partitions = append(s.partitions, p)
				continue
			}
			p.isDiscarded.Store(true)
			if isAssigned {
				failed = append(failed, p)
			}
			if errors.Is(p.failure, errCursorRegressed) {
				reportedTo = max(min(reportedTo, p.getReportedTo()), state.CheckpointTime)
			}
		}
		if !isAssigned {
			continue
		}
		if p := newPartition(id, state, reportedTo, s.checkpoints); p != nil {
			s.partitions = append(s.partitions, p)
		} else {
			waiting[id] = true
		}
	}
	s.checkpoints.SetWaiting(waiting)
	if len(failed) > 0 {
		s.config.Logger.Warn("restarting partitions", "count", len(failed), "first", failed[0].id, "cause", failed[0].failure)
		s.metrics.restarts.Add(float64(len(failed)))
	}
}

// startSteps starts one step for each set of idle partitions that have the same next epoch.
func (s *scheduler) startSteps(ctx context.Context, state *state.State) {
	retainedFrom := max(getRetainedFrom(state), s.settings.Origin)
	limit := min(state.Frontier, s.settings.GetEpoch(retainedFrom.Add(maxRetainedTime)))
	groups := map[model.Epoch][]*partition{}
	// isAwaited holds the epochs before which a step of owned partitions ends.
	isAwaited := map[model.Epoch]bool{}
	for _, p := range s.partitions {
		if !p.isInStep {
			groups[p.nextEpoch] = append(groups[p.nextEpoch], p)
		} else if s.isOwned(state, p) {
			isAwaited[p.stepEnd] = true
		}
	}
	s.hasPausedGroup = false
	s.oldestOwnedEpoch.Store(int64(s.findOldestOwnedEpoch(state)))
	for _, nextEpoch := range slices.Sorted(maps.Keys(groups)) {
		group := groups[nextEpoch]
		// A group pauses as a whole, so that it still shares its reads and reports afterwards.
		isPaused := slices.ContainsFunc(group, func(p *partition) bool { return getOutputSize(p.outputs) >= s.maxOutputSize })
		s.hasPausedGroup = s.hasPausedGroup || isPaused
		if nextEpoch > limit || isPaused || isAwaited[nextEpoch] {
			continue
		}
		first := findContentEpoch(state, nextEpoch, limit)
		s.series = s.series.GetSuccessor(s.settings.GetEpochStart(first))
		next := &step{
			Service: s.Service, state: state, series: s.series, partitions: group, start: nextEpoch, first: first, last: limit,
		}
		for _, p := range group {
			next.last = min(next.last, first+p.stepLength-1)
		}
		for _, p := range s.partitions {
			if end := max(p.nextEpoch, p.stepEnd); end > first {
				next.last = min(next.last, end-1)
			}
		}
		for _, p := range group {
			p.isInStep, p.stepEnd = true, next.last+1
			isAwaited[p.stepEnd] = isAwaited[p.stepEnd] || s.isOwned(state, p)
		}
		s.tasks.Go(func() { next.run(ctx) })
	}
}

// isOwned is false for a partition of which the node is only the successor.
func (s *scheduler) isOwned(state *state.State, p *partition) bool {
	return state.Partitions[p.id].Owner == s.config.Node
}

// findOldestOwnedEpoch returns the lowest next epoch of the owned partitions.
func (s *scheduler) findOldestOwnedEpoch(state *state.State) model.Epoch {
	oldest := model.Epoch(math.MaxInt64)
	for _, p := range s.partitions {
		if s.isOwned(state, p) {
			oldest = min(oldest, p.nextEpoch)
		}
	}
	return oldest
}

// findContentEpoch returns the first epoch in [first, last] in which a stream may have records, or
// last if there is none. The range is between the index watermark and the frontier of state.
func findContentEpoch(current *state.State, first, last model.Epoch) model.Epoch {
	found := last
	for _, candidate := range current.Streams {
		if found == first {
			break
		}
		if !candidate.IsSealed {
			found = min(found, max(candidate.FirstEpoch, first))
		} else if index := slices.IndexFunc(candidate.Extents, func(e state.Extent) bool {
			return e.Epoch >= first
		}); index >= 0 {
			found = min(found, candidate.Extents[index].Epoch)
		}
	}
	return found
}
