package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/pacing"
)

const defaultMaxCommitDelay = 50 * time.Millisecond

// slowCommitTime is the delay of a request, beyond Config.MaxCommitDelay, from which copying must slow down.
const slowCommitTime = 50 * time.Millisecond

// committer commits one group at a time and hands finished epochs to the publisher.
type committer struct {
	service      *Service
	closedEpochs chan<- closedEpoch

	// openEpoch is the oldest epoch that can still get blocks, and logs holds its committed ones.
	openEpoch model.Epoch
	logs      map[*outputStream]*committedLog
	pacer     pacing.Pacer
	hedging   hedgePolicy
	recent    recentCommits
}

func (c *committer) run(ctx context.Context) {
	view, queue := c.service.config.Catalog, c.service.queue
	defer queue.close()
	c.pacer.MaxDelay = cmp.Or(c.service.config.MaxCommitDelay, defaultMaxCommitDelay)
	batcher := c.service.config.ReadBatcher
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		group, openEpoch := queue.takeGroup(view)
		c.closeEpochsBefore(ctx, openEpoch)
		isReady := queue.hasFullGroup
		var delay time.Duration
		var isBatched bool
		if group == nil {
			isReady, delay = queue.nonEmpty, view.GetState().Settings.GetEpochStart(openEpoch+1).Sub(view.GetTime())
		} else {
			group.WaitForRecords()
			group.updatedAt = batcher.GetArrivalTime(group.updatedAt)
			group.finish(c.commitBlock(ctx, group))
			// While decisions are behind, admission is paced, which hides the delay from commits.
			gate := c.service.config.Gate
			if gate.GetScanDelay()+time.Since(group.createdAt) > c.pacer.MaxDelay+slowCommitTime || view.GetState().IsBehind() {
				gate.ReportDelayedCommit()
			}
			delay, isBatched = c.pacer.UpdateDelay(pacing.Group{
				RequestCount: group.requestCount, SpanCount: group.spanCount,
				CreatedAt: group.createdAt, UpdatedAt: group.updatedAt, HasSuccessor: group.hasSuccessor,
			}, queue.getDelay())
		}
		var batchEnds <-chan struct{}
		if isBatched {
			batcher.SetInterval(delay)
			batchEnds = batcher.WatchBatchEnds()
			timer.Stop()
		} else {
			batcher.SetInterval(0)
			timer.Reset(delay)
		}
		select {
		case <-isReady:
		case <-batchEnds:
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
	c.openEpoch, c.logs, c.recent = openEpoch, map[*outputStream]*committedLog{}, recentCommits{}
}

// commitBlock returns the cause for the group's outcome. The block counts on the first stream that syncs
// both copies and confirms the arrival times, and is cancelled on the others.
func (c *committer) commitBlock(ctx context.Context, group *commitGroup) error {
	startTime := time.Now()
	if startTime.Sub(group.createdAt) > appendTimeout/2 {
		return ErrQueueFull
	}
	attempts, winner, err := c.runAttempts(ctx, group)
	isRefuted := errors.Is(err, errArrivalRefuted)
	if isRefuted {
		c.service.config.Catalog.SynchronizeClock()
	}
	for _, attempt := range attempts {
		if err != nil && !isRefuted {
			attempt.stream.stop(err)
		} else if attempt != winner {
			c.cancelAttempt(attempt, c.getLog(attempt.stream, group))
		}
	}
	if err != nil {
		return err
	}

	c.recent.addGroup(group, winner.stream)
	c.getLog(winner.stream, group).addGroup(winner, group)
	c.hedging.observeCommit(attempts, winner, c.service.outputs.listStreams())
	latency := time.Since(startTime)
	c.service.metrics.commitSeconds.Observe(latency.Seconds())
	if winner == attempts[0] { // Otherwise the first attempt may still be reading the block.
		bufferpool.Put(group.Block)
	}
	return errCommitted
}

func (c *committer) getLog(stream *outputStream, group *commitGroup) *committedLog {
	if c.logs[stream] == nil {
		c.logs[stream] = &committedLog{epoch: group.epoch, rules: group.rules}
	}
	return c.logs[stream]
}
