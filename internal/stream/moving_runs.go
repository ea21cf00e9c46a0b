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

// partialIndexLifetime covers the time by which the new owners of one node's partitions lag behind each other.
const partialIndexLifetime = 15 * time.Second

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
	derived, err, _ := s.derivations.Do(fmt.Sprint(derivation, derivation.LogSize, derivation.RulesVersion),
		func() (any, error) { return s.getPartialIndex(state, derivation) })
	// The index lacks the partitions that have started to move since it was derived.
	if err != nil || use(derived.(epochlog.Index)) != nil {
		return s.useIndex(id, extent, use)
	}
	return nil
}

// getPartialIndex returns an index with the runs of the moving partitions, and keeps it for their other owners.
func (s *Service) getPartialIndex(state *state.State, derivation epochlog.Derivation) (epochlog.Index, error) {
	if cached, isCached := s.partialIndexes.Load(derivation); isCached {
		return cached.(epochlog.Index), nil
	}
	s.metrics.derivedIndexes.Inc()
	index, err := s.store.DeriveRuns(derivation, state.GetEpochRules(derivation.Epoch), &s.scanner, state.IsMoving)
	if err == nil {
		size := int64(index.GetMemorySize())
		s.partialIndexes.Store(derivation, index)
		s.partialSize.Add(size)
		time.AfterFunc(partialIndexLifetime, func() {
			s.partialIndexes.Delete(derivation)
			s.partialSize.Add(-size)
		})
	}
	return index, err
}
