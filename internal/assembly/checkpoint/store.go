// Package checkpoint keeps the closed windows, links and late arrivals of partitions on two nodes, so that a takeover
// replays only the open windows.
//
// A Segment is a pure function of the streams, its partition and its range of time. So segments from any owner, disk or
// age are interchangeable, a node may keep any that it has, and a copy is only a set of ranges. The owner's lookups
// read the same segments, which are therefore written once on each node.
package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
)

// ErrReleased marks a scan of released segments.
var ErrReleased = errors.New("lookup range is below the release watermark")

// Config holds the dependencies of a Store.
type Config struct {
	Disk      vfs.FS
	Directory string
	Node      model.NodeID
	Catalog   state.CheckpointCatalog
	Transport *transport.Transport
	// CheckSpace fails while the node must not take copies for other nodes.
	CheckSpace func() error
	// Fetched is notified when segments have arrived from another node.
	Fetched notify.Signal
	Gate    *priority.Gate
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Status describes the content of a Store.
type Status struct {
	// Ranges holds the newest synced range of each partition, in ascending order of partition.
	Ranges      []state.CheckpointRange
	StoredBytes int64
	// UnwrittenBytes is the size of the segments that are only in memory.
	UnwrittenBytes int64
}

// Store holds one node's segments. It is safe for concurrent use.
type Store struct {
	config                    Config
	errorCount, fetchedBytes  prometheus.Counter
	writerWakeup, fetchWakeup notify.Signal
	readErrors                host.ReadErrorTracker

	// These fields belong to runWriter.
	packs          []*pack
	nextPackNumber uint64
	// emptyPack is the newest pack if that has no records, and emptySegments is its content.
	emptyPack     *pack
	emptySegments []*Segment

	// mutex is never held during I/O.
	mutex          sync.RWMutex
	copies         map[model.Partition]*partitionCopy
	releasedBefore model.Time
	// unwritten is in the order of addition.
	unwritten                 []*Segment
	unwrittenSize, storedSize int
	hasWriteFailed            bool
	// waiting holds the partitions that the node cannot assemble until it has fetched segments.
	waiting map[model.Partition]bool
	// lost holds those of waiting whose checkpoint no node has, once the metadata has recorded that loss.
	lost []model.Partition
}

// partitionCopy is what a store has of one partition.
type partitionCopy struct {
	// synced is the part of covered that is on disk.
	covered, synced rangeSet
	// segments holds those with records, in ascending order.
	segments []*Segment
}

// Open reads the headers of the files in config.Directory, and registers the peer method.
func Open(config Config) (*Store, error) {
	factory := metric.NewFactory(config.Metrics, "flowdedup_checkpoint_")
	s := &Store{
		config: config, copies: map[model.Partition]*partitionCopy{},
		writerWakeup: notify.NewSignal(), fetchWakeup: notify.NewSignal(),
		errorCount:   factory.NewCounter("errors_total", "Failed writes and deletions, and damaged segments."),
		fetchedBytes: factory.NewCounter("fetched_bytes_total", "Size of the segments copied from other nodes."),
	}
	if err := s.loadPacks(); err != nil {
		return nil, fmt.Errorf("open the checkpoints in %s: %w", config.Directory, err)
	}
	factory.AddGauge("stored_bytes", "Size of the checkpoint files.",
		func() float64 { return float64(s.GetStatus().StoredBytes) })
	readMethod.Handle(config.Transport, s.handleRead)
	return s, nil
}

// Run writes, fetches and releases segments until ctx ends. Disk errors do not end it.
func (s *Store) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { newFetcher(s).run(ctx) })
	tasks.Go(func() { s.runScrub(ctx) })
	s.runWriter(ctx)
	tasks.Wait()
}

// AddSegment keeps segment, unless the store already covers its range. It does not wait for the disk.
func (s *Store) AddSegment(segment *Segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.insertSegment(segment) {
		s.unwritten, s.unwrittenSize = append(s.unwritten, segment), s.unwrittenSize+segment.Size
		if s.unwrittenSize >= targetPackSize && !s.hasWriteFailed {
			s.writerWakeup.NotifyOne()
		}
	}
}

// insertSegment reports whether segment adds anything. The caller holds mutex.
func (s *Store) insertSegment(segment *Segment) bool {
	target := cmp.Or(s.copies[segment.Partition], &partitionCopy{})
	added := model.TimeRange{From: max(segment.Range.From, s.releasedBefore), To: segment.Range.To}
	if target.covered.containsRange(added) {
		return false
	}
	s.copies[segment.Partition] = target
	target.covered.addRange(added)
	if segment.Size == 0 {
		return true
	}
	index := target.findSegment(added.To - 1)
	if index < len(target.segments) && target.segments[index].Range.To == added.To {
		target.segments[index] = segment
	} else {
		target.segments = slices.Insert(target.segments, index, segment)
	}
	return true
}

// findSegment returns the index of the first segment that ends after time.
func (c *partitionCopy) findSegment(time model.Time) int {
	return sort.Search(len(c.segments), func(index int) bool { return c.segments[index].Range.To > time })
}

