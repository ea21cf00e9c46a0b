package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/bufferpool"
	"flowdedup/internal/epochlog"
	"flowdedup/internal/model"
)

const (
	// A block is repeated on the standby stream when its follower has not answered within
	// minHedgeDelay plus a multiple of the usual commit time, or within maxHedgeDelay.
	minHedgeDelay = 80 * time.Millisecond
	maxHedgeDelay = 600 * time.Millisecond
)

var (
	errFollowerSlow = errors.New("follower was slower than the standby")
	errHedgeUnused  = errors.New("hedged block was committed on another stream")
)

// committer commits one group at a time and hands finished epochs to the publisher.
type committer struct {
	service      *Service
	closedEpochs chan<- closedEpoch

	// openEpoch is the oldest epoch that can still get blocks, and logs holds its committed ones.
	openEpoch model.Epoch
	logs      map[*outputStream]*committedLog
	pacer     commitPacer
	// averageLatency is a moving average of the commit time.
	averageLatency time.Duration
}

// attempt is the write of one block to both copies of one stream.
type attempt struct {
	stream *outputStream
	offset int64
	// isLocalDone is true once this node's disk has answered.
	isLocalDone atomic.Bool
	syncedCount int
}

type syncResult struct {
	attempt *attempt
	err     error
}

func (c *committer) run(ctx context.Context) {
	view, queue := c.service.config.Catalog, c.service.queue
	defer queue.close()
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		group, openEpoch := queue.takeGroup(view)
		c.closeEpochsBefore(ctx, openEpoch)
		isReady := queue.hasFullGroup
		if group == nil {
			isReady = queue.nonEmpty
			timer.Reset(view.GetState().Settings.GetEpochStart(openEpoch + 1).Sub(view.GetTime()))
		} else {
			group.finish(c.commitBlock(ctx, group))
			timer.Reset(c.pacer.updateDelay(group, queue.getDelay()))
		}
		select {
		case <-isReady:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func (c *committer) closeEpochsBefore(ctx context.Context, openEpoch model.Epoch) {
	if openEpoch < c.openEpoch {
		panic(fmt.Sprintf("cluster time went back from epoch %d to epoch %d", c.openEpoch, openEpoch))
	}
	if openEpoch == c.openEpoch {
		return
	}
	select {
	case c.closedEpochs <- closedEpoch{through: openEpoch - 1, logs: c.logs}:
	case <-ctx.Done():
	}
	c.openEpoch, c.logs = openEpoch, map[*outputStream]*committedLog{}
}

// commitBlock returns the cause for the group's outcome. The block counts on the first stream that syncs
// both copies. Every other stream that it was sent to stops without it.
func (c *committer) commitBlock(ctx context.Context, group *commitGroup) error {
	startTime := time.Now()
	if startTime.Sub(group.createdAt) > appendTimeout/2 {
		return errQueueFull
	}
	attempts, winner, err := c.runAttempts(ctx, group)
	stopCause := errFollowerSlow
	if err != nil {
		stopCause = err
	}
	for _, attempt := range attempts {
		if attempt == winner {
			stopCause = errHedgeUnused
		} else {
			attempt.stream.stop(stopCause)
		}
	}
	if err != nil {
		return err
	}

	if c.logs[winner.stream] == nil {
		c.logs[winner.stream] = &committedLog{epoch: group.epoch, rules: group.rules}
	}
	c.logs[winner.stream].addGroup(winner.offset, group)
	latency := time.Since(startTime)
	updateAverage(&c.averageLatency, latency)
	c.service.congestion.observeCommit(len(group.block), latency)
	c.service.metrics.commitSeconds.Observe(latency.Seconds())
	if winner == attempts[0] { // Otherwise the first attempt may still be reading the block.
		bufferpool.Put(group.block)
	}
	return errCommitted
}

// runAttempts starts an attempt on another stream whenever the last one fails or its follower is slow.
func (c *committer) runAttempts(
	ctx context.Context, group *commitGroup,
) (attempts []*attempt, winner *attempt, err error) {
	results := make(chan syncResult)
	hedge := time.NewTicker(min(minHedgeDelay+4*c.averageLatency, maxHedgeDelay))
	defer hedge.Stop()
	if attempts = c.startAttempt(group, nil, results); len(attempts) == 0 {
		return nil, nil, errNoFollower
	}
	for {
		select {
		case result := <-results:
			if result.applyToGroup(group) {
				return attempts, result.attempt, nil
			}
			if result.attempt.stream.checkRunning() == nil {
				continue
			}
		case <-hedge.C:
		case <-group.outcome.Done():
			return attempts, nil, errAppendTimeout
		case <-ctx.Done():
			return attempts, nil, errShutdown
		}
		if err := c.service.store.GetHealth().WriteError; err != nil {
			return attempts, nil, fmt.Errorf("write to the local disk: %w", err)
		}
		// Another stream cannot help while this node's own disk is the slow one.
		if last := attempts[len(attempts)-1]; last.isLocalDone.Load() || last.stream.checkRunning() != nil {
			attempts = c.startAttempt(group, attempts, results)
		}
	}
}

// applyToGroup reports whether the result commits the block. A failure stops the attempt's stream.
func (r syncResult) applyToGroup(group *commitGroup) bool {
	if r.err != nil {
		r.attempt.stream.stop(r.err)
		return false
	}
	r.attempt.syncedCount++
	return r.attempt.syncedCount == 2 &&
		r.attempt.stream.extendLog(group.epoch, r.attempt.offset+group.block.GetPaddedSize()) == nil
}

// startAttempt appends an attempt on the most preferred stream that attempts has not used, if any.
func (c *committer) startAttempt(group *commitGroup, attempts []*attempt, results chan<- syncResult) []*attempt {
	stream := c.service.outputs.findStream(func(stream *outputStream) bool {
		return stream.firstEpoch <= group.epoch &&
			!slices.ContainsFunc(attempts, func(earlier *attempt) bool { return earlier.stream == stream })
	})
	if stream == nil {
		return attempts
	}
	block := group.block
	if len(attempts) > 0 {
		block = slices.Clone(block)
		c.service.metrics.hedgedCommits.Inc()
	}
	started := &attempt{stream: stream, offset: stream.getLogSize(group.epoch)}
	key := epochlog.Key{Stream: stream.id, Epoch: group.epoch}
	block.SetHeader(key, started.offset)
	sendResult := func(err error) {
		select {
		case results <- syncResult{attempt: started, err: err}:
		case <-group.outcome.Done():
		}
	}
	c.service.tasks.Go(func() {
		err := stream.appender.Append(key, started.offset, block)
		started.isLocalDone.Store(true)
		sendResult(err)
	})
	c.service.tasks.Go(func() {
		request := &appendRequest{Key: key, Incarnation: stream.follower.Process.Incarnation, Offset: started.offset}
		request.Parts = [][]byte{block}
		_, err := appendMethod.Call(group.outcome, c.service.config.Transport, stream.follower.Address, request)
		sendResult(err)
	})
	return append(attempts, started)
}
