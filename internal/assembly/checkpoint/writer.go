package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// targetPackSize is the size at which a pack or a peer's response takes no further segment. A smaller pack is written
// with the next version of the metadata.
const targetPackSize = 8_000_000

func (s *Store) newPack(name string) *pack {
	return &pack{disk: s.config.Disk, path: s.config.Disk.PathJoin(s.config.Directory, name)}
}

// loadPacks deletes the files that are unfinished or have a damaged header.
func (s *Store) loadPacks() error {
	disk, directory := s.config.Disk, s.config.Directory
	if err := disk.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	// The previous process may have ended between a rename and the sync of the directory.
	err := errors.Join(host.SyncDirectory(disk, disk.PathDir(directory)), host.SyncDirectory(disk, directory))
	if err != nil {
		return err
	}
	names, err := disk.List(directory)
	var numbers []uint64
	for _, name := range names {
		var number uint64
		if _, scanErr := fmt.Sscanf(name, packPattern, &number); scanErr == nil && name == fmt.Sprintf(packPattern, number) {
			numbers, s.nextPackNumber = append(numbers, number), max(s.nextPackNumber, number+1)
		} else {
			err = errors.Join(err, s.newPack(name).deleteFile())
		}
	}
	// The newest pack comes first, because it may replace a damaged segment of an older one.
	slices.Sort(numbers)
	for _, number := range slices.Backward(numbers) {
		err = errors.Join(err, s.loadPack(s.newPack(fmt.Sprintf(packPattern, number))))
	}
	return err
}

func (s *Store) loadPack(loaded *pack) error {
	var segments []*Segment
	isLasting, err := s.readErrors.RepeatRead(s.config.Disk, s.config.Directory, func() (err error) {
		segments, err = loaded.readSegments()
		return err
	})
	if isLasting || errors.Is(err, errDamaged) {
		s.config.Logger.Warn("discarding a checkpoint file", "error", err)
		s.errorCount.Inc()
		return loaded.deleteFile()
	}
	s.packs, s.storedSize = append(s.packs, loaded), s.storedSize+int(loaded.size)
	for _, segment := range segments {
		if s.insertSegment(segment) {
			s.copies[segment.Partition].synced.addRange(segment.Range)
		}
	}
	return err
}

// runWriter releases and writes segments. Those that cannot be written stay in memory, because a full disk must not
// stop the work that releases stream data.
func (s *Store) runWriter(ctx context.Context) {
	for hadFailed := false; ctx.Err() == nil; {
		current, changed := s.config.Catalog.WatchState()
		s.releaseSegments(min(current.GetCheckpointWatermark().Add(-state.MaxSuccessorLag), current.Archive.GetWatermark()))
		err := errors.Join(s.deleteReleasedPacks(), s.writePack())
		if err != nil {
			s.errorCount.Inc()
		}
		if err != nil && !hadFailed {
			s.config.Logger.Warn("cannot write or delete a checkpoint file", "error", err)
		}
		hadFailed = err != nil
		select {
		case <-changed:
		case <-s.writerWakeup:
		case <-ctx.Done():
		}
	}
	for _, open := range s.packs {
		open.closeFile()
	}
}

// releaseSegments forgets what ends at or before watermark.
func (s *Store) releaseSegments(watermark model.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if watermark <= s.releasedBefore {
		return
	}
	s.releasedBefore = watermark
	released := model.TimeRange{From: math.MinInt64, To: watermark}
	for partition, held := range s.copies {
		held.covered.removeRange(released)
		held.synced.removeRange(released)
		if held.segments = slices.Delete(held.segments, 0, held.findSegment(watermark)); len(held.covered) == 0 {
			delete(s.copies, partition)
		}
	}
	s.unwritten = slices.DeleteFunc(s.unwritten, func(segment *Segment) bool {
		if segment.Range.To <= watermark {
			s.unwrittenSize -= segment.Size
		}
		return segment.Range.To <= watermark
	})
}

func (s *Store) deleteReleasedPacks() (err error) {
	var deletedSize int64
	s.packs = slices.DeleteFunc(s.packs, func(stored *pack) bool {
		if stored.end > s.releasedBefore || err != nil {
			return false
		}
		if err = stored.deleteFile(); err == nil {
			deletedSize += stored.size
		}
		return err == nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.storedSize -= int(deletedSize)
	return err
}

// writePack writes and syncs the oldest unwritten segments.
func (s *Store) writePack() error {
	s.mutex.RLock()
	segments, contentSize := takePack(s.unwritten)
	s.mutex.RUnlock()
	if len(segments) == 0 {
		return nil
	}
	s.config.Gate.YieldToRequests()
	count, replaced := len(segments), (*pack)(nil)
	if contentSize == 0 {
		// The files of an idle cluster must not accumulate while the watermark stands still.
		segments, replaced = mergeEmptySegments(slices.Concat(s.emptySegments, segments)), s.emptyPack
	}
	data, written := encodePack(segments), s.newPack(fmt.Sprintf(packPattern, s.nextPackNumber))
	defer bufferpool.Put(data)
	written.size = int64(len(data))
	err := host.WriteFile(written.disk, written.path, data)
	if err != nil {
		// A partial file would keep space that other writers need.
		_ = written.disk.Remove(written.path + host.TemporarySuffix)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fetchWakeup.NotifyOne()
	if s.hasWriteFailed = err != nil; s.hasWriteFailed {
		return err
	}
	written.locateSegments(segments, written.size-int64(contentSize))
	for _, segment := range s.unwritten[:count] {
		s.getCopy(segment.Partition).synced.addRange(segment.Range)
	}
	s.packs, s.nextPackNumber, s.storedSize = append(s.packs, written), s.nextPackNumber+1, s.storedSize+len(data)
	s.unwritten, s.unwrittenSize = slices.Delete(s.unwritten, 0, count), s.unwrittenSize-contentSize
	if s.emptyPack, s.emptySegments = nil, nil; contentSize == 0 {
		s.emptyPack, s.emptySegments = written, segments
	}
	if replaced != nil {
		// The next call of deleteReleasedPacks deletes it.
		replaced.end = math.MinInt64
	}
	if s.unwrittenSize > 0 {
		s.writerWakeup.NotifyOne()
	}
	return nil
}

// mergeEmptySegments returns the fewest segments that cover the same as segments, which have no records.
func mergeEmptySegments(segments []*Segment) (merged []*Segment) {
	ranges := map[model.Partition]rangeSet{}
	for _, segment := range segments {
		covered := ranges[segment.Partition]
		covered.addRange(segment.Range)
		ranges[segment.Partition] = covered
	}
	for _, partition := range slices.Sorted(maps.Keys(ranges)) {
		for _, timeRange := range ranges[partition] {
			merged = append(merged, new(Builder).BuildSegment(partition, timeRange))
		}
	}
	return merged
}

// takePack returns the prefix of segments for one pack, and the sum of their sizes.
func takePack(segments []*Segment) (prefix []*Segment, size int) {
	count := 0
	for ; count < len(segments) && size < targetPackSize; count++ {
		size += segments[count].Size
	}
	return segments[:count:count], size
}
