package spool

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/semaphore"
)

const (
	// maxReplayCount bounds the concurrent replays, and maxServiceReplayCount those of one service.
	maxReplayCount        = 256
	maxServiceReplayCount = maxReplayCount / 2
	// maxReplayBytes bounds their uncompressed requests. A larger request is replayed alone.
	maxReplayBytes = 16 << 20
)

// ReplayOutcome is the result of an attempt to deliver a file.
type ReplayOutcome uint8

const (
	// Delivered means that the cluster has saved every valid span, so the file is deleted.
	Delivered ReplayOutcome = iota
	// Deferred means that the cluster does not accept the service's spans now.
	Deferred
	// Failed means that the cause is in this file.
	Failed
)

// Replay passes the request of each file to deliver until that returns Delivered. It returns after ctx has ended.
func (s *Spool) Replay(ctx context.Context, deliver func(ctx context.Context, request []byte) ReplayOutcome) {
	var replays sync.WaitGroup
	defer replays.Wait()
	memory := semaphore.NewWeighted(maxReplayBytes)
	getWeight := func(size int64) int64 { return min(max(size, maxReplayBytes/maxReplayCount), maxReplayBytes) }
	for {
		taken, err := s.takeEntry(ctx)
		if err != nil || memory.Acquire(ctx, getWeight(taken.size)) != nil {
			return
		}
		payload, requestSize, delay, err := s.readPayload(taken)
		memory.Release(getWeight(taken.size))
		if err != nil {
			s.finishEntry(taken, s.classifyReadError(taken, err))
			continue
		}
		if delay > 0 {
			s.postponeEntry(taken, delay)
			continue
		}
		weight := getWeight(int64(requestSize))
		if memory.Acquire(ctx, weight) != nil {
			return
		}
		replays.Go(func() {
			defer memory.Release(weight)
			request, err := s2.Decode(nil, payload)
			if err != nil {
				s.finishEntry(taken, s.classifyReadError(taken, err))
				return
			}
			outcome := deliver(ctx, request)
			if outcome == Delivered {
				s.removeDeliveredFile(taken)
			}
			s.finishEntry(taken, outcome)
		})
	}
}

// readPayload also returns the time until the file is due.
func (s *Spool) readPayload(taken entry) (payload []byte, requestSize int, delay time.Duration, err error) {
	file, err := s.config.Host.Disk.Open(s.getPath(taken))
	if err != nil {
		return nil, 0, 0, err
	}
	defer file.Close()
	data := bytes.NewBuffer(make([]byte, 0, taken.size+bytes.MinRead))
	if _, err := data.ReadFrom(file); err != nil {
		return nil, 0, 0, err
	}
	if _, receivedAt, _, err := decodeHeader(data.Bytes()); err == nil && s.config.GetReplayDelay != nil {
		delay = s.config.GetReplayDelay(s.config.Host.Clock.GetWallTime().Sub(receivedAt))
	}
	payload, requestSize, err = verifyFile(data.Bytes())
	return payload, requestSize, delay, err
}

func (s *Spool) classifyReadError(taken entry, err error) ReplayOutcome {
	if errors.Is(err, fs.ErrNotExist) { // DropService has deleted the file.
		return Delivered
	}
	s.unreadable.Inc()
	s.readWarnings.Do(func() {
		s.config.Logger.Error("cannot read a spooled request", "path", s.getPath(taken), "error", err)
	})
	return Failed
}

// removeDeliveredFile needs no sync, because a file that returns after a power loss only adds copies of its spans.
func (s *Spool) removeDeliveredFile(delivered entry) {
	s.replayed.Inc()
	if err := removeIfPresent(s.config.Host.Disk, s.getPath(delivered)); err != nil {
		s.config.Logger.Error("cannot remove a delivered request, which the next start sends again", "error", err)
	}
}

func removeIfPresent(disk vfs.FS, path string) error {
	if err := disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
