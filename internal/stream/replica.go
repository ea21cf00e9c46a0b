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

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/stream/epochlog"
)

var (
	errSealed   = errors.New("stream is sealed")
	errShutdown = errors.New("node is shutting down")
)

// replica is what this process knows of an open stream that it writes or follows.
type replica struct {
	id       model.StreamID
	appender *epochlog.Appender
	table    *replicaTable
	// lifetime ends, with a cause, when the replica stops.
	lifetime context.Context
	cancel   context.CancelCauseFunc

	// The fields below are guarded by table.mutex.

	// extents is the committed content at the writer and the durable content at the follower.
	extents []state.Extent
	// published is the epoch through which extents is final.
	published    model.Epoch
	lastProgress time.Time
}

// replicaTable holds each replica from its first use until its stream is sealed.
type replicaTable struct {
	view  state.View
	store *epochlog.Store

	mutex    sync.Mutex
	replicas map[model.StreamID]*replica
	isClosed bool
	// changed is notified when a replica publishes an epoch or stops.
	changed notify.Broadcast
}

func newReplicaTable(view state.View, store *epochlog.Store) *replicaTable {
	return &replicaTable{view: view, store: store, replicas: map[model.StreamID]*replica{}}
}

func isSealed(state *state.State, id model.StreamID) bool {
	if stream := state.Streams[id]; stream != nil {
		return stream.IsSealed
	}
	return id <= state.LastStreamID
}

// getReplica returns the replica of a stream that is bound to this process, creating it on first use.
func (t *replicaTable) getReplica(id model.StreamID) (*replica, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isSealed(t.view.GetState(), id) {
		return nil, errSealed
	}
	if t.replicas[id] == nil {
		lifetime, cancel := context.WithCancelCause(context.Background())
		t.replicas[id] = &replica{
			id: id, appender: t.store.NewAppender(), table: t, lifetime: lifetime, cancel: cancel, lastProgress: time.Now(),
		}
		if t.isClosed {
			cancel(errShutdown)
		}
	}
	return t.replicas[id], nil
}

// stopReplica stops the stream's replica, if this process has one.
func (t *replicaTable) stopReplica(id model.StreamID, cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.replicas[id]; r != nil {
		r.stopLocked(cause)
	}
}

// removeSealed stops, removes and returns the replicas of the streams that are sealed in state.
func (t *replicaTable) removeSealed(state *state.State) []*replica {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var removed []*replica
	for id, r := range t.replicas {
		if isSealed(state, id) {
			r.stopLocked(errSealed)
			delete(t.replicas, id)
			removed = append(removed, r)
		}
	}
	return removed
}

// close stops and returns every replica. Later ones are created stopped.
func (t *replicaTable) close() []*replica {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for _, r := range t.replicas {
		r.stopLocked(errShutdown)
	}
	return slices.Collect(maps.Values(t.replicas))
}

func (t *replicaTable) watchChanges() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.changed.WatchNext()
}

// getFinalExtents returns the stream's extents in [first, last], if this node knows that they
// cannot change.
func (t *replicaTable) getFinalExtents(id model.StreamID, first, last model.Epoch) ([]state.Extent, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stream := t.view.GetState().Streams[id]; stream != nil && stream.IsSealed {
		if stream.IsTailEpoch(last) {
			return nil, false
		}
		return selectExtents(stream.Extents, first, last), true
	}
	if r := t.replicas[id]; r != nil && r.published >= last {
		return slices.Clone(selectExtents(r.extents, first, last)), true
	}
	return nil, false
}

func selectExtents(extents []state.Extent, first, last model.Epoch) []state.Extent {
	compare := func(extent state.Extent, epoch model.Epoch) int { return cmp.Compare(extent.Epoch, epoch) }
	start, _ := slices.BinarySearchFunc(extents, first, compare)
	end, isFound := slices.BinarySearchFunc(extents, last, compare)
	if isFound {
		end++
	}
	return extents[start:max(start, end)]
}

// getLogSize returns the offset of the next block of epoch, which is not before the last extent.
func (r *replica) getLogSize(epoch model.Epoch) int64 {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if last := len(r.extents) - 1; last >= 0 && r.extents[last].Epoch == epoch {
		return r.extents[last].Size
	}
	return 0
}

// extendLog records that the log of epoch has grown to size. The block may be acknowledged only if
// it returns nil.
func (r *replica) extendLog(epoch model.Epoch, size int64) error {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if err := r.checkRunning(); err != nil {
		return err
	}
	if last := len(r.extents) - 1; last >= 0 && r.extents[last].Epoch == epoch {
		r.extents[last].Size = size
	} else {
		r.extents = append(r.extents, state.Extent{Epoch: epoch, Size: size})
	}
	r.lastProgress = time.Now()
	return nil
}

// publishThrough makes the extents through epoch readable, and forgets the released ones.
func (r *replica) publishThrough(epoch model.Epoch) error {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if err := r.checkRunning(); err != nil {
		return err
	}
	r.published, r.lastProgress = max(r.published, epoch), time.Now()
	r.extents = selectExtents(r.extents, r.table.view.GetState().GetIndexWatermark(), math.MaxInt64)
	r.table.changed.NotifyAll()
	return nil
}

func (r *replica) getProgress() (published model.Epoch, lastProgress time.Time) {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	return r.published, r.lastProgress
}

// getLastExtent returns the zero extent if the replica has none.
func (r *replica) getLastExtent() (last state.Extent) {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if len(r.extents) > 0 {
		last = r.extents[len(r.extents)-1]
	}
	return last
}

// stop freezes the replica and returns its extents. The sealer then seals the stream.
func (r *replica) stop(cause error) []state.Extent {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.stopLocked(cause)
	return r.extents
}

func (r *replica) stopLocked(cause error) {
	if r.lifetime.Err() == nil {
		r.cancel(cause)
		r.table.changed.NotifyAll()
	}
}

// checkRunning returns an error if the replica has stopped.
func (r *replica) checkRunning() error {
	if r.lifetime.Err() != nil {
		return fmt.Errorf("stream %d has stopped: %w", r.id, context.Cause(r.lifetime))
	}
	return nil
}
