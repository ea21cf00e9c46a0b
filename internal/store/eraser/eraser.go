// Package eraser removes the spans that the cluster's erasures select from this node's shards.
//
// Until then, the reads of a shard hide those spans (package erasure). An erasure is due once it has all its windows,
// no log has them, and no task can refer to a pack that may have them. The shard's leader then replaces those packs
// (replace.go), and records the erasure's number. Each replica that has applied that number purges its own files.
//
// A node remembers its purges only in memory. So it checks its files again after a restart, with whichever disk, and
// after it has received a snapshot.
package eraser

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const pollInterval = time.Second

// Service works on one shard at a time, so that it takes at most one core.
type Service struct {
	view   state.View
	client *registry.Client
	logger *slog.Logger
	shards []*shard
}

type shard struct {
	*registry.Shard
	purged atomic.Pointer[purge]
	// failure is the error of the last attempt, or nil.
	failure atomic.Pointer[string]
}

// purge is a finished call of registry.Shard.PurgePacks.
type purge struct {
	version       consensus.RowVersion
	erasureNumber uint64
}

// New returns a Service for the shards of service.
func New(service *registry.Service, client *registry.Client, view state.View, logger *slog.Logger) *Service {
	s := &Service{view: view, client: client, logger: logger}
	for _, replica := range service.ListShards() {
		s.shards = append(s.shards, &shard{Shard: replica})
	}
	return s
}

// Run returns nil after ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for host.Sleep(ctx, pollInterval) == nil {
		if len(s.view.GetState().Erasures.ListErasures()) == 0 {
			continue
		}
		for id, shard := range s.shards {
			var failure *string
			if err := s.advanceShard(ctx, id, shard); err != nil && ctx.Err() == nil {
				failure = new(err.Error())
				s.logger.Warn("an erasure will be repeated", "shard", id, "error", err)
			}
			shard.failure.Store(failure)
		}
	}
	return nil
}

func (s *Service) advanceShard(ctx context.Context, id int, shard *shard) error {
	startTime := time.Now()
	progress, freezableTo := shard.GetErasureState()
	due := slices.DeleteFunc(slices.Clone(s.view.GetState().Erasures.ListErasures()), func(e *model.Erasure) bool {
		return e.Number <= progress.Number || e.WrittenBefore == 0 || e.WrittenBefore > freezableTo
	})
	if index := slices.IndexFunc(due, (*model.Erasure).IsSearching); index >= 0 {
		due = due[:index]
	}
	if len(due) > 0 {
		packCount, err := replacePacks(ctx, shard.Shard, s.client, &progress, due)
		if err != nil {
			return fmt.Errorf("replace packs: %w", err)
		}
		s.logger.Info("replaced the packs with erased spans",
			"shard", id, "erasure", progress.Number, "pack_count", packCount, "duration", time.Since(startTime))
	}
	version := shard.GetRowVersion()
	if progress.Number <= shard.getPurgedNumber(version) || !version.HasState() {
		return nil
	}
	startTime = time.Now()
	number, err := shard.PurgePacks(ctx, version)
	if err != nil {
		return fmt.Errorf("purge files: %w", err)
	}
	shard.purged.Store(&purge{version, number})
	s.logger.Info("purged the files of erased spans", "shard", id, "erasure", number, "duration", time.Since(startTime))
	return nil
}

func (s *shard) getPurgedNumber(version consensus.RowVersion) uint64 {
	if last := s.purged.Load(); last != nil && last.version == version {
		return last.erasureNumber
	}
	return 0
}

// ShardProgress describes the files that a node has of one shard.
type ShardProgress struct {
	// PurgedNumber is that of the latest erasure whose spans they lack.
	PurgedNumber uint64
	// Failure is empty unless the last attempt has failed.
	Failure string `cbor:",omitempty"`
}

// ListProgress returns an element for each shard.
func (s *Service) ListProgress() ([]ShardProgress, error) {
	progress := make([]ShardProgress, len(s.shards))
	for id, shard := range s.shards {
		hasPacks, err := shard.HasPacks()
		if err != nil {
			return nil, err
		}
		progress[id].PurgedNumber = math.MaxUint64
		if hasPacks {
			progress[id].PurgedNumber = shard.getPurgedNumber(shard.GetRowVersion())
		}
		if failure := shard.failure.Load(); failure != nil {
			progress[id].Failure = *failure
		}
	}
	return progress, nil
}
