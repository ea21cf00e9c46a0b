package consensus

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/platform/host"
)

// Nothing else reads old data, so damage would accumulate until no replica is whole.
const (
	// A pass reads minScrubRate bytes a second, or as much as it needs to end within maxScrubDuration.
	minScrubRate     = 4 << 20
	maxScrubDuration = 12 * time.Hour
	firstScrubDelay  = time.Minute
	scrubPause       = 10 * time.Minute
	// scrubSliceSize is the size of the keys and values that one Pebble snapshot serves.
	scrubSliceSize = 256 << 10
)

// scrubStore verifies the whole store repeatedly, until the service stops.
func (s *Service) scrubStore() {
	for delay := firstScrubDelay; host.Sleep(s.lifetime, delay) == nil; delay = scrubPause {
		if !s.store.isOpen() {
			continue
		}
		pacer := host.NewReadPacer(max(minScrubRate, s.GetStoredBytes()/int64(maxScrubDuration/time.Second)))
		waitForRead := func(size int) {
			pacer.WaitAfterRead(s.lifetime, int64(size))
			s.config.Gate.YieldToRequests()
		}
		s.store.verifyKeys(s.lifetime, waitForRead)
		hasSpace := func() bool { return !s.store.space.getOwnSpace().IsExhausted }
		s.store.files.VerifyParity(s.store.database, hasSpace, func(size int) bool {
			waitForRead(size)
			return s.lifetime.Err() == nil && s.store.getFailure() == nil
		})
		// The random order spreads the passes that restarts cut short over all groups.
		groups := s.listGroups()
		for _, index := range rand.Perm(len(groups)) {
			groups[index].verifyRows(s.lifetime, waitForRead)
		}
		s.metrics.scrubPasses.Inc()
	}
}

// dropCachedPages empties the caches that would hide damage on the disk.
func (s *store) dropCachedPages() {
	release := s.blockCache.Reserve(int(s.blockCache.MaxSize()))
	release()
	names, _ := s.disk.List(s.getPath(databaseName)) // The reads that follow report a failed disk.
	for _, name := range names {
		if pebblefs.IsTableFile(name) || path.Ext(name) == rowFileExtension || path.Ext(name) == pebblefs.ParityExtension {
			host.DropCachedPages(s.disk, s.disk.PathJoin(s.directory, databaseName, name))
		}
	}
}

// scanSlices calls visit for the keys with prefix, and finishSlice, without a snapshot, after each scrubSliceSize
// bytes. Corruption fails the store.
func (s *store) scanSlices(ctx context.Context, prefix []byte, visit func(key, value []byte), finishSlice func(int)) {
	for next := []byte{}; next != nil; {
		lower, size := next, 0
		next = nil
		_ = s.readSnapshot(func(source pebble.Reader) error {
			reader := Reader{source: source, prefix: prefix, ctx: ctx}
			return reader.Scan(lower, nil, func(key, value []byte) (bool, error) {
				if size >= scrubSliceSize {
					next = slices.Clone(key)
					return false, nil
				}
				visit(key, value)
				size += len(key) + len(value)
				return true, nil
			})
		})
		finishSlice(size)
	}
}

// checkTablesExist returns a corruption error for a deleted file, which Pebble can read for as long as it has it open.
func (s *store) checkTablesExist() error {
	for _, tablePath := range s.files.ListLiveTables(s.database) {
		// The second listing excludes a file that a compaction has removed.
		_, err := s.disk.Stat(tablePath)
		if errors.Is(err, fs.ErrNotExist) && slices.Contains(s.files.ListLiveTables(s.database), tablePath) {
			return fmt.Errorf("%s is missing: %w", tablePath, pebble.ErrCorruption)
		}
	}
	return nil
}

// verifyKeys reads every key and value of Pebble, which checks their blocks.
func (s *store) verifyKeys(ctx context.Context, waitForRead func(size int)) {
	s.dropCachedPages()
	_ = s.recordFailure(s.checkTablesExist())
	for _, tag := range []byte{rowFileKeyTag, logKeyTag, quarantinedKeyTag, recordKeyTag, stateKeyTag} {
		s.scanSlices(ctx, []byte{tag}, func(_, _ []byte) {}, waitForRead)
	}
}

// verifyRows reads every attached row, and repairs the damaged ones. It pins no file, so a row may disappear.
func (g *Group) verifyRows(ctx context.Context, waitForRead func(size int)) {
	var keys, locations [][]byte
	g.service.store.scanSlices(ctx, makeGroupKey(rowKeyTag, g.id), func(key, location []byte) {
		keys, locations = append(keys, slices.Clone(key)), append(locations, slices.Clone(location))
	}, func(int) {
		values := rowReader{files: g.rowFiles}
		defer values.close()
		for index := 0; index < len(keys) && ctx.Err() == nil; index++ {
			value, err := values.readValue(locations[index])
			if waitForRead(len(value)); err != nil {
				g.repairRow(ctx, keys[index])
			}
		}
		keys, locations = nil, nil
	})
}
