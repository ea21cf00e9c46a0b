package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/stream/epochlog"
	"flowdedup/internal/stream/pacing"
)

const (
	// A block is repeated on the standby stream when its follower has not answered within minHedgeDelay
	// plus hedgeLatencyFactor times the expected commit time, or within maxHedgeDelay.
	minHedgeDelay      = 60 * time.Millisecond
	maxHedgeDelay      = 500 * time.Millisecond
	hedgeLatencyFactor = 3
	// The commit time of a block under minProportionalSize does not depend on its size.
	minProportionalSize = 1 << 20
	// standbyUseTime is how long blocks go first to a stream that has won a hedge, or whose follower has less lag.
	standbyUseTime = 10 * time.Second
	// A follower's lag is the time from the writer's own sync to its response. It is slow above minSlowLag plus
	// slowLagFactor times the average of that sync, because latencies vary widely when all disks are saturated.
	minSlowLag    = 15 * time.Millisecond
	slowLagFactor = 2
)

var errNoStandby = errors.New("the follower failed, and no other stream covers the request's epoch")

// hedgePolicy decides when a block is repeated, and which stream gets it first (journal/failover.md).
type hedgePolicy struct {
	// Moving averages over the attempts that won.
	averageLatency, averageLocalTime time.Duration
	averageSize                      int64

	preferred   *outputStream
	preferredAt time.Time
}

// slowResponse is a response of a follower with a slow lag.
type slowResponse struct {
	lag        time.Duration
	observedAt time.Time
}

// getDelay exceeds maxHedgeDelay if the average commit does, because overload would otherwise double
// every write.
func (p *hedgePolicy) getDelay(blockSize int) time.Duration {
	sizeRatio := max(1, int64(blockSize)/max(p.averageSize, minProportionalSize))
	delay := minHedgeDelay + hedgeLatencyFactor*p.averageLatency*time.Duration(sizeRatio)
	return min(delay, max(maxHedgeDelay, 2*p.averageLatency))
}

// observeCommit takes the attempts of a committed block. streams are the writer's.
func (p *hedgePolicy) observeCommit(attempts []*attempt, winner *attempt, streams []*outputStream) {
	// The cap keeps one pause of this process from disabling the hedges that follow it.
	pacing.UpdateAverage(&p.averageLatency, min(time.Since(winner.startTime), 2*p.getDelay(len(winner.block))))
	pacing.UpdateAverage(&p.averageLocalTime, winner.localTime)
	pacing.UpdateAverage(&p.averageSize, int64(len(winner.block)))
	if first := attempts[0]; first != winner {
		first.stream.lastSlowResponse = slowResponse{time.Since(first.startTime), time.Now()}
		p.preferred, p.preferredAt = winner.stream, time.Now()
	} else if lag := winner.followerTime - winner.localTime; lag > minSlowLag+slowLagFactor*p.averageLocalTime {
		p.leaveSlowFollower(winner.stream, lag, streams)
	}
}

// leaveSlowFollower prefers a stream whose follower has recently had less than half of lag, which is that of slow.
func (p *hedgePolicy) leaveSlowFollower(slow *outputStream, lag time.Duration, streams []*outputStream) {
	slow.lastSlowResponse = slowResponse{lag, time.Now()}
	for _, other := range streams {
		last := other.lastSlowResponse
		if other.isWellPlaced.Load() && (last.lag < lag/2 || time.Since(last.observedAt) >= standbyUseTime) {
			p.preferred, p.preferredAt = other, time.Now()
		}
	}
}

func (p *hedgePolicy) isPreferred(stream *outputStream) bool {
	return stream == p.preferred && time.Since(p.preferredAt) < standbyUseTime
}