// getCopy returns an empty copy for an unknown partition. The caller holds mutex.
func (s *Store) getCopy(partition model.Partition) *partitionCopy {
	if found := s.copies[partition]; found != nil {
		return found
	}
	return &partitionCopy{}
}

// ListRanges returns the times that the store covers for partition, in ascending order.
func (s *Store) ListRanges(partition model.Partition) []model.TimeRange {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clone(s.getCopy(partition).covered)
}

// CountRecords returns the number of records in log of the segments of partition that overlap timeRange.
func (s *Store) CountRecords(partition model.Partition, log Log, timeRange model.TimeRange) (recordCount int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, segment := range s.getCopy(partition).segments {
		for index := 0; index < len(segment.Blocks[log]) && segment.Range.Overlaps(timeRange); index++ {
			recordCount += segment.Blocks[log][index].RecordCount
		}
	}
	return recordCount
}

// ScanRecords calls visit for each record of log from start on whose time is before end. If visit returns false, it
// returns the continuation of that record. It fails unless the store covers all that it scans.
func (s *Store) ScanRecords(
	cache *BlockCache, partition model.Partition, log Log, start Continuation, end model.Time, visit Visitor,
) (*Continuation, error) {
	for startTime := time.Now(); start.Time < end; {
		segment, err := s.findNextSegment(partition, model.TimeRange{From: start.Time, To: end})
		if segment == nil {
			return nil, err
		}
		read := func(blocks []block, buffer *[]byte) ([]byte, error) { return cache.readBlocks(segment, blocks, buffer) }
		next, err := scanBlocks(segment.Blocks[log], read, start, end, visit)
		if err != nil {
			return nil, s.handleReadError(segment, err, startTime)
		}
		if next != nil {
			return next, nil
		}
		start = Continuation{Time: segment.Range.To}
	}
	return nil, nil
}

// findNextSegment returns the first segment with records that overlaps timeRange, or nil.
func (s *Store) findNextSegment(partition model.Partition, timeRange model.TimeRange) (*Segment, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	source := s.getCopy(partition)
	if timeRange.From < s.releasedBefore {
		return nil, ErrReleased
	}
	if missing := source.covered.listMissing(timeRange); len(missing) > 0 {
		return nil, fmt.Errorf("the checkpoint of partition %d lacks %v", partition, missing)
	}
	if index := source.findSegment(timeRange.From); index < len(source.segments) &&
		source.segments[index].Range.From < timeRange.To {
		return source.segments[index], nil
	}
	return nil, nil
}

// handleReadError forgets segment if err shows that it is damaged, so that it is fetched or built again. Until a read
// error has lasted, the segment only stops counting as synced. It returns the error for the reader, which has begun at
// startTime.
func (s *Store) handleReadError(segment *Segment, err error, startTime time.Time) error {
	isMediaError := host.IsMediaError(err)
	if isMediaError && s.readErrors.RecordError(s.config.Disk, s.config.Directory, startTime) == host.LastingError {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if segment.Range.To <= s.releasedBefore {
		return ErrReleased
	}
	source := s.getCopy(segment.Partition)
	switch index := slices.Index(source.segments, segment); {
	case index >= 0 && errors.Is(err, errDamaged):
		s.config.Logger.Warn("discarding a checkpoint segment", "error", err)
		s.errorCount.Inc()
		source.segments = slices.Delete(source.segments, index, index+1)
		source.covered.removeRange(segment.Range)
		source.synced.removeRange(segment.Range)
		s.fetchWakeup.NotifyOne()
	case index >= 0 && isMediaError:
		source.synced.removeRange(segment.Range)
		segment.isUnreadable.Store(true)
	}
	return err
}

// SetWaiting replaces the set of partitions that the node cannot assemble until it has fetched segments.
func (s *Store) SetWaiting(partitions map[model.Partition]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !maps.Equal(s.waiting, partitions) {
		s.waiting = partitions
		s.lost = slices.DeleteFunc(s.lost, func(partition model.Partition) bool { return !partitions[partition] })
		s.fetchWakeup.NotifyOne()
	}
}

// GetStatus does not wait for the disk.
func (s *Store) GetStatus() Status {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	status := Status{StoredBytes: int64(s.storedSize), UnwrittenBytes: int64(s.unwrittenSize)}
	for _, partition := range slices.Sorted(maps.Keys(s.copies)) {
		if synced := s.copies[partition].synced; len(synced) > 0 {
			newest := synced[len(synced)-1]
			status.Ranges = append(status.Ranges,
				state.CheckpointRange{Partition: partition, From: newest.From, To: newest.To})
		}
	}
	return status
}

// IsLost reports whether partition, which is waiting, must start without its checkpoint.
func (s *Store) IsLost(partition model.Partition) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Contains(s.lost, partition)
}

func (s *Store) addLostPartitions(partitions []model.Partition) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, partition := range partitions {
		if s.waiting[partition] {
			s.lost = append(s.lost, partition)
		}
	}
	s.config.Fetched.NotifyOne()
}
