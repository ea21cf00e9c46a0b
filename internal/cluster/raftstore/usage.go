package raftstore

import (
	"math"
	"time"

	"flowdedup/internal/platform/parity"
)

const (
	usageRefreshInterval = 5 * time.Second
	// The disk is measured again after writes of 1/measurementsPerFreeSpace of its free space, or of minMeasuredSize.
	measurementsPerFreeSpace = 16
	minMeasuredSize          = 256 << 10
)

// DiskSpace describes a node's disk.
type DiskSpace struct {
	// FreeBytes is the space that proposals with attached rows may use. It may be negative.
	FreeBytes int64
	// IsExhausted is true if the node has used up a part of the reserve beyond FreeBytes too. The shards that have a
	// majority without it then send it no entries, and it catches up later.
	IsExhausted bool
	// NeedsCompaction is true if deleted rows must be removed from the disk at once.
	NeedsCompaction bool
}

// SetDiskSpace replaces the last description of the node's disk. Until the first call, it has no limit.
func (s *Store) SetDiskSpace(space DiskSpace) {
	s.space.Store(&space)
	if s.detectRowDeletion() || space.NeedsCompaction {
		s.compactionDue.NotifyOne()
	}
}

// LookUpDiskSpace returns the last argument of SetDiskSpace, or the description of a disk without a limit.
func (s *Store) LookUpDiskSpace() (space DiskSpace, isLimited bool) {
	if last := s.space.Load(); last != nil {
		return *last, true
	}
	return DiskSpace{FreeBytes: math.MaxInt64}, false
}

// IsExhausted returns DiskSpace.IsExhausted.
func (s *Store) IsExhausted() bool {
	space, _ := s.LookUpDiskSpace()
	return space.IsExhausted
}

// GetStoredBytes returns the disk usage of the database and of the attached rows.
func (s *Store) GetStoredBytes() int64 { return s.storedBytes.Load() + s.rowFileBytes.Load() }

// WatchStoredBytes returns a channel that is ready after GetStoredBytes has been measured.
func (s *Store) WatchStoredBytes() <-chan struct{} { return s.measured }

// GetUnflushedBytes returns the size of the writes that a flush will put on the disk a second time.
func (s *Store) GetUnflushedBytes() int64 { return s.unflushedBytes.Load() }

// isMeasurementDue reports whether the writes since the last one could have used a noticeable part of the free space.
func (s *Store) isMeasurementDue() bool {
	space, _ := s.LookUpDiskSpace()
	return s.unmeasuredBytes.Load() >= max(space.FreeBytes/measurementsPerFreeSpace, minMeasuredSize)
}

// RefreshUsage calls measureUsage if that is due. Only the log writer calls it.
func (s *Store) RefreshUsage() {
	if time.Since(s.usageReadAt) >= usageRefreshInterval || s.isMeasurementDue() {
		s.usageReadAt = time.Now()
		s.measureUsage()
	}
}

// measureUsage updates storedBytes.
func (s *Store) measureUsage() {
	s.unmeasuredBytes.Store(0)
	metrics := s.database.Metrics()
	// Pebble v2.1 starts this counter at zero when it opens existing blob files. All files here are local.
	metrics.BlobFiles.Local.LiveSize = metrics.BlobFiles.LiveSize
	parityBytes := parity.GetCodeSize(int64(metrics.Table.Local.LiveSize + metrics.BlobFiles.LiveSize))
	s.storedBytes.Store(int64(metrics.DiskSpaceUsage()) + parityBytes + s.files.GetMirrorSize())
	s.unflushedBytes.Store(int64(metrics.WAL.Size))
	s.measured.NotifyOne()
}
