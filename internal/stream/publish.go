package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// maxUnpublishedEpochs bounds the indexes that wait for the local disk or for a follower.
const maxUnpublishedEpochs = 16

// indexReadDelay, plus one frontier step, covers the time from the end of an epoch until the assemblers
// have read its index.
const indexReadDelay = 3 * time.Second

var errFollowerBehind = errors.New("follower does not keep up with the epoch indexes")

// committedLog is the committed content of one stream for one epoch.
type committedLog struct {
	epoch   model.Epoch
	size    int64
	rules   model.EpochRules
	builder epochlog.IndexBuilder
	defined epochlog.DefinedEntries
	// hasMixedRules is true if this node learned of a rule change during the epoch. The holders then
	// derive the index from the log.
	hasMixedRules bool
	// isCancelling is true while a cancellation may still extend the log.
	isCancelling atomic.Bool
}

// closedEpoch announces that no stream gets another block for an epoch at or before through.
type closedEpoch struct {
	through model.Epoch
	logs    map[*outputStream]*committedLog
}

func (l *committedLog) addGroup(winner *attempt, group *commitGroup) {
	l.size = winner.getEnd()
	l.hasMixedRules = l.hasMixedRules || group.rules.GetVersion() != l.rules.GetVersion()
	l.builder.AddBlock(winner.offset, &group.Summary, winner.definitions)
}

// publication is one stream's part of a closedEpoch. log is nil if the stream got no block.
type publication struct {
	through model.Epoch
	log     *committedLog
}

// publisher writes the index of each closed epoch and makes the epoch readable on both holders.
type publisher struct {
	*Service
	// cachedIndexes is ordered by age. cachedSize is their total size.
	cachedIndexes []cachedIndex
	cachedSize    int64
}

func (s *publisher) run(ctx context.Context, closedEpochs <-chan closedEpoch) {
	backlogs := map[*outputStream][]publication{}
	for {
		select {
		case closed := <-closedEpochs:
			// No assembler reads an epoch until the next one has ended, so a burst of requests can go first.
			dueAt := s.config.Catalog.GetState().Settings.GetEpochStart(closed.through + 2)
			s.config.Gate.WaitForScanBacklog(dueAt.Sub(s.config.Catalog.GetTime()))
			s.publishEpoch(closed, backlogs)
			s.evictIndexes()
		case <-ctx.Done():
			return
		}
	}
}

// publishEpoch leaves in backlogs what waits for a cancellation, so that one stream delays no other.
func (s *publisher) publishEpoch(closed closedEpoch, backlogs map[*outputStream][]publication) {
	for stream, log := range closed.logs {
		backlogs[stream] = append(backlogs[stream], publication{through: closed.through, log: log})
	}
	for _, stream := range s.outputs.listStreams() {
		if closed.logs[stream] == nil {
			backlogs[stream] = append(backlogs[stream], publication{through: closed.through})
		}
	}
	for stream, backlog := range backlogs {
		for len(backlog) > 0 && (backlog[0].log == nil || !backlog[0].log.isCancelling.Load()) {
			s.publishStream(stream, backlog[0])
			backlog = backlog[1:]
		}
		if backlogs[stream] = backlog; len(backlog) == 0 {
			delete(backlogs, stream)
		}
	}
}

func (s *publisher) publishStream(stream *outputStream, next publication) {
	request := &publishRequest{Stream: stream.id, RunID: stream.follower.Process.RunID, Through: next.through}
	if log := next.log; log != nil && log.size > 0 && !log.hasMixedRules {
		request.IndexEpoch, request.Parts = log.epoch, [][]byte{s.buildIndex(stream.id, log)}
	}
	if stream.publishThrough(next.through) != nil {
		return
	}
	select {
	case stream.publications <- request:
	default:
		stream.stop(errFollowerBehind)
	}
}

