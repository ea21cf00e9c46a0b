package raftstore

import (
	"errors"
	"time"

	"flowdedup/internal/platform/notify"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	// Every flush overlaps the tables of all groups, so larger memtables save most of the compaction.
	minMemTableSize = 2 << 20
	maxMemTableSize = 16 << 20
	// memTablesPerCache sizes the block cache, which includes the memtables. A backlog of flushes must leave room in
	// it, or every seek reads its filter blocks again.
	memTablesPerCache  = maxQueuedMemTables + 1
	maxQueuedMemTables = 6
	// Every seek opens one table of each flush in level 0, and a compaction of that level rewrites most of the next. So
	// both are small (journal/store-cost.md). Pebble's threshold counts each flush twice.
	flushesPerCompaction = 4
	maxBaseLevelSize     = 8 << 20
	// Pebble keeps up to 8 log files of a memtable's size, even while it is idle. They count against the
	// disk budget, so a memtable takes at most 1/memTablesPerDiskBudget of that.
	memTablesPerDiskBudget = 128
	// backgroundRetryDelay slows Pebble's immediate retries of a failed flush or compaction.
	backgroundRetryDelay = 20 * time.Millisecond
)

func (s *Store) buildOptions(fatal notify.Signal) *pebble.Options {
	memTableSize := min(max(s.memoryBudget/memTablesPerCache, minMemTableSize), maxMemTableSize)
	options := &pebble.Options{
		DisableConsistencyCheck:     s.isSalvageSource,
		DisableTableStats:           s.isSalvageSource,
		WALDir:                      s.files.GetWALDirectory(),
		FS:                          s.files,
		Logger:                      pebbleLogger{s, fatal},
		Merger:                      &pebble.Merger{Name: "flowdedup.counter", Merge: newCounterMerger},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   memTablesPerCache * memTableSize,
		MemTableSize:                uint64(s.limitMemTableSize(memTableSize)),
		MemTableStopWritesThreshold: maxQueuedMemTables,
		L0CompactionThreshold:       2 * flushesPerCompaction,
		LBaseMaxBytes:               maxBaseLevelSize,
		L0StopWritesThreshold:       100,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = s.RecordFailure(errors.Join(pebble.ErrCorruption, info.Details))
			},
			BlobFileRewriteBegin: s.files.BeginBlobRewrite,
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				s.logger.Warn("Raft store delays writes until a flush or compaction ends", "reason", info.Reason)
			},
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					s.handleBackgroundError(err)
					time.Sleep(backgroundRetryDelay)
				}
			},
		},
	}
	options.Levels[0] = pebble.LevelOptions{BlockSize: 16 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	// Most bytes are trace blocks, which the registry has already compressed.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.FileCacheShards = 2
	// Large values, log entries among them, go to blob files, which compactions do not rewrite.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 256,
			RewriteMinimumAge: 10 * time.Minute, TargetGarbageRatio: 0.25,
		}
	}
	return options
}

// limitMemTableSize reduces size to what the disk budget allows.
func (s *Store) limitMemTableSize(size int64) int64 {
	const lowestLimit = 256 << 10
	if s.diskBudget == 0 {
		return size
	}
	return min(size, max(s.diskBudget/memTablesPerDiskBudget, lowestLimit))
}
