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
	// directAlignment is that of host.EnableDirectIO. A buffer of bufferpool that is at least as large has it.
	directAlignment = 4096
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
		s.config.Gate.YieldToRequests()
		s.verifyPack(packs[index], segments[packs[index]], isUncached)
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

// verifyPack reads stored at once, and its segments one by one only if that fails. It does not read the same cached
// pages twice.
func (s *Store) verifyPack(stored *pack, segments []*Segment, isUncached bool) {
	version := host.GetCachedVersion(stored.disk, stored.path)
	isUnreadable := func(segment *Segment) bool { return segment.isUnreadable.Load() }
	if version != (host.FileVersion{}) && version == stored.intactVersion && !isUncached &&
		!slices.ContainsFunc(segments, isUnreadable) {
		return
	}
	stored.intactVersion = version
	startTime := time.Now()
	data := bufferpool.Get(int(stored.size+directAlignment-1) &^ (directAlignment - 1))
	defer bufferpool.Put(data)
	isReadable := isUncached && stored.readDirectly(data)
	if !isReadable {
		if isUncached {
			host.DropCachedPages(stored.disk, stored.path)
		}
		isReadable = stored.readAt(data[:stored.size], 0) == nil
	}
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
			stored.intactVersion = host.FileVersion{}
			_ = s.handleReadError(segment, err, startTime)
		} else if segment.isUnreadable.Swap(false) {
			s.restoreSyncedRange(segment)
		}
	}
}

// readDirectly reports whether it has read the whole file into data. It neither fills the page cache, which costs
// several times the rest of a scrub, nor evicts what lookups read.
func (p *pack) readDirectly(data []byte) bool {
	file, err := p.disk.Open(p.path)
	if err != nil {
		return false
	}
	host.EnableDirectIO(file)
	count, _ := file.ReadAt(data, 0) // data extends past the end of the file.
	_ = file.Close()                 // The file was only read.
	return int64(count) >= p.size
}

func (s *Store) restoreSyncedRange(segment *Segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if held := s.getCopy(segment.Partition); slices.Contains(held.segments, segment) {
		held.synced.addRange(model.TimeRange{From: max(segment.Range.From, s.releasedBefore), To: segment.Range.To})
	}
}
