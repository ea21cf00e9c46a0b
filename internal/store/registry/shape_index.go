package registry

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/store/subset"
)

// A shard's leader has an index of the shard's shapes in memory. It loads the index from the flow table, and then adds
// the batches of first records. If the shapes exceed its budget, the index covers the lowest fingerprints, and each
// search reads the others from the disk.

const (
	// A token takes at most 18 bytes of a chunk, and a container as much as containerWeight tokens. So a chunk has at most
	// a seventh of the budget, and building it takes about twice that.
	chunkBudgetDivisor = 128
	containerWeight    = 4
	maxChunkTokens     = 1 << 20
)

// indexVersion is an immutable state of a shard's shape index.
type indexVersion struct {
	shapes subset.Index
	// uncovered is the key of the flow table from which shapes lacks the flows, or nil.
	uncovered key
	// storedTo is the result of ShardState.getStoredTo, expiredBefore its ExpiredBefore and nextNumber its NextTaskNumber.
	storedTo, expiredBefore model.Time
	nextNumber              uint64
	size                    int
	gate                    *priority.Gate
}

// publishedIndex holds the newest indexVersion, or nil while this node has none.
type publishedIndex struct {
	mutex   sync.Mutex
	version *indexVersion
	changed notify.Broadcast
}

func (p *publishedIndex) setVersion(version *indexVersion) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.version = version
	p.changed.NotifyAll()
}

func (p *publishedIndex) watchVersion() (*indexVersion, <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.version, p.changed.WatchNext()
}

// getIndexVersion returns the newest indexVersion, or an empty one.
func (s *Shard) getIndexVersion() *indexVersion {
	version, _ := s.shapeIndex.watchVersion()
	return cmp.Or(version, new(indexVersion))
}

// getStoredTo returns the window start before which the shard has every record.
func (s *ShardState) getStoredTo() model.Time {
	return min(s.Progress.CompleteCursor, s.QueueHeads[IncompleteClaims], s.QueueHeads[LargeClaims])
}

// indexer is the state of RunShapeIndex.
type indexer struct {
	indexVersion
	shard     *Shard
	getBudget func() int
	// pending has pendingTokens tokens, and is not in shapes yet.
	pending       []subset.Container
	pendingTokens int
}

// RunShapeIndex maintains the shard's shape index in getBudget() bytes, until an error occurs.
func (s *Shard) RunShapeIndex(ctx context.Context, getBudget func() int, gate *priority.Gate) error {
	err := s.WaitUntil(ctx, s.hasStoredVersion5Records)
	for err == nil {
		x := &indexer{indexVersion: indexVersion{gate: gate}, shard: s, getBudget: getBudget}
		err = x.loadShapes(ctx)
		if err == nil {
			err = x.followShard(ctx)
		}
		s.shapeIndex.setVersion(nil)
	}
	return err
}

// loadShapes fills up to three quarters of the budget, so that further shapes do not cause another load at once.
func (x *indexer) loadShapes(ctx context.Context) error {
	err := x.shard.Read(func(snapshot *Snapshot) {
		x.nextNumber, x.expiredBefore = snapshot.State.NextTaskNumber, snapshot.State.ExpiredBefore
	})
	for x.uncovered = newKey(flowTable); err == nil && x.uncovered != nil && x.size < x.getBudget()*3/4; {
		var containers []subset.Container
		err = x.shard.Read(func(snapshot *Snapshot) {
			snapshot.reader.SetContext(ctx)
			containers, x.uncovered = snapshot.readContainers(x.uncovered, x.shard.view.GetState())
		})
		x.addContainers(containers)
	}
	x.flushContainers()
	return err
}

func (x *indexer) getChunkLimit() int { return min(x.getBudget()/chunkBudgetDivisor, maxChunkTokens) }

func (x *indexer) addContainers(containers []subset.Container) {
	for _, container := range containers {
		x.gate.YieldToRequests()
		x.pending, x.pendingTokens = append(x.pending, container), x.pendingTokens+container.CountTokens()+containerWeight
		if x.pendingTokens >= x.getChunkLimit() {
			x.flushContainers()
		}
	}
}

func (x *indexer) flushContainers() {
	x.shapes = x.shapes.AddContainers(x.pending, x.getChunkLimit(), x.gate.YieldToRequests)
	x.pending, x.pendingTokens, x.size = nil, 0, x.shapes.GetMemorySize()
}

// followShard publishes the index after each change. It returns nil when the index must be loaded again.
func (x *indexer) followShard(ctx context.Context) error {
	hasChanged := func(state *ShardState) bool {
		return state.getStoredTo() > x.storedTo || state.ExpiredBefore > x.expiredBefore ||
			state.UnjudgedFrom != 0 && state.NextTaskNumber > x.nextNumber
	}
	for loadedSize := x.size; ; {
		if err := x.shard.Read(x.applyChanges); err != nil {
			return err
		}
		x.shard.shapeIndex.setVersion(new(x.indexVersion))
		if err := x.shard.WaitUntil(ctx, hasChanged); err != nil {
			return err
		}
		budget := x.getBudget()
		if x.size > max(budget, loadedSize) || x.uncovered != nil && x.size < budget/2 || x.shapes.IsMostlyExpired() {
			return nil
		}
	}
}

func (x *indexer) applyChanges(snapshot *Snapshot) {
	state := &snapshot.State
	if state.ExpiredBefore > x.expiredBefore {
		x.shapes = x.shapes.ExpireContainers(state.ExpiredBefore, snapshot.getLifetimes)
	}
	isUncovered := func(record RecordKey) bool {
		return x.uncovered != nil && bytes.Compare(record.Fingerprint[:], x.uncovered[1:]) >= 0
	}
	snapshot.scanFirstRecords(func(id BatchID, members *decoder) bool {
		if id.Number >= x.nextNumber {
			x.addContainers(snapshot.readFirstContainers(slices.DeleteFunc(listRecordKeys(members.readMembers()), isUncovered)))
		}
		return true
	})
	x.flushContainers()
	x.storedTo, x.expiredBefore, x.nextNumber = state.getStoredTo(), state.ExpiredBefore, state.NextTaskNumber
}
