package stream_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// sharedState stands in for the metadata group: every node sees each change at once.
type sharedState struct {
	mutex   sync.Mutex
	state   *state.State
	changed chan struct{}
}

func newSharedState() *sharedState {
	shared := &sharedState{changed: make(chan struct{})}
	shared.state = &state.State{
		FormatVersion: model.LatestFormatVersion,
		Settings: model.Settings{
			Window: 2 * time.Second, Bucket: 5 * time.Second, Lookback: 10 * time.Second,
			EpochLength: time.Second, ReportInterval: time.Second, PartitionCount: 4, ShardCount: 1,
		},
		Identity: model.IdentityHistory{{}},
		Members:  map[model.NodeID]*state.Member{},
		Streams:  map[model.StreamID]*state.Stream{},
		Cursor:   shared.GetTime(),
	}
	return shared
}

func (s *sharedState) GetTime() model.Time { return model.Time(time.Now().UnixMilli()) }

func (s *sharedState) GetState() *state.State {
	state, _ := s.WatchState()
	return state
}

func (s *sharedState) WatchState() (*state.State, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state, s.changed
}

func (s *sharedState) updateState(update func(*state.State)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	old := s.state
	s.state = &state.State{
		Settings: old.Settings, Identity: old.Identity, Members: maps.Clone(old.Members), Streams: maps.Clone(old.Streams),
		LastStreamID: old.LastStreamID, Cursor: old.Cursor, Losses: slices.Clone(old.Losses),
		FormatVersion: old.FormatVersion,
	}
	update(s.state)
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *sharedState) updateStream(id model.StreamID, update func(*state.State, *state.Stream)) {
	s.updateState(func(state *state.State) {
		updated := *state.Streams[id]
		updated.Copies, updated.Extents = slices.Clone(updated.Copies), slices.Clone(updated.Extents)
		update(state, &updated)
		state.Streams[id] = &updated
	})
}

// catalog is one process's state.StreamCatalog.
type catalog struct {
	*sharedState
	process model.Process
	// lifetime ends when the process crashes.
	lifetime context.Context
	// clockError is added to the times of ReadClock, in milliseconds, until SynchronizeClock resets it.
	clockError *atomic.Int64
}

func (c catalog) ReadClock() state.ClockReading {
	now := c.GetTime() + model.Time(c.clockError.Load())
	return state.ClockReading{Time: now, Earliest: now, Latest: now}
}

func (c catalog) SynchronizeClock() { c.clockError.Store(0) }

func (c catalog) OpenStream(_ context.Context, follower model.Process) (*state.Stream, error) {
	opened := &state.Stream{
		Writer: c.process, Follower: follower, Copies: []state.Copy{{Node: c.process.Node}, {Node: follower.Node}},
	}
	c.updateState(func(state *state.State) {
		state.LastStreamID++
		opened.ID, opened.FirstEpoch = state.LastStreamID, state.Settings.GetEpoch(c.GetTime())
		state.Streams[opened.ID] = opened
	})
	return opened, nil
}

func (c catalog) SealStream(_ context.Context, seal state.Seal) error {
	if err := c.lifetime.Err(); err != nil {
		return err
	}
	c.updateStream(seal.Stream, func(current *state.State, sealed *state.Stream) {
		if sealed.IsSealed {
			return
		}
		sealed.IsSealed, sealed.Extents, sealed.Tail = true, seal.Extents, seal.Tail
		for node := range current.Members {
			if seal.Tail != nil && !sealed.HasCopy(node) {
				sealed.Copies = append(sealed.Copies, state.Copy{Node: node, IsTailOnly: true})
			}
		}
		if seal.MayHaveLostData {
			current.Losses = append(current.Losses, model.TimeRange{})
		}
	})
	return nil
}

func (c catalog) ConfirmCopy(_ context.Context, id model.StreamID) error {
	c.updateStream(id, func(_ *state.State, confirmed *state.Stream) {
		setConfirmed(confirmed, c.process.Node, true)
	})
	return nil
}

func (c catalog) ConfirmTail(_ context.Context, id model.StreamID) error {
	c.updateStream(id, func(_ *state.State, confirmed *state.Stream) {
		if tail := confirmed.Tail; tail != nil && tail.Holder == "" {
			confirmed.Tail = &state.Tail{FirstEpoch: tail.FirstEpoch, Holder: c.process.Node}
		} else if tail != nil && tail.Holder != c.process.Node {
			confirmed.Tail = nil
		}
	})
	return nil
}

func (c catalog) TruncateExtent(_ context.Context, id model.StreamID, truncated state.Extent) error {
	c.updateStream(id, func(current *state.State, damaged *state.Stream) {
		for index, extent := range damaged.Extents {
			if extent.Epoch == truncated.Epoch {
				damaged.Extents[index] = truncated
			}
		}
		damaged.Extents = slices.DeleteFunc(damaged.Extents, func(extent state.Extent) bool { return extent.Size == 0 })
		current.Losses = append(current.Losses, model.TimeRange{})
	})
	return nil
}

func setConfirmed(stream *state.Stream, node model.NodeID, isConfirmed bool) {
	for index := range stream.Copies {
		if stream.Copies[index].Node == node {
			stream.Copies[index].IsConfirmed = isConfirmed
		}
	}
}
