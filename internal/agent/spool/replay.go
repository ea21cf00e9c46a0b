package spool

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/platform/host"
)

const (
	// maxReplayCount bounds the concurrent replays, and maxServiceReplayCount those of one queue.
	maxReplayCount        = 256
	maxServiceReplayCount = maxReplayCount / 2
	// maxReplayBytes bounds the uncompressed requests of the large files, and those of the others. A larger request is
	// replayed alone.
	maxReplayBytes = 8 << 20
	// A file that fails again waits for failurePauseFactor times the duration of its failed attempts, so that it takes a
	// small share of the path.
	failurePauseFactor = 10
)

// ReplayOutcome is the result of an attempt to deliver a request.
type ReplayOutcome uint8

const (
	// Delivered means that the cluster has saved every valid span.
	Delivered ReplayOutcome = iota
	// Deferred means that the cluster does not accept the service's spans now.
	Deferred
	// Postponed means that it accepts only new spans now.
	Postponed
	// Failed means that the cause is in this request.
	Failed
)

// Deliverer sends request with the agentapi.ReplayHeader replayHeader. Its error is the cause of Failed.
type Deliverer func(ctx context.Context, request []byte, replayHeader string) (ReplayOutcome, error)

// replayResult is the result of one turn of a file.
type replayResult struct {
	// outcome is Delivered if all spans that were due are saved. With isRemoved, the file has no others.
	outcome   ReplayOutcome
	isRemoved bool
	pause     time.Duration
}

// Replay passes the spans of each file to deliver until that returns Delivered. It returns after ctx has ended.
func (s *Spool) Replay(ctx context.Context, deliver Deliverer) {
	var replays sync.WaitGroup
	defer replays.Wait()
	smallMemory, largeMemory := semaphore.NewWeighted(maxReplayBytes), semaphore.NewWeighted(maxReplayBytes)
	for {
		taken, err := s.takeEntry(ctx)
		if err != nil {
			return
		}
		if taken.receivedAt.IsZero() {
			decoded, _ := readHeader(s.config.Host.Disk, s.getPath(taken)) // replayFile reports the error.
			taken.receivedAt, taken.requestSize = decoded.receivedAt, decoded.requestSize
		}
		if step, _ := s.getStep(taken); step.Delay > 0 || step.IsScheduled() && !taken.queue.isScheduled {
			s.scheduleEntry(taken, step.Delay)
			continue
		}
		weight := min(max(int64(taken.requestSize), taken.size, maxReplayBytes/maxReplayCount), maxReplayBytes)
		replay := func(memory *semaphore.Weighted) {
			defer memory.Release(weight)
			result := s.replayFile(ctx, &taken, deliver)
			s.finishEntry(taken, result)
		}
		if taken.queue.isLarge { // The other files do not wait for its memory.
			replays.Go(func() {
				if largeMemory.Acquire(ctx, weight) == nil {
					replay(largeMemory)
				}
			})
		} else if smallMemory.Acquire(ctx, weight) == nil {
			replays.Go(func() { replay(smallMemory) })
		}
	}
}

func (s *Spool) getStep(taken entry) (agentapi.ReplayStep, error) {
	if s.config.GetReplayStep == nil {
		return agentapi.ReplayStep{}, nil
	}
	return s.config.GetReplayStep(s.config.Host.Clock.GetWallTime().Sub(taken.receivedAt), taken.pass)
}

// replayFile delivers the spans of taken that are due, and removes them from the file.
func (s *Spool) replayFile(ctx context.Context, taken *entry, deliver Deliverer) (result replayResult) {
	decoded, request, err := readFile(s.config.Host.Disk, s.getPath(*taken), taken.size)
	if err != nil {
		return s.classifyReadError(*taken, err)
	}
	step, err := s.getStep(*taken)
	if err != nil {
		return replayResult{outcome: Deferred}
	} else if step.Delay > 0 { // The schedule has just become known.
		return result
	}
	if len(request) != taken.requestSize { // A rename that has failed may have taken effect.
		taken.requestSize, taken.isDelivered = len(request), nil
	}
	lastPass := taken.pass
	if !step.IsScheduled() {
		lastPass = agentapi.ReplayPassCount
	}
	d := delivery{request: request, isDelivered: taken.isDelivered}
	pieces, err := d.listPieces(lastPass)
	if err != nil {
		return s.classifyReadError(*taken, err)
	}
	result.outcome = d.deliverPieces(pieces, func(piece []byte) (ReplayOutcome, error) {
		send := func() (ReplayOutcome, error) {
			if current, _ := s.getStep(*taken); current.IsScheduled() && step.IsScheduled() {
				step = current // The piece may have fallen behind.
			}
			return deliver(ctx, piece, step.Header)
		}
		if taken.queue.hasFailed { // Its pauses limit it, and no other file must wait for its attempts.
			return send()
		}
		return s.window.runCall(ctx, len(piece), send)
	})
	switch {
	case result.outcome == Delivered:
		taken.pass++
	case result.outcome == Failed && taken.queue.hasFailed:
		taken.pass, result.pause = min(taken.pass+1, agentapi.ReplayPassCount-1), failurePauseFactor*d.failureDuration
		s.failureWarnings.Do(func() {
			s.config.Logger.Error("cannot deliver a spooled span, which stays in the spool",
				"service", decoded.service, "path", s.getPath(*taken), "error", d.lastError)
		})
	}
	if result.isRemoved = !slices.Contains(d.isDelivered, false); result.isRemoved {
		s.removeDeliveredFile(*taken)
	} else if slices.Contains(d.isDelivered, true) {
		taken.isDelivered = d.isDelivered
		s.rewriteFile(taken, decoded, d.buildRemainder())
	}
	return result
}

func (s *Spool) classifyReadError(taken entry, err error) replayResult {
	if errors.Is(err, fs.ErrNotExist) { // DropService has deleted the file.
		return replayResult{isRemoved: true}
	}
	s.unreadable.Inc()
	s.readWarnings.Do(func() {
		s.config.Logger.Error("cannot read a spooled request", "path", s.getPath(taken), "error", err)
	})
	return replayResult{outcome: Failed}
}

// removeDeliveredFile needs no sync, because a file that returns after a power loss only adds copies of its spans.
func (s *Spool) removeDeliveredFile(delivered entry) {
	s.replayed.Inc()
	if err := removeIfPresent(s.config.Host.Disk, s.getPath(delivered)); err != nil {
		s.config.Logger.Error("cannot remove a delivered request, which the next start sends again", "error", err)
	}
}

// rewriteFile replaces the request of a file with remainder, and clears isDelivered. If the disk fails, the file keeps
// all spans, so a restart would repeat some. For that reason the directory needs no sync either.
func (s *Spool) rewriteFile(changed *entry, decoded header, remainder []byte) {
	disk, path := s.config.Host.Disk, s.getPath(*changed)
	data, temporaryPath := encodeFile(decoded.service, decoded.receivedAt, remainder), path+remainderSuffix
	size := roundToBlocks(int64(len(data)))
	err := host.WriteTemporaryFile(disk, temporaryPath, data)
	if err == nil {
		_, err = disk.Stat(path) // DropService may have deleted it.
	}
	if err == nil {
		err = disk.Rename(temporaryPath+host.TemporarySuffix, path)
	}
	if err != nil {
		_ = disk.Remove(temporaryPath + host.TemporarySuffix) // Otherwise Open removes it.
		return
	}
	s.space.Add(changed.getServiceKey(), size-changed.size)
	changed.size, changed.requestSize, changed.isDelivered = size, len(remainder), nil
}

func removeIfPresent(disk vfs.FS, path string) error {
	if err := disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
