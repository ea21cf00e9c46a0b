package stream

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// outputCount is the active stream and its standby.
	outputCount = 2
	// followerRetryDelay is the least time between a follower's failure and its next stream.
	followerRetryDelay = 500 * time.Millisecond
	// drainRotationAge is how long a draining node writes to one stream, or any node to a colocated one. Only sealed
	// streams are copied to other nodes.
	drainRotationAge = 5 * time.Second
)

var (
	errReplaced = errors.New("stream was replaced")
	errEvicted  = fmt.Errorf("%w: this node is evicted", ErrRefused)
)

// outputStream is a stream that this process writes.
type outputStream struct {
	*replica
	follower   *state.Member
	firstEpoch model.Epoch
	openedAt   time.Time
	// salt is that of epochlog.Block.SetHeader.
	salt         uint32
	publications chan *publishRequest
	// isCancelling is true while the stream takes no block, because its last one is being cancelled.
	isCancelling atomic.Bool
	// isWellPlaced is true while the placement lists the follower, and it is not colocated.
	isWellPlaced atomic.Bool
	// lastSlowResponse belongs to the committer.
	lastSlowResponse slowResponse
}

// outputSet keeps streams open with the most preferred followers that work.
type outputSet struct {
	service *Service
	// streams holds an immutable slice, most preferred first.
	streams         atomic.Pointer[[]*outputStream]
	failedFollowers failureLog
	candidates      followerCache
}

func (o *outputSet) listStreams() []*outputStream {
	if streams := o.streams.Load(); streams != nil {
		return *streams
	}
	return nil
}

// listEnds returns the last committed extent of each stream that has one.
func (o *outputSet) listEnds() map[model.StreamID]state.Extent {
	ends := map[model.StreamID]state.Extent{}
	for _, stream := range o.listStreams() {
		if end := stream.getLastExtent(); end.Size > 0 {
			ends[stream.id] = end
		}
	}
	return ends
}

// findStream returns the most preferred running stream that satisfies isSuitable, or nil.
func (o *outputSet) findStream(isSuitable func(*outputStream) bool) *outputStream {
	for _, stream := range o.listStreams() {
		if isSuitable(stream) && stream.checkRunning() == nil {
			return stream
		}
	}
	return nil
}

func (o *outputSet) isFollower(member *state.Member) bool {
	return o.findStream(func(stream *outputStream) bool { return stream.follower.Process == member.Process }) != nil
}

func (o *outputSet) hasUsableStream() bool {
	return o.findStream(func(*outputStream) bool { return true }) != nil
}

// hasStandby reports whether a block could be repeated on a second stream now.
func (o *outputSet) hasStandby() bool {
	readyCount := 0
	for _, stream := range o.listStreams() {
		if !stream.isCancelling.Load() && stream.checkRunning() == nil {
			readyCount++
		}
	}
	return readyCount >= outputCount
}

func (o *outputSet) run(ctx context.Context) {
	o.service.repeatOnChange(ctx, followerRetryDelay, func(state *state.State) bool {
		o.reconcileStreams(ctx, state)
		return true
	})
}

// checkWriter returns the reason for which self must have no open stream, if any.
func (o *outputSet) checkWriter(current *state.State, self *state.Member) error {
	fault, health := current.GetEvictionFault(o.service.config.Process.Node), o.service.store.GetHealth()
	switch hasOpenPorts := o.service.config.HasOpenPorts; {
	case self == nil || self.IsLeaving && (hasOpenPorts == nil || !hasOpenPorts()):
		return errShutdown
	case self.IsDown && health.WriteLatency > state.SlowDiskLatency,
		fault == state.FaultSlowDisk && health.GetMaxLatency() > state.SuspectDiskLatency:
		// Every assembler would wait for this node's indexes.
		return errDiskFailed
	case fault != "" && fault != state.FaultSlowDisk:
		return errEvicted
	}
	return nil
}

func (o *outputSet) reconcileStreams(ctx context.Context, state *state.State) {
	o.stopUnusedStreams(state)
	self := state.Members[o.service.config.Process.Node]
	if streams, cause := o.updateStreams(state), o.checkWriter(state, self); cause != nil {
		for _, stream := range streams {
			stream.stop(cause)
		}
		return
	}
	if self.IsLeaving {
		return // It can open no stream, and keeps those that it has for the requests in progress.
	}
	selectedCount := 0
	for _, follower := range o.addFallbackFollowers(state, o.rankFollowers(state)) {
		if selectedCount == outputCount || o.service.store.GetHealth().IsFailed() {
			break
		}
		if o.isFollower(follower) || o.openStream(ctx, follower) {
			selectedCount++
		}
	}
	switch streams := o.updateStreams(state); {
	case len(streams) > outputCount:
		streams[len(streams)-1].stop(errReplaced)
	case self.IsDraining && len(streams) == outputCount:
		oldest := slices.MinFunc(streams, func(a, b *outputStream) int { return a.openedAt.Compare(b.openedAt) })
		if time.Since(oldest.openedAt) > drainRotationAge {
			oldest.stop(errReplaced)
		}
	default:
		o.rotateColocatedStream(ctx, state)
	}
}

