package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

const repairInterval = time.Second

var errCopyDamaged = errors.New("this node's copy is damaged")

// damageSet holds the epochs whose files may be missing or damaged.
type damageSet struct {
	mutex sync.Mutex
	keys  map[epochlog.Key]bool
}

func (d *damageSet) addKey(key epochlog.Key) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.keys == nil {
		d.keys = map[epochlog.Key]bool{}
	}
	d.keys[key] = true
}

func (d *damageSet) takeKeys() map[epochlog.Key]bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	keys := d.keys
	d.keys = nil
	return keys
}

// reportReadError schedules a repair if err shows damage. Only sealed streams are repaired, so it
// stops an open one.
func (s *Service) reportReadError(key epochlog.Key, err error) {
	if err == nil || key.Epoch < s.config.Catalog.GetState().GetIndexWatermark() {
		return
	}
	s.config.Logger.Debug("cannot read a stream file", "stream", key.Stream, "epoch", key.Epoch, "error", err)
	if errors.Is(err, epochlog.ErrMissing) {
		s.damage.addKey(key)
		s.replicas.stopReplica(key.Stream, fmt.Errorf("%w: %w", errCopyDamaged, err))
	}
}

// runRepair completes this node's copies of sealed streams: after a seal, after a restart, when the
// node becomes a re-replication target, and when a read finds damage.
func (s *Service) runRepair(ctx context.Context) {
	// isComplete holds the checked extents of copies that are not confirmed yet.
	isComplete := map[epochlog.Key]bool{}
	for host.Sleep(ctx, repairInterval) == nil {
		if s.store.GetHealth().WriteError != nil {
			s.store.ProbeDisk()
			continue
		}
		if s.store.GetHealth().WriteLatency > metadata.SlowDiskLatency {
			s.store.ProbeDisk() // A node that is marked down has no other writes that could show its recovery.
		}
		state := s.config.Catalog.GetState()
		for key := range s.damage.takeKeys() {
			if !isSealed(state, key.Stream) || !s.repairExtent(ctx, key, true) {
				s.damage.addKey(key)
			}
		}
		unconfirmed := s.listUnconfirmedStreams(state)
		maps.DeleteFunc(isComplete, func(key epochlog.Key, _ bool) bool { return unconfirmed[key.Stream] == nil })
		s.completeCopies(ctx, unconfirmed, isComplete)
	}
}

func (s *Service) listUnconfirmedStreams(state *metadata.State) map[model.StreamID]*metadata.Stream {
	unconfirmed := map[model.StreamID]*metadata.Stream{}
	for id, stream := range state.Streams {
		if !stream.IsSealed {
			continue
		}
		index := stream.FindCopy(s.config.Process.Node)
		if index >= 0 && !stream.Copies[index].IsConfirmed && !stream.Copies[index].IsTailOnly {
			unconfirmed[id] = stream
		}
	}
	return unconfirmed
}

// completeCopies repairs extents for one repairInterval, which leaves half of the time to live
// traffic. It starts with the newest, which are undecided, and confirms the complete copies.
func (s *Service) completeCopies(
	ctx context.Context, unconfirmed map[model.StreamID]*metadata.Stream, isComplete map[epochlog.Key]bool,
) {
	var pending []epochlog.Key
	watermark := s.config.Catalog.GetState().GetIndexWatermark()
	for id, stream := range unconfirmed {
		for _, extent := range selectExtents(stream.Extents, watermark, math.MaxInt64) {
			if key := (epochlog.Key{Stream: id, Epoch: extent.Epoch}); !isComplete[key] {
				pending = append(pending, key)
			}
		}
	}
	slices.SortFunc(pending, func(a, b epochlog.Key) int { return cmp.Compare(b.Epoch, a.Epoch) })
	isIncomplete := map[model.StreamID]bool{}
	var workTime time.Duration
	for _, key := range pending {
		startTime := time.Now()
		if workTime < repairInterval && !isIncomplete[key.Stream] && s.repairExtent(ctx, key, false) {
			isComplete[key] = true
			workTime += time.Since(startTime)
		} else {
			isIncomplete[key.Stream] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	for id := range unconfirmed {
		if !isIncomplete[id] {
			_ = s.config.Catalog.ConfirmCopy(ctx, id) // The next pass retries.
		}
	}
}

// repairExtent reports whether this node has, or no longer needs, the files of a sealed extent.
// Files that look complete are read in full only if isSuspect.
func (s *Service) repairExtent(ctx context.Context, key epochlog.Key, isSuspect bool) bool {
	state := s.config.Catalog.GetState()
	stream := state.Streams[key.Stream]
	if !hasRecords(stream, key.Epoch, key.Epoch) || !s.isHolder(state, key.Stream) ||
		key.Epoch < state.GetIndexWatermark() {
		return true
	}
	err := s.restoreFiles(ctx, state, stream, selectExtents(stream.Extents, key.Epoch, key.Epoch)[0], isSuspect)
	if err != nil {
		s.truncateIfLost(ctx, stream, key.Epoch, err)
		s.config.Logger.Debug("cannot repair an epoch", "stream", key.Stream, "epoch", key.Epoch, "error", err)
	}
	return err == nil
}

// truncateIfLost shrinks the extent of epoch if err is a lostDataError and stream is still current.
func (s *Service) truncateIfLost(ctx context.Context, stream *metadata.Stream, epoch model.Epoch, err error) {
	lost, isLost := errors.AsType[lostDataError](err)
	if !isLost || s.config.Catalog.GetState().Streams[stream.ID] != stream {
		return
	}
	s.config.Logger.Error("stream data is lost", "stream", stream.ID, "epoch", epoch, "error", err)
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	// The next pass restores the remaining part, or retries this.
	_ = s.config.Catalog.TruncateExtent(ctx, stream.ID, metadata.Extent{Epoch: epoch, Size: lost.offset})
}

func (s *Service) restoreFiles(
	ctx context.Context, state *metadata.State, stream *metadata.Stream, extent metadata.Extent, isSuspect bool,
) error {
	derivation := getDerivation(state, stream.ID, extent)
	needsLog := extent.Epoch >= state.GetBodyWatermark()
	checkIndex := func(index epochlog.Index) error {
		if err := index.CheckStoredRuns(); err != nil && !needsLog {
			return err
		}
		if !isSuspect {
			return nil
		}
		encoded, err := index.ReadAll()
		bufferpool.Put(encoded)
		return err
	}
	// An index is written after its log, so an intact index shows that the log was complete.
	hasIndex := s.store.UseIndex(derivation, checkIndex) == nil
	logFile := epochlog.File{Key: derivation.Key, Kind: epochlog.LogFile}
	if needsLog && (isSuspect || !hasIndex || s.store.GetFileSize(logFile) < extent.Size) {
		if size, _ := s.store.MeasureLog(derivation.Key); size < extent.Size {
			if err := s.checkSpace(); err != nil {
				return err
			}
			if err := s.copyLog(ctx, stream, derivation); err != nil {
				return err
			}
		}
	}
	if hasIndex {
		return nil
	}
	err := s.copyIndex(ctx, stream, derivation, needsLog)
	if err != nil && needsLog {
		return s.useIndex(stream.ID, extent, checkIndex)
	}
	return err
}
