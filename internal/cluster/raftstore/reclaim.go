package raftstore

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"
)

const (
	// compactionSliceSize is the size of the tables that one compaction rewrites, which bounds its temporary space.
	compactionSliceSize = 32 << 20
	// After a compaction of the whole store, the next waits compactionPauseFactor times as long as that took.
	compactionPauseFactor = 4
	minCompactionPause    = 2 * time.Second
	// fullDiskPause delays Pebble's immediate retry of a compaction that has filled the disk.
	fullDiskPause = 10 * time.Second
	// The store is compacted when its row files have shrunk by minRowDeletion and by 1/rowDeletionDivisor of the
	// database's size, so the work is proportional to the deleted bytes.
	minRowDeletion     = 8 << 20
	rowDeletionDivisor = 4
)

// detectRowDeletion reports, once for each decrease, whether the row files have shrunk enough for a compaction.
func (s *Store) detectRowDeletion() bool {
	size := s.rowFileBytes.Load()
	peak := max(size, s.peakRowFileBytes.Load())
	isDue := peak-size >= max(minRowDeletion, s.storedBytes.Load()/rowDeletionDivisor)
	if isDue {
		peak = size
	}
	s.peakRowFileBytes.Store(peak)
	return isDue
}

// ReclaimSpace compacts the store after a large deletion, or any deletion while it is full, until ctx ends.
// Pebble compacts in proportion to the writes, and a full or idle store has almost none.
func (s *Store) ReclaimSpace(ctx context.Context) {
	compactedCount := int64(-1)
	for notify.Wait(ctx, s.compactionDue) == nil {
		startTime, deletionCount := time.Now(), s.rangeDeletionCount.Load()
		if !s.IsOpen() || s.GetFailure() != nil {
			continue
		}
		if deletionCount != compactedCount {
			if err := s.compactAll(ctx); err == nil {
				compactedCount = deletionCount
			} else if ctx.Err() == nil {
				s.logger.Warn("cannot compact the full Raft store", "error", err)
			}
		}
		s.measureUsage()
		_ = host.Sleep(ctx, max(compactionPauseFactor*time.Since(startTime), minCompactionPause))
	}
}

// compactAll rewrites the tables, but not the blob files.
func (s *Store) compactAll(ctx context.Context) (err error) {
	defer s.recoverWriteFailure(&err)
	levels, err := s.database.SSTables()
	if err != nil {
		return err
	}
	start, size := []byte{0}, uint64(0)
	for _, table := range levels[len(levels)-1] {
		size += table.Size
		if size < compactionSliceSize || bytes.Compare(start, table.Largest.UserKey) >= 0 {
			continue
		}
		if err := s.database.Compact(ctx, start, table.Largest.UserKey, false); err != nil {
			return err
		}
		start, size = table.Largest.UserKey, 0
	}
	return s.database.Compact(ctx, start, []byte{0xff}, false)
}

// compactionPacer delays the files of compactions after one has failed for lack of space.
type compactionPacer struct {
	vfs.FS
	ctx        context.Context
	resumeTime *atomic.Pointer[time.Time]
}

func (p compactionPacer) Unwrap() vfs.FS { return p.FS }

func (p compactionPacer) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if resumeTime := p.resumeTime.Load(); resumeTime != nil && host.IsCompaction(category) {
		_ = host.Sleep(p.ctx, time.Until(*resumeTime))
	}
	return p.FS.Create(name, category)
}

// handleBackgroundError fails the store, unless a flush or a compaction lacked space. Pebble repeats those.
func (s *Store) handleBackgroundError(err error) {
	if !host.IsDiskFull(err) {
		_ = s.RecordFailure(err)
		return
	}
	s.compactionResumeTime.Store(new(time.Now().Add(fullDiskPause)))
	s.logger.Warn("a flush or compaction lacks disk space, and will be repeated", "error", err.Error())
}
