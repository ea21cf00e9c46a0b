package stream

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// partialIndex has the runs of the partitions that were moving when it was derived.
type partialIndex struct {
	epochlog.Index
	// Every replay has read the epoch once State.Reported exceeds neededThrough, and any successor by expiresAt.
	neededThrough model.Time
	expiresAt     time.Time
}

// minPartialIndexLifetime covers the time by which the successors of one node's partitions lag behind each other.
const minPartialIndexLifetime = 15 * time.Second

// useRuns is useIndex for a reader of the runs of partitions. A takeover needs only a small part of the failed node's
// stream, so if the runs must be derived and all of partitions are moving, it derives only those of the moving ones.
func (s *Service) useRuns(
	id model.StreamID, extent state.Extent, partitions []model.Partition, use func(epochlog.Index) error,
) error {
	state := s.config.Catalog.GetState()
	isStaying := func(partition model.Partition) bool { return !state.IsMoving(partition) }
	if slices.ContainsFunc(partitions, isStaying) || s.partialSize.Load() >= s.cacheBudget.Load() {
		return s.useIndex(id, extent, use)
	}
	derivation := getDerivation(state, id, extent)
	if err := s.store.UseIndex(derivation, use); !errors.Is(err, epochlog.ErrMissing) {
		return err
	}
	s.deriveAhead(state, id, extent.Epoch)
	// The index lacks the partitions that have started to move since it was derived.
	if derived, err := s.getPartialIndex(state, derivation); err != nil || use(derived) != nil {
		return s.useIndex(id, extent, use)
	}
	return nil
}

// deriveAhead starts on the epochs after epoch, on half of the cores. A replay reads them next, and deriving an epoch
// takes about as much CPU time as its requests took on all cores of the writer.
func (s *Service) deriveAhead(current *state.State, id model.StreamID, epoch model.Epoch) {
	stream := current.Streams[id]
	if stream == nil {
		return
	}
	for _, extent := range selectExtents(stream.Extents, epoch+1, epoch+model.Epoch(s.config.Gate.GetCoreCount()/2)) {
		// The read of that epoch repeats a failed derivation.
		go func() { _, _ = s.getPartialIndex(current, getDerivation(current, id, extent)) }()
	}
}

// getPartialIndex returns an index with the runs of the moving partitions, and keeps it for their other owners.
func (s *Service) getPartialIndex(current *state.State, derivation epochlog.Derivation) (epochlog.Index, error) {
	key := fmt.Sprint(derivation, derivation.LogSize, derivation.RulesVersion)
	derived, err, _ := s.derivations.Do(key, func() (any, error) {
		if cached, isCached := s.partialIndexes.Load(derivation); isCached {
			return cached.(partialIndex).Index, nil
		}
		s.metrics.derivedIndexes.Inc()
		index, err := s.store.DeriveRuns(derivation, current.GetEpochRules(derivation.Epoch), &s.scanner, current.IsMoving)
		if err == nil {
			neededThrough := max(current.Reported, current.Settings.GetEpochStart(derivation.Epoch))
			s.partialSize.Add(int64(index.GetMemorySize()))
			s.partialIndexes.Store(derivation, partialIndex{index, neededThrough, time.Now().Add(minPartialIndexLifetime)})
		}
		return index, err
	})
	return derived.(epochlog.Index), err
}

// evictPartialIndexes must not be called concurrently.
func (s *Service) evictPartialIndexes(current *state.State) {
	for derivation, value := range s.partialIndexes.Range {
		if cached := value.(partialIndex); current.Reported > cached.neededThrough && time.Now().After(cached.expiresAt) {
			s.partialIndexes.Delete(derivation)
			s.partialSize.Add(-int64(cached.GetMemorySize()))
		}
	}
}
