package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/store/subset"
)

// A shard's leader has an index of the shard's shapes in memory. It loads the index from the flow table, and then adds
// the batches of first records. The chunks that exceed its budget go to a scratch file, which each search reads.

const (
	// A token takes at most maxTokenSize bytes of a chunk, and a container as much as containerWeight tokens. So a chunk
	// has at most a seventh of the budget, and building or merging it takes about twice that.
	maxTokenSize       = 18
	chunkBudgetDivisor = 128
	containerWeight    = 4
	maxChunkTokens     = 1 << 20
)

// indexVersion is an immutable state of a shard's shape index.
type indexVersion struct {
	shapes  subset.Index
	scratch *scratchFile
	// storedTo is the result of Snapshot.findShapesEnd, and the next two are ShardState.ExpiredBefore and NextTaskNumber.
	storedTo, expiredBefore model.Time
	nextNumber              uint64
	// size and spilledSize are the bytes of shapes in memory and in scratch.
	size        int
	spilledSize int64
	gate        *priority.Gate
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

// findShapesEnd returns the window start before which the shard has the first record of every flow. That is
// getStoredTo without the large claims of flows from earlier buckets, which add no shape however long they take.
func (s *Snapshot) findShapesEnd() model.Time {
	end := min(s.State.Progress.CompleteCursor, s.State.QueueHeads[IncompleteClaims])
	if s.State.QueueHeads[LargeClaims] >= end {
		return end
	}
	for _, task := range s.ListTasks(LargeClaims, end, math.MaxInt) {
		for _, claim := range task.Members {
			lifetime := s.getLifetimes([]model.Fingerprint{claim.Record.Fingerprint})[0]
			if lifetime.To == 0 || lifetime.From >= claim.Record.Bucket {
				return task.ID.Anchor
			}
		}
	}
	return end
}

// IndexConfig configures RunShapeIndex.
type IndexConfig struct {
	// GetBudget returns the bytes of memory that the index may take now.
	GetBudget func() int
	// ScratchPath is a file on Disk for the rest of the index.
	Disk        vfs.FS
	ScratchPath string
	Gate        *priority.Gate
}

// indexer is the state of RunShapeIndex.
type indexer struct {
	indexVersion
	shard     *Shard
	getBudget func() int
	// pending has pendingTokens tokens, and is not in shapes yet.
	pending       []subset.Container
	pendingTokens int
	lost          []lostFlow
	// seen is the state that the index has followed last.
	seen ShardState
}

// RunShapeIndex maintains the shard's shape index, until an error occurs.
func (s *Shard) RunShapeIndex(ctx context.Context, config IndexConfig) error {
	err := s.WaitUntil(ctx, s.hasStoredVersion5Records)
	for err == nil {
		scratch := &scratchFile{disk: config.Disk, path: config.ScratchPath, lock: semaphore.NewWeighted(1)}
		x := &indexer{indexVersion: indexVersion{gate: config.Gate, scratch: scratch}, shard: s, getBudget: config.GetBudget}
		err = x.loadShapes(ctx)
		if err == nil {
			err = x.followShard(ctx)
		}
		s.shapeIndex.setVersion(nil)
		err = errors.Join(err, scratch.deleteFile())
	}
	return err
}

// GetScratchBytes returns the size of the shape indexes' files.
func (s *Service) GetScratchBytes() (size int64) {
	for _, shard := range s.shards {
		size += shard.getIndexVersion().spilledSize
	}
	return size
}

func (x *indexer) loadShapes(ctx context.Context) error {
	err := x.shard.Read(func(snapshot *Snapshot) {
		x.nextNumber, x.expiredBefore = snapshot.State.NextTaskNumber, snapshot.State.ExpiredBefore
	})
	for from := newKey(flowTable); err == nil && from != nil; {
		var list containerList
		err = x.shard.Read(func(snapshot *Snapshot) {
			snapshot.reader.SetContext(ctx)
			list, from = snapshot.readContainers(from, x.shard.view.GetState())
		})
		if err == nil {
			err = x.addContainers(ctx, list)
		}
	}
	return err
}

func (x *indexer) getChunkLimit() int { return min(x.getBudget()/chunkBudgetDivisor, maxChunkTokens) }

func (x *indexer) addContainers(ctx context.Context, list containerList) (err error) {
	containers := list.containers
	x.lost = append(x.lost, list.lost...)
	for index := 0; index < len(containers) && err == nil; index++ {
		x.gate.YieldToRequests()
		x.pending = append(x.pending, containers[index])
		x.pendingTokens += containers[index].CountTokens() + containerWeight
		if x.pendingTokens >= x.getChunkLimit() {
			err = x.flushContainers(ctx)
		}
	}
	return err
}

// flushContainers leaves a quarter of the budget for the chunks that are being built or read back.
func (x *indexer) flushContainers(ctx context.Context) (err error) {
	x.shapes = x.shapes.AddContainers(x.pending, maxTokenSize*x.getChunkLimit(), x.gate.YieldToRequests)
	if maxSize := x.getBudget() * 3 / 4; x.shapes.GetMemorySize() > maxSize {
		err = x.scratch.useFile(ctx, func() (err error) {
			x.shapes, err = x.shapes.SpillChunks(x.scratch, maxSize, maxTokenSize*x.getChunkLimit())
			return err
		})
	}
	x.pending, x.pendingTokens, x.size, x.spilledSize = nil, 0, x.shapes.GetMemorySize(), x.scratch.size.Load()
	return err
}

// followShard publishes the index after each change. It returns nil when the index must be loaded again.
func (x *indexer) followShard(ctx context.Context) error {
	hasChanged := func(state *ShardState) bool {
		return state.Progress.CompleteCursor > x.seen.Progress.CompleteCursor || state.ExpiredBefore > x.expiredBefore ||
			state.QueueHeads[IncompleteClaims] != x.seen.QueueHeads[IncompleteClaims] ||
			state.QueueHeads[LargeClaims] != x.seen.QueueHeads[LargeClaims] ||
			state.UnjudgedFrom != 0 && state.NextTaskNumber > x.nextNumber
	}
	for !x.shapes.IsMostlyExpired() {
		if x.scratch.hasFailed.Load() {
			return fmt.Errorf("a read of %s has failed", x.scratch.path)
		}
		if err := x.shard.Read(func(snapshot *Snapshot) { x.applyChanges(ctx, snapshot) }); err != nil {
			return err
		}
		x.shard.shapeIndex.setVersion(new(x.indexVersion))
		if err := x.shard.WaitUntil(ctx, hasChanged); err != nil {
			return err
		}
	}
	return nil
}

func (x *indexer) applyChanges(ctx context.Context, snapshot *Snapshot) {
	state, identity := &snapshot.State, x.shard.view.GetState().Identity
	if state.ExpiredBefore > x.expiredBefore {
		snapshot.recordError(x.scratch.useFile(ctx, func() (err error) {
			x.shapes, err = x.shapes.ExpireContainers(state.ExpiredBefore, snapshot.getLifetimes)
			return err
		}))
	}
	snapshot.scanFirstRecords(func(id BatchID, members *decoder) bool {
		if id.Number >= x.nextNumber {
			list := snapshot.readFirstContainers(listRecordKeys(members.readMembers()), identity)
			snapshot.recordError(x.addContainers(ctx, list))
		}
		return true
	})
	if list := (containerList{lost: x.lost}); len(x.lost) > 0 {
		snapshot.retryLostFlows(&list, identity)
		x.lost = nil
		snapshot.recordError(x.addContainers(ctx, list))
	}
	snapshot.recordError(x.flushContainers(ctx))
	x.seen = *state
	x.storedTo, x.expiredBefore, x.nextNumber = snapshot.findShapesEnd(), state.ExpiredBefore, state.NextTaskNumber
}
