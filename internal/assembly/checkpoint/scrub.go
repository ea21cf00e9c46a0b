package checkpoint

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// A standby reads its segments only for a takeover, when the other copy may be gone.
const (
	scrubRate  = 16 << 20
	scrubPause = 2 * time.Second
	// uncachedScrubInterval is the time between the passes that bypass the page cache, which hides damage on the disk.
	uncachedScrubInterval = 30 * time.Second
)

// runScrub verifies the written segments repeatedly, until ctx ends.
func (s *Store) runScrub(ctx context.Context) {
	for uncachedAt := time.Now(); host.Sleep(ctx, scrubPause) == nil; {
		isUncached := time.Since(uncachedAt) >= uncachedScrubInterval
		if s.scrubPacks(ctx, isUncached); isUncached {
			uncachedAt = time.Now()
		}
	}
}

func (s *Store) scrubPacks(ctx context.Context, isUncached bool) {
	pacer, segments := host.NewReadPacer(scrubRate), s.groupSegmentsByPack()
	packs := slices.SortedFunc(maps.Keys(segments), func(a, b *pack) int { return cmp.Compare(a.path, b.path) })
	for index := 0; index < len(packs) && ctx.Err() == nil; index++ {
		if s.config.Gate.YieldToRequests(); isUncached {
			host.DropCachedPages(s.config.Disk, packs[index].path)
		}
		s.verifyPack(packs[index], segments[packs[index]])
		pacer.WaitAfterRead(ctx, packs[index].size)
	}
}

func (s *Store) groupSegmentsByPack() map[*pack][]*Segment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	segments := map[*pack][]*Segment{}
	for _, held := range s.copies {
		for _, segment := range held.segments {
			if source := segment.location.Load().pack; source != nil {
				segments[source] = append(segments[source], segment)
			}
		}
	}
	return segments
}

// verifyPack reads stored at once, and its segments one by one only if that fails.
func (s *Store) verifyPack(stored *pack, segments []*Segment) {
	data := bufferpool.Get(int(stored.size))
	defer bufferpool.Put(data)
	isReadable := stored.readAt(data, 0) == nil
	for _, segment := range segments {
		var err error
		if offset := segment.location.Load().offset; isReadable && offset+int64(segment.Size) <= stored.size {
			for _, blocks := range segment.Blocks {
				err = cmp.Or(err, segment.verifyBlocks(blocks, data[offset:], 0))
			}
		} else {
			var content []byte
			content, err = segment.appendContent(nil)
			bufferpool.Put(content)
		}
		if err != nil {
			_ = s.handleReadError(segment, err)
		} else if segment.isUnreadable.Swap(false) {
			s.restoreSyncedRange(segment)
		}
	}
}

func (s *Store) restoreSyncedRange(segment *Segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if held := s.getCopy(segment.Partition); slices.Contains(held.segments, segment) {
		held.synced.addRange(model.TimeRange{From: max(segment.Range.From, s.releasedBefore), To: segment.Range.To})
	}
}
