package spool

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"flowdedup/internal/platform/host"
)

const (
	// maxReplayCount bounds the concurrent replays, and maxServiceReplayCount those of one service.
	maxReplayCount        = 16
	maxServiceReplayCount = 8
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
	warnings := rate.Sometimes{Interval: time.Minute}
	for {
		taken, err := s.takeEntry(ctx)
		if err != nil {
			return
		}
		payload, size, err := s.readPayload(taken)
		if errors.Is(err, fs.ErrNotExist) { // DropService has deleted it.
			s.finishEntry(taken, Delivered)
			continue
		} else if err != nil {
			warnings.Do(func() {
				s.config.Logger.Error("cannot read a spooled request", "path", s.getPath(taken), "error", err)
			})
			s.unreadable.Inc()
			s.finishEntry(taken, Failed)
			continue
		}
		weight := min(max(int64(size), maxReplayBytes/maxReplayCount), maxReplayBytes)
		if memory.Acquire(ctx, weight) != nil {
			return
		}
		replays.Go(func() {
			defer memory.Release(weight)
			outcome := Failed
			if request, err := s2.Decode(nil, payload); err == nil {
				outcome = deliver(ctx, request)
			}
			if outcome == Delivered {
				s.removeDeliveredFile(taken)
			}
			s.finishEntry(taken, outcome)
		})
	}
}

func (s *Spool) readPayload(taken entry) (payload []byte, requestSize int, err error) {
	data, err := host.ReadFile(s.config.Host.Disk, s.getPath(taken))
	if err != nil {
		return nil, 0, err
	}
	return verifyFile(data)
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
