package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

const repairInterval = time.Second

var errCopyDamaged = errors.New("this node's copy is damaged")

// damageSet holds the epochs whose files may be missing or damaged.
type damageSet struct {
	mutex sync.Mutex
	// keys is true for the epochs of which a read has failed. taken is the result of the last takeKeys, until finishKeys.
	keys, taken map[epochlog.Key]bool
}

// addKey reports whether key is the first whose read has failed.
func (d *damageSet) addKey(key epochlog.Key, hasFailed bool) (isFirst bool) {
	isFirst = hasFailed && d.countFailedKeys() == 0
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.keys == nil {
		d.keys = map[epochlog.Key]bool{}
	}
	d.keys[key] = d.keys[key] || hasFailed
	return isFirst
}

func (d *damageSet) takeKeys() map[epochlog.Key]bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keys, d.taken = nil, d.keys
	return d.taken
}

func (d *damageSet) finishKeys() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.taken = nil
}

func (d *damageSet) countFailedKeys() (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, hasFailed := range d.keys {
		if hasFailed && !d.taken[key] {
			count++
		}
	}
	for _, hasFailed := range d.taken {
		if hasFailed {
			count++
		}
	}
	return count
}

// isDamage reports whether another copy should replace the file whose read has failed with err.
func isDamage(err error) bool {
	return errors.Is(err, epochlog.ErrMissing) || errors.Is(err, epochlog.ErrUnreadable)
}

// reportReadError schedules a repair if err shows damage. Only sealed streams are repaired, so it
// stops an open one.
func (s *Service) reportReadError(key epochlog.Key, err error) {
	if err == nil || key.Epoch < s.config.Catalog.GetState().GetIndexWatermark() {
		return
	}
	level := slog.LevelDebug
	if isDamage(err) {
		isUnreadable := errors.Is(err, epochlog.ErrUnreadable)
		if s.damage.addKey(key, isUnreadable || !s.mayLackFiles(key.Stream)) && isUnreadable {
			level = slog.LevelWarn
		}
		s.replicas.stopReplica(key.Stream, fmt.Errorf("%w: %w", errCopyDamaged, err))
	}
	s.config.Logger.Log(context.Background(), level, "cannot read a stream file",
		"stream", key.Stream, "epoch", key.Epoch, "error", err)
}

// mayLackFiles reports whether the stream is sealed, and this node has not confirmed a complete copy of it.
func (s *Service) mayLackFiles(id model.StreamID) bool {
	stream := s.config.Catalog.GetState().Streams[id]
	if stream == nil || !stream.IsSealed {
		return false
	}
	index := stream.FindCopy(s.config.Process.Node)
	return index < 0 || !stream.Copies[index].IsConfirmed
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
		s.probeSlowDisk()
		state := s.config.Catalog.GetState()
		for key, hasFailed := range s.damage.takeKeys() {
			if !isSealed(state, key.Stream) || !s.repairExtent(ctx, key, true) {
				s.damage.addKey(key, hasFailed)
			}
		}
		s.damage.finishKeys()
		unconfirmed := s.listUnconfirmedStreams(state)
		maps.DeleteFunc(isComplete, func(key epochlog.Key, _ bool) bool { return unconfirmed[key.Stream] == nil })
		s.completeCopies(ctx, unconfirmed, isComplete)
	}
}

// probeSlowDisk updates the latencies of a suspect disk. A node that is marked down has no other operations that could
// show its recovery, so it repeats a fast probe until the averages have forgotten the slow ones.
func (s *Service) probeSlowDisk() {
	isDown := !s.config.Catalog.GetState().IsLive(s.config.Process.Node)
	for s.store.GetHealth().GetMaxLatency() > state.SuspectDiskLatency {
		previous, startTime := s.store.GetHealth().GetMaxLatency(), time.Now()
		s.store.ProbeDisk()
		if !isDown || time.Since(startTime) > state.SuspectDiskLatency || s.store.GetHealth().GetMaxLatency() >= previous {
			return
		}
	}
}