// stopUnusedStreams stops the streams that were opened by calls whose responses were lost. Every assembler would wait
// for their epochs until maxPublicationLag.
func (o *outputSet) stopUnusedStreams(state *state.State) {
	for id, stream := range state.Streams {
		if stream.IsSealed || stream.Writer != o.service.config.Process {
			continue
		}
		if o.findStream(func(output *outputStream) bool { return output.id == id }) == nil {
			o.service.replicas.stopReplica(id, errReplaced)
		}
	}
}

// rankFollowers returns the placement's candidates, with the ones that failed recently last, unless the first
// would then be colocated. The second is outside the failure domains of the first, if one of the others is.
func (o *outputSet) rankFollowers(current *state.State) []*state.Member {
	node := o.service.config.Process.Node
	candidates := o.candidates.listFollowers(current, node)
	ranked := moveToEnd(candidates, o.hasFailed)
	if self, end := current.Members[node], slices.IndexFunc(ranked, o.hasFailed); self != nil && end >= 0 {
		self.SeparateStandby(ranked[:end])
	}
	if len(ranked) > 0 && o.isColocated(current, ranked[0]) {
		return o.preferSeparatedFollowers(current, ranked, func(*state.Member) bool { return true })
	}
	return ranked
}

// hasFailed also keeps a member with a detour from getting a new stream, because appends take the direct route.
func (o *outputSet) hasFailed(member *state.Member) bool {
	return o.failedFollowers.hasFailedWithin(member.Process.Node, failurePenalty) ||
		o.service.config.Transport.HasDetour(member.Address) && !o.isFollower(member)
}

// updateStreams removes the stopped streams, adds added, and sorts by the followers' rank.
func (o *outputSet) updateStreams(current *state.State, added ...*outputStream) []*outputStream {
	streams := slices.DeleteFunc(slices.Concat(o.listStreams(), added), func(stream *outputStream) bool {
		err := stream.checkRunning()
		if err == nil {
			return false
		}
		if !errors.Is(err, errReplaced) {
			o.failedFollowers.addFailure(stream.follower.Process.Node)
		}
		return true
	})
	followers := o.rankFollowers(current)
	getRank := func(stream *outputStream) int {
		rank := slices.IndexFunc(followers, func(member *state.Member) bool {
			return member.Process == stream.follower.Process
		})
		if rank >= 0 {
			return rank
		}
		if member := current.Members[stream.follower.Process.Node]; member == nil || member.IsDown || member.IsDraining {
			return len(followers) + 2 // A fallback follower replaces it too.
		}
		if o.isColocated(current, stream.follower) {
			return len(followers) + 1
		}
		return len(followers)
	}
	for _, stream := range streams {
		stream.isWellPlaced.Store(getRank(stream) < len(followers) && !o.isColocated(current, stream.follower))
	}
	slices.SortStableFunc(streams, func(a, b *outputStream) int { return getRank(a) - getRank(b) })
	o.streams.Store(&streams)
	return streams
}

// openStream reports whether it has added a stream with follower.
func (o *outputSet) openStream(ctx context.Context, follower *state.Member) bool {
	s, node := o.service, follower.Process.Node
	if o.hasUsableStream() && o.failedFollowers.hasFailedWithin(node, followerRetryDelay) {
		return false
	}
	if health, err := s.probeNode(ctx, follower.GetPeer(), appendMethod.Lane); err != nil || !health.CanFollow {
		o.failedFollowers.addFailure(node)
		return false
	}
	openContext, cancelOpen := context.WithTimeout(ctx, catalogTimeout)
	defer cancelOpen()
	registered, err := s.config.Catalog.OpenStream(openContext, follower.Process)
	if err != nil {
		s.config.Logger.Debug("cannot open a stream", "follower", node, "error", err)
		return false
	}
	replica, err := s.replicas.getReplica(registered.ID)
	if err != nil {
		return false
	}
	stream := &outputStream{
		replica: replica, follower: follower, firstEpoch: registered.FirstEpoch, openedAt: time.Now(),
		salt: rand.Uint32(), publications: make(chan *publishRequest, maxUnpublishedEpochs),
	}
	s.tasks.Go(func() { s.sendPublications(stream) })
	o.updateStreams(s.config.Catalog.GetState(), stream)
	s.committerWakeup.NotifyOne()
	s.config.Logger.Debug("opened a stream", "stream", stream.id, "follower", node)
	return true
}
