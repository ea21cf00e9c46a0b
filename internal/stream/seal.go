package stream

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// Either holder seals a stream whose last published epoch ended more than maxPublicationLag ago.
	maxPublicationLag = 10 * time.Second

	sealCheckInterval = 500 * time.Millisecond
	catalogTimeout    = 3 * time.Second
	// shutdownSealTimeout is short because the other holder seals whatever this one could not.
	shutdownSealTimeout = time.Second
)

// sealer stops the replicas that make no progress, and seals the streams of stopped ones.
type sealer struct {
	*Service
	writerProbes streamTasks
}

func (s *sealer) run(ctx context.Context) {
	s.repeatOnChange(ctx, sealCheckInterval, func(state *state.State) bool {
		for _, sealed := range s.replicas.removeSealed(state) {
			s.tasks.Go(sealed.appender.Close)
		}
		s.sealStoppedStreams(ctx, state)
		return true
	})
}

func (s *sealer) sealAtShutdown(ctx context.Context) {
	for _, stopped := range s.replicas.close() {
		s.tasks.Go(stopped.appender.Close)
	}
	ctx, cancel := context.WithTimeout(ctx, shutdownSealTimeout)
	defer cancel()
	s.sealStoppedStreams(ctx, s.config.Catalog.GetState())
}

// sealStoppedStreams seals the open streams of this process that have stopped or make no progress.
func (s *sealer) sealStoppedStreams(ctx context.Context, current *state.State) {
	var seals sync.WaitGroup
	defer seals.Wait()
	for _, stream := range current.Streams {
		if stream.IsSealed || stream.Writer != s.config.Process && stream.Follower != s.config.Process {
			continue
		}
		held, err := s.replicas.getReplica(stream.ID)
		if err != nil {
			continue
		}
		cause := s.checkProgress(current, stream, held)
		if cause == nil {
			s.probeSilentWriter(current, stream, held)
			continue
		}
		extents := held.stop(cause)
		seal := state.Seal{Stream: stream.ID, Extents: extents}
		if stream.Follower == s.config.Process {
			published, _ := held.getProgress()
			seal.Tail = findTail(extents, published, s.config.Process.Node)
		}
		seals.Go(func() { s.proposeSeal(ctx, seal, cause) })
	}
}

// checkProgress returns the reason for sealing the stream, or nil.
func (s *sealer) checkProgress(state *state.State, stream *state.Stream, held *replica) error {
	if err := held.checkRunning(); err != nil {
		return err
	}
	if other := s.getOtherHolder(stream); !state.IsRegistered(other) || !stream.HasCopy(other.Node) {
		return fmt.Errorf("node %s has restarted or left", other.Node)
	}
	if state.HasLongTimeGapAfter(stream.FirstEpoch) {
		// Assemblers read every epoch of an open stream, and only the extents of a sealed one.
		return errors.New("cluster time has skipped many epochs")
	}
	published, lastProgress := held.getProgress()
	// After downtime a new stream's first epoch is old, so only its age counts until it publishes.
	lag := time.Since(lastProgress)
	if published >= stream.FirstEpoch {
		lag = s.config.Catalog.GetTime().Sub(state.Settings.GetEpochStart(published + 1))
	}
	if lag > maxPublicationLag {
		return fmt.Errorf("writer %s is %v behind in publishing epochs", stream.Writer.Node, lag)
	}
	return nil
}

// probeSilentWriter stops a followed stream whose writer has sent nothing for probeInterval and then fails a
// probe. A writer that is only slow keeps its stream, since a seal makes two more nodes copy and scan its tail.
func (s *sealer) probeSilentWriter(state *state.State, stream *state.Stream, held *replica) {
	isSilent := func() bool {
		_, lastProgress := held.getProgress()
		return time.Since(lastProgress) > probeInterval
	}
	if stream.Follower != s.config.Process || !isSilent() {
		return
	}
	s.writerProbes.startTask(&s.tasks, stream.ID, func() {
		writer := stream.Writer.Node
		if !s.isResponsive(held.lifetime, state.GetPeer(writer)) && isSilent() {
			held.stop(fmt.Errorf("writer %s is silent and has failed a probe", writer))
		}
		_ = host.Sleep(held.lifetime, sealCheckInterval)
	})
}

// proposeSeal only logs a failure, since the caller retries while the stream is open.
func (s *Service) proposeSeal(ctx context.Context, seal state.Seal, cause error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	err := s.config.Catalog.SealStream(ctx, seal)
	if err != nil || errors.Is(cause, errShutdown) || errors.Is(cause, errReplaced) {
		s.config.Logger.Debug("proposed a seal", "stream", seal.Stream, "cause", cause, "error", err)
	} else {
		s.config.Logger.Info("sealed a stream", "stream", seal.Stream, "cause", cause)
	}
}

// getOtherHolder returns the follower if this node is the stream's writer, otherwise the writer.
func (s *Service) getOtherHolder(stream *state.Stream) model.Process {
	if stream.Writer.Node == s.config.Process.Node {
		return stream.Follower
	}
	return stream.Writer
}
