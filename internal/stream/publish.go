package stream

import (
	"context"
	"errors"
	"time"

	"flowdedup/internal/epochlog"
	"flowdedup/internal/model"
	"flowdedup/internal/summary"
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
	// hasMixedRules is true if this node learned of a rule change during the epoch. The holders then
	// derive the index from the log.
	hasMixedRules bool
}

// closedEpoch announces that no stream gets another block for an epoch at or before through.
type closedEpoch struct {
	through model.Epoch
	logs    map[*outputStream]*committedLog
}

func (l *committedLog) addGroup(offset int64, group *commitGroup) {
	l.size = offset + group.block.GetPaddedSize()
	l.hasMixedRules = l.hasMixedRules || group.rules.GetVersion() != l.rules.GetVersion()
	l.builder.AddBlock(offset, &group.summary)
}

// runPublisher writes the index of each closed epoch and makes the epoch readable on both holders.
func (s *Service) runPublisher(ctx context.Context, closedEpochs <-chan closedEpoch) {
	for {
		select {
		case closed := <-closedEpochs:
			s.publishEpoch(closed)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) publishEpoch(closed closedEpoch) {
	indexes := map[*outputStream][]byte{}
	for stream, log := range closed.logs {
		if !log.hasMixedRules {
			indexes[stream] = s.buildIndex(stream.id, log)
		}
	}
	for _, stream := range s.outputs.listStreams() {
		if stream.publishThrough(closed.through) != nil {
			continue
		}
		request := &publishRequest{
			Stream: stream.id, Incarnation: stream.follower.Process.Incarnation, Through: closed.through,
		}
		if index := indexes[stream]; index != nil {
			request.IndexEpoch, request.Parts = closed.logs[stream].epoch, [][]byte{index}
		}
		select {
		case stream.publications <- request:
		default:
			stream.stop(errFollowerBehind)
		}
	}
}

// buildIndex writes the index of log to the local disk and returns it.
func (s *Service) buildIndex(id model.StreamID, log *committedLog) []byte {
	state := s.config.Catalog.GetState()
	derivation := epochlog.Derivation{
		Key:            epochlog.Key{Stream: id, Epoch: log.epoch},
		LogSize:        log.size,
		RulesVersion:   log.rules.GetVersion(),
		PartitionCount: state.Settings.PartitionCount,
	}
	index := log.builder.Encode(derivation, summary.GetLayout(log.rules))
	if err := s.store.WriteIndex(derivation.Key, index); err != nil {
		// Readers use the follower's copy, or one that is derived from the log.
		s.config.Logger.Warn("cannot write an epoch index", "stream", id, "epoch", log.epoch, "error", err)
	} else {
		cacheTime := time.Duration(state.GetFrontierStep())*state.Settings.EpochLength + indexReadDelay
		s.store.CacheIndex(derivation, index, cacheTime)
	}
	return index
}

// sendPublications forwards the stream's publications to its follower, in order, until ctx ends.
func (s *Service) sendPublications(ctx context.Context, stream *outputStream) {
	for {
		select {
		case request := <-stream.publications:
			timeout := silenceTimeout
			if len(request.Parts) > 0 {
				timeout = maxPublicationLag
			}
			_, err := publishMethod.CallWithTimeout(ctx, timeout, s.config.Transport, stream.follower.Address, request)
			if err != nil {
				stream.stop(err)
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
