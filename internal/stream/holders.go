package stream

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// A read is abandoned when its holder fails a probe, which is sent once per probeInterval, or at a
	// timeout that doubles with each round from minReadTimeout to maxReadTimeout.
	probeInterval  = 1500 * time.Millisecond
	minReadTimeout = 15 * time.Second
	maxReadTimeout = 2 * time.Minute

	readRetryDelay    = 20 * time.Millisecond
	maxReadRetryDelay = time.Second

	// maxResponseSize is the size at which a holder adds no further fragment or epoch to a response. One
	// of those still fits in a peer message.
	maxResponseSize = 64 << 20
)

// ErrReleased means that a read names an epoch below the release watermark.
var ErrReleased = errors.New("stream data has been released")

// ErrTooLarge means that a read must be repeated in parts, or with a higher limit. No read of one epoch returns it.
var ErrTooLarge = errors.New("the result of the read is too large")

// streamRead is a read from several streams that any of each stream's copies can answer.
type streamRead interface {
	// listPendingStreams returns the streams that have yet to answer. It is not called concurrently.
	listPendingStreams(state *state.State) ([]*state.Stream, error)
	// readFromHolder reads what the holder can provide. Concurrent calls have disjoint streams.
	readFromHolder(ctx context.Context, peer transport.Peer, streams []model.StreamID) error
}

// runRead makes rounds of one call per holder until no stream is pending. Each round tries the next
// copy of each stream.
func (s *Service) runRead(ctx context.Context, read streamRead) error {
	for round := 0; ; round++ {
		state, stateChanged := s.config.Catalog.WatchState()
		pending, err := read.listPendingStreams(state)
		if errors.Is(err, errTailPending) {
			select {
			case <-stateChanged:
				round = -1 // The next attempt starts with the first copy, without a delay.
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err != nil || len(pending) == 0 {
			return err
		}
		if round > 0 {
			if err := host.Sleep(ctx, min(time.Duration(round)*readRetryDelay, maxReadRetryDelay)); err != nil {
				return err
			}
		}
		streamsByHolder := s.assignHolders(state, read, pending, round)
		if backoff := drawRetryBackoff(read, len(streamsByHolder)); round > 0 && backoff > 0 {
			_ = host.Sleep(ctx, backoff) // The next round reports the end of ctx.
		}
		s.callHolders(ctx, state, read, streamsByHolder, round)
	}
}

// assignHolders returns the IDs of streams, by the holder that round asks for them.
func (s *Service) assignHolders(
	current *state.State, read streamRead, streams []*state.Stream, round int,
) map[model.NodeID][]model.StreamID {
	streamsByHolder := map[model.NodeID][]model.StreamID{}
	_, readsFragments := read.(*fragmentRead)
	for _, stream := range streams {
		if copies := s.rankCopies(current, stream, readsFragments); len(copies) > 0 {
			// The first round's failure has already moved an unreachable holder to the end.
			holder := copies[max(round-1, 0)%len(copies)].Node
			streamsByHolder[holder] = append(streamsByHolder[holder], stream.ID)
		}
	}
	return streamsByHolder
}

// callHolders performs a round. The streams of a slow holder move to their other copies without waiting for its end.
func (s *Service) callHolders(
	ctx context.Context, current *state.State, read streamRead, streamsByHolder map[model.NodeID][]model.StreamID,
	round int,
) {
	timeout := min(minReadTimeout<<min(round, 8), maxReadTimeout)
	var calls sync.WaitGroup
	for holder, ids := range transport.PaceFanOut(ctx, streamsByHolder) {
		calls.Go(func() {
			err := s.callHolder(ctx, current, holder, timeout, func(ctx context.Context, peer transport.Peer) error {
				return read.readFromHolder(ctx, peer, ids)
			})
			if !errors.Is(err, errSlowHolder) || ctx.Err() != nil {
				return
			}
			s.slowHolders.addFailure(holder)
			streams := make([]*state.Stream, len(ids))
			for index, id := range ids {
				streams[index] = current.Streams[id]
			}
			s.callHolders(ctx, current, read, s.assignHolders(current, read, streams, round), round)
		})
	}
	calls.Wait()
}

// rankCopies returns the stream's copies with the holder of its tail first, and those on unreachable nodes last.
// avoidsSlowHolders suits the reads that cost both copies the same. Only the writer has the summaries in memory.
func (s *Service) rankCopies(current *state.State, stream *state.Stream, avoidsSlowHolders bool) []state.Copy {
	copies := moveToEnd(stream.Copies, func(listed state.Copy) bool {
		return stream.Tail != nil && listed.Node != stream.Tail.Holder ||
			avoidsSlowHolders && s.slowHolders.hasFailedWithin(listed.Node, failurePenalty)
	})
	copies = moveToEnd(copies, func(listed state.Copy) bool {
		return s.failedHolders.hasFailedWithin(listed.Node, failurePenalty)
	})
	return moveToEnd(copies, func(listed state.Copy) bool {
		member := current.Members[listed.Node]
		return member == nil || member.IsDown
	})
}

// callHolder runs call with the holder's address. A read may take long, so call is cancelled before
// timeout only if the holder fails a probe.
func (s *Service) callHolder(
	ctx context.Context, state *state.State, holder model.NodeID, timeout time.Duration,
	call func(ctx context.Context, peer transport.Peer) error,
) error {
	peer := state.GetPeer(holder)
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	watchdog := time.AfterFunc(probeInterval, func() {
		defer cancel()
		for s.isResponsive(callContext, peer) {
			_ = host.Sleep(callContext, probeInterval) // The next probe fails if callContext has ended.
		}
	})
	defer watchdog.Stop()
	err := call(callContext, peer)
	if err != nil && ctx.Err() == nil && !errors.Is(err, errSlowHolder) {
		if errors.Is(callContext.Err(), context.Canceled) {
			err = fmt.Errorf("no answer to a probe within %v, or a stalled disk: %w", probeTimeout, err)
		}
		s.failedHolders.addFailure(holder)
		s.config.Logger.Debug("stream read failed", "holder", holder, "error", err)
	}
	return err
}

// hasRecords reports whether the stream may have records in [first, last]. A nil stream has none.
func hasRecords(stream *state.Stream, first, last model.Epoch) bool {
	if stream == nil || stream.FirstEpoch > last {
		return false
	}
	return !stream.IsSealed || len(selectExtents(stream.Extents, first, last)) > 0
}