// buildIndex writes the index of log to the local disk and returns it. It has no runs: the
// assemblers read them from this node's memory, and a later reader makes a holder derive them from the log.
func (s *publisher) buildIndex(id model.StreamID, log *committedLog) []byte {
	current := s.config.Catalog.GetState()
	derivation := epochlog.Derivation{
		Key:            epochlog.Key{Stream: id, Epoch: log.epoch},
		LogSize:        log.size,
		RulesVersion:   log.rules.GetVersion(),
		PartitionCount: current.Settings.PartitionCount,
	}
	// This node's own partitions are taken over when it fails, and then its memory is of no use.
	for _, assignment := range current.Partitions {
		log.builder.IsKept = append(log.builder.IsKept, assignment != state.Assignment{Owner: s.config.Process.Node})
	}
	index := s.store.BuildIndex(&log.builder, derivation, summary.GetLayout(log.rules), s.config.Gate.YieldToCommits)
	stored, err := s.store.CacheIndex(index)
	if err != nil {
		// Readers use the follower's copy, or one that is derived from the log.
		s.config.Logger.Warn("cannot write an epoch index", "stream", id, "epoch", log.epoch, "error", err)
	} else {
		cached := cachedIndex{derivation.Key, time.Now().Add(getIndexCacheTime(current)), int64(index.GetMemorySize()), false}
		s.cachedIndexes, s.cachedSize = append(s.cachedIndexes, cached), s.cachedSize+cached.size
	}
	return stored
}

type cachedIndex struct {
	epochlog.Key
	expiresAt time.Time
	size      int64
	isTrimmed bool
}

// evictIndexes keeps the runs after the checkpoint while memory allows. A takeover reads them from every stream, and
// deriving them costs several times the rest of it.
func (s *publisher) evictIndexes() {
	current := s.config.Catalog.GetState()
	s.evictPartialIndexes(current)
	neededFrom := current.Settings.GetEpoch(current.CheckpointTime)
	if slices.ContainsFunc(current.Partitions, func(p state.Assignment) bool { return current.IsLive(p.Successor) }) {
		neededFrom = current.Settings.GetEpoch(current.CheckpointTime.Add(-state.MaxSuccessorLag))
	}
	for len(s.cachedIndexes) > 0 && time.Now().After(s.cachedIndexes[0].expiresAt) {
		isWithinBudget := s.cachedSize+s.partialSize.Load() <= s.cacheBudget.Load()
		if current.CheckpointTime != 0 && s.cachedIndexes[0].Epoch >= neededFrom && isWithinBudget {
			break
		}
		// After an error the runs are derived when they are read.
		if isWritten, _ := s.store.EvictIndex(s.cachedIndexes[0].Key); isWritten {
			s.metrics.unreadIndexes.Inc()
		}
		s.cachedIndexes, s.cachedSize = s.cachedIndexes[1:], s.cachedSize-s.cachedIndexes[0].size
	}
	for position := range s.cachedIndexes {
		if cached := &s.cachedIndexes[position]; !cached.isTrimmed {
			freedSize := int64(s.store.TrimIndex(cached.Key))
			cached.isTrimmed = freedSize > 0 || time.Now().After(cached.expiresAt)
			cached.size, s.cachedSize = cached.size-freedSize, s.cachedSize-freedSize
		}
	}
}

// SetCacheBudget sets the memory, in bytes, for the runs that only a takeover would read. It starts at zero.
func (s *Service) SetCacheBudget(size int64) { s.cacheBudget.Store(size) }

func getIndexCacheTime(state *state.State) time.Duration {
	return time.Duration(state.GetFrontierStep())*state.Settings.EpochLength + indexReadDelay
}

// sendPublications forwards the stream's publications to its follower, in order, until the stream stops.
func (s *Service) sendPublications(stream *outputStream) {
	for {
		select {
		case request := <-stream.publications:
			s.callFollower(stream, func(ctx context.Context) error {
				_, err := publishMethod.Call(ctx, s.config.Transport, stream.follower.GetPeer(), request)
				return err
			})
		case <-stream.lifetime.Done():
			return
		}
	}
}

// callFollower stops the stream if call fails, which includes a follower that fails a probe meanwhile.
func (s *Service) callFollower(stream *outputStream, call func(context.Context) error) {
	follower := stream.follower.Process.Node
	err := s.callHolder(stream.lifetime, s.config.Catalog.GetState(), follower, maxPublicationLag,
		func(ctx context.Context, _ transport.Peer) error { return call(ctx) })
	if err != nil {
		stream.stop(fmt.Errorf("follower %s has failed: %w", follower, err))
	}
}