// runAttempts starts an attempt on another stream whenever the last one fails, is refuted or has a slow follower.
func (c *committer) runAttempts(
	ctx context.Context, group *commitGroup,
) (attempts []*attempt, winner *attempt, err error) {
	hedge := time.NewTicker(c.hedging.getDelay(len(group.Block)))
	defer hedge.Stop()
	for needsAttempt := true; ; {
		if needsAttempt {
			if stream := c.chooseStream(group, attempts); stream != nil {
				attempts, needsAttempt = c.addAttempt(attempts, stream, group), false
			} else if areRefuted(attempts) {
				return attempts, nil, errArrivalRefuted
			} else if c.hasOnlyAttemptFailed(group, attempts) {
				return attempts, nil, errHedgeExcluded
			} else if err := c.checkStreams(group, len(attempts) > 0); err != nil {
				return attempts, nil, err
			}
		}
		select {
		case <-c.service.committerWakeup:
		case <-hedge.C:
			// Another stream cannot help while this node's own disk is the slow one.
			needsAttempt = needsAttempt || attempts[len(attempts)-1].isLocalDone.Load()
		case <-group.outcome.Done():
			return attempts, nil, errAppendTimeout
		case <-ctx.Done():
			return attempts, nil, errShutdown
		}
		if index := slices.IndexFunc(attempts, (*attempt).tryCommit); index >= 0 {
			return attempts, attempts[index], nil
		}
		if err := c.service.store.GetHealth().WriteError; err != nil {
			return attempts, nil, fmt.Errorf("write to the local disk: %w", err)
		}
		needsAttempt = needsAttempt || !attempts[len(attempts)-1].canCommit()
	}
}

// chooseStream returns the best stream that can take the group now and that attempts has not used, or nil.
func (c *committer) chooseStream(group *commitGroup, attempts []*attempt) (best *outputStream) {
	for _, stream := range c.service.outputs.listStreams() {
		isUsed := slices.ContainsFunc(attempts, func(earlier *attempt) bool { return earlier.stream == stream })
		if isUsed || stream.firstEpoch > group.epoch || stream.isCancelling.Load() || stream.checkRunning() != nil {
			continue
		}
		if (best == nil || c.hedging.isPreferred(stream)) && c.recent.allowsStream(group, stream) {
			best = stream
		}
	}
	return best
}

// checkStreams returns an error if the group must not wait for a stream. One that was never sent can still
// be refused. Any other waits for as long as a stream can be opened for its epoch.
func (c *committer) checkStreams(group *commitGroup, wasSent bool) error {
	isUsable := func(stream *outputStream) bool {
		return stream.firstEpoch <= group.epoch && c.recent.allowsStream(group, stream)
	}
	switch {
	case c.service.outputs.findStream(isUsable) != nil:
	case !wasSent:
		return errNoFollower
	case c.service.config.Catalog.GetState().Frontier >= group.epoch:
		return errNoStandby
	}
	return nil
}

func (c *committer) addAttempt(attempts []*attempt, stream *outputStream, group *commitGroup) []*attempt {
	block := &group.Block
	if len(attempts) > 0 {
		block = new(slices.Clone(group.Block[:group.recordsSize]))
		c.service.metrics.hedgedCommits.Inc()
	}
	definitions := c.getLog(stream, group).defined.CompleteBlock(block, &group.Summary)
	started := c.service.startAttempt(stream, group.epoch, stream.getLogSize(group.epoch), *block, &group.arrivals)
	started.definitions = definitions
	return append(attempts, started)
}

// cancelAttempt appends a cancellation after the block of an attempt that lost, in the background. The stream
// stays open, because replacing it needs the metadata leader and leaves the writer without a standby meanwhile.
func (c *committer) cancelAttempt(loser *attempt, log *committedLog) {
	s, stream := c.service, loser.stream
	log.defined = epochlog.DefinedEntries{}
	stream.isCancelling.Store(true)
	log.isCancelling.Store(true)
	s.tasks.Go(func() {
		s.callFollower(stream, func(ctx context.Context) error {
			if err := loser.waitUntilSynced(ctx); err != nil {
				return err
			}
			cancellation := s.startAttempt(stream, loser.epoch, loser.getEnd(), loser.block.NewCancellation(), nil)
			if err := cancellation.waitUntilSynced(ctx); err != nil {
				return err
			}
			if cancellation.tryCommit() {
				log.size = cancellation.getEnd()
			}
			return nil
		})
		log.isCancelling.Store(false)
		stream.isCancelling.Store(false)
		s.committerWakeup.NotifyOne()
	})
}