func (s *Service) listUnconfirmedStreams(current *state.State) map[model.StreamID]*state.Stream {
	unconfirmed := map[model.StreamID]*state.Stream{}
	for id, stream := range current.Streams {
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
	ctx context.Context, unconfirmed map[model.StreamID]*state.Stream, isComplete map[epochlog.Key]bool,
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
func (s *Service) truncateIfLost(ctx context.Context, stream *state.Stream, epoch model.Epoch, err error) {
	lost, isLost := errors.AsType[lostDataError](err)
	if !isLost || s.config.Catalog.GetState().Streams[stream.ID] != stream {
		return
	}
	s.config.Logger.Error("stream data is lost", "stream", stream.ID, "epoch", epoch, "error", err)
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	// The next pass restores the remaining part, or retries this.
	_ = s.config.Catalog.TruncateExtent(ctx, stream.ID, state.Extent{Epoch: epoch, Size: lost.offset})
}

func (s *Service) restoreFiles(
	ctx context.Context, state *state.State, stream *state.Stream, extent state.Extent, isSuspect bool,
) error {
	derivation := getDerivation(state, stream.ID, extent)
	needsLog := extent.Epoch >= state.GetLogWatermark("")
	checkIndex := func(index epochlog.Index) error {
		if err := index.CheckStoredRuns(); err != nil && !needsLog {
			return err
		}
		if !isSuspect {
			return nil
		}
		return verifyIndex(index)
	}
	// An index is written after its log, so an intact index shows that the log was complete.
	hasIndex := s.store.UseIndex(derivation, checkIndex) == nil
	logFile := epochlog.File{Key: derivation.Key, Kind: epochlog.LogFile}
	if needsLog && (isSuspect || !hasIndex || s.store.GetFileSize(logFile) < extent.Size) {
		if size, _ := s.store.MeasureLog(derivation.Key); size < extent.Size {
			if err := s.replaceLog(ctx, stream, derivation, isSuspect); err != nil {
				return err
			}
		}
	}
	if hasIndex {
		return nil
	}
	if !needsLog && !isSuspect {
		if err := s.checkCopySpace(0, false); err != nil {
			return err
		}
	}
	err := s.copyIndex(ctx, stream, derivation, needsLog)
	if _, isLost := errors.AsType[lostDataError](err); isLost && !needsLog {
		// No copy has the runs or a whole log, but together the logs may have every block.
		if err = s.copyLog(ctx, stream, derivation, true); err != nil {
			return s.confirmLoss(ctx, stream, derivation, err)
		}
	} else if err == nil || !needsLog {
		return err
	}
	return s.useIndex(stream.ID, extent, checkIndex)
}

// checkCopySpace fails unless size more bytes fit. Copying is too fast for a periodic measurement.
func (s *Service) checkCopySpace(size int64, isUrgent bool) error {
	if s.config.CheckCopySpace == nil {
		return nil
	}
	return s.config.CheckCopySpace(s.store.GetStoredBytes()+size, isUrgent)
}

// replaceLog copies a log. If isSuspect, the copy counts only if the disk returns it.
func (s *Service) replaceLog(
	ctx context.Context, stream *state.Stream, derivation epochlog.Derivation, isSuspect bool,
) error {
	oldSize := s.store.GetFileSize(epochlog.File{Key: derivation.Key, Kind: epochlog.LogFile})
	err := s.checkCopySpace(derivation.LogSize-oldSize, isSuspect)
	if err == nil {
		err = s.copyLog(ctx, stream, derivation, false)
	}
	if err == nil && isSuspect {
		err = s.store.VerifyLog(derivation.Key, derivation.LogSize)
	}
	return err
}

// confirmLoss asks for the runs again after the copy of a released log has failed with logError, because another holder
// may have replaced its log with them meanwhile.
func (s *Service) confirmLoss(
	ctx context.Context, stream *state.Stream, derivation epochlog.Derivation, logError error,
) error {
	err := s.copyIndex(ctx, stream, derivation, false)
	_, isLost := errors.AsType[lostDataError](err)
	if isLost {
		return logError
	}
	return err
}
