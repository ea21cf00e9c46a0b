package stream

import (
	"context"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/stream/epochlog"
)

// attempt is the write of one block to both copies of one stream. A failure stops the stream.
type attempt struct {
	stream      *outputStream
	epoch       model.Epoch
	offset      int64
	block       epochlog.Block
	definitions []epochlog.DefinitionRecord
	startTime   time.Time
	// localTime and followerTime are the durations of the two writes. They are valid once unsyncedCount is zero.
	localTime, followerTime time.Duration
	// isLocalDone is true once this node's disk has answered.
	isLocalDone atomic.Bool
	// isRefuted is true if the follower has synced the block, but its clock contradicts the arrival times.
	isRefuted     atomic.Bool
	unsyncedCount atomic.Int32
	// synced is closed when unsyncedCount reaches zero.
	synced chan struct{}
}

// startAttempt writes block at offset, and wakes the committer when both copies are synced or one has failed.
// arrivals is nil for a cancellation.
func (s *Service) startAttempt(
	stream *outputStream, epoch model.Epoch, offset int64, block epochlog.Block, arrivals *arrivalBounds,
) *attempt {
	started := &attempt{
		stream: stream, epoch: epoch, offset: offset, block: block, startTime: time.Now(), synced: make(chan struct{}),
	}
	started.unsyncedCount.Store(2)
	key := epochlog.Key{Stream: stream.id, Epoch: epoch}
	block.SetHeader(key, offset, stream.salt)
	finishCopy := func(err error) {
		switch {
		case err != nil:
			stream.stop(err)
		case started.unsyncedCount.Add(-1) > 0:
			return
		default:
			close(started.synced)
		}
		s.committerWakeup.NotifyOne()
	}
	s.tasks.Go(func() {
		err := stream.appender.Append(key, offset, block)
		started.localTime = time.Since(started.startTime)
		started.isLocalDone.Store(true)
		finishCopy(err)
	})
	s.tasks.Go(func() {
		request := &appendRequest{Key: key, RunID: stream.follower.Process.RunID, Offset: offset}
		request.Parts = [][]byte{block}
		response, err := appendMethod.Call(stream.lifetime, s.config.Transport, stream.follower.GetPeer(), request)
		started.followerTime = time.Since(started.startTime)
		if err == nil && arrivals != nil {
			started.isRefuted.Store(!arrivals.isConfirmedBy(response, s.config.Host.Clock.GetMonotonicTime()))
		}
		finishCopy(err)
	})
	return started
}

func (a *attempt) getEnd() int64 { return a.offset + a.block.GetPaddedSize() }

func (a *attempt) waitUntilSynced(ctx context.Context) error { return notify.Wait(ctx, a.synced) }

func (a *attempt) canCommit() bool { return !a.isRefuted.Load() && a.stream.checkRunning() == nil }

// tryCommit extends the stream's content through the block, if both copies are synced, the follower has not refuted the
// arrival times, and the stream runs.
func (a *attempt) tryCommit() bool {
	return a.unsyncedCount.Load() == 0 && !a.isRefuted.Load() && a.stream.extendLog(a.epoch, a.getEnd()) == nil
}
