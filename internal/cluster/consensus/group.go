package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/raftstore/rows"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/workqueue"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"
)

// maxProposedBytes bounds the commands of one group that are proposed and not yet applied.
const maxProposedBytes = MaxCommandSize + entryOverhead

// Group is one node's handle of a Raft group.
type Group struct {
	service *Service
	id      GroupID
	machine StateMachine
	// machineTasks serializes the calls of machine.
	machineTasks   *workqueue.Queue[func() error]
	proposalBudget *semaphore.Weighted
	rowFiles       *raftstore.RowFiles
	rows           *rows.Group

	status       atomic.Pointer[GroupStatus]
	appliedIndex atomic.Uint64
	// deletedRowsEnd is the key below which the applied commands have deleted the attached rows, or nil.
	deletedRowsEnd atomic.Pointer[[]byte]
	// loadedGeneration is the state generation that machine has loaded, or nil if there is no state.
	loadedGeneration atomic.Pointer[uint32]
	// receivedChunkCount counts the chunks of snapshots that this process has stored.
	receivedChunkCount atomic.Uint64

	mutex sync.Mutex
	// leaderLifetime is that of the latest leadership, or nil. leadershipStarted is notified when it is replaced.
	leaderLifetime    context.Context
	leadershipStarted notify.Broadcast

	// The event loop owns the remaining fields.
	placement Placement
	// record is zero if this node has never had a replica.
	record  raftstore.Record
	replica *replica
	// mayHaveHistory is true if this process has found a replica on its disk, or has been asked about one for a forced
	// reconfiguration.
	mayHaveHistory bool
	// quarantined is nil unless this node's last log is in a quarantined database.
	quarantined *raftstore.QuarantinedReplica
	// isMergePending is true from a start with a quarantined log until its merge has failed for lack of intact data.
	isMergePending bool
	// isMerging is true while the next state generation belongs to a replicaMerge.
	isMerging bool
}

func newGroup(service *Service, id GroupID, machine StateMachine) *Group {
	g := &Group{
		service: service, id: id, machine: machine,
		proposalBudget: semaphore.NewWeighted(maxProposedBytes), rowFiles: service.store.GetRowFiles(id),
	}
	g.machineTasks = workqueue.New(&service.workers, g.runMachineTasks)
	g.status.Store(&GroupStatus{Group: id})
	g.rows = service.rows.AddGroup(rows.GroupConfig{
		ID: id, ListPeers: g.listPeers, ReadState: g.ReadLocal, Gate: g.getGate(),
	})
	return g
}

// SetPlacement is Service.SetPlacement for this group.
func (g *Group) SetPlacement(placement Placement) { g.service.SetPlacement(g.id, placement) }

// Propose replicates command and returns the result of applying it.
// After an error other than ErrNotLeader the command may still be applied.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return g.proposeEntry(ctx, raftstore.NewEntry(raftstore.CommandEntry, bufferpool.Append(nil, command)))
}

// ProposeWithRows is Propose with rows, which it consumes. If command is empty, the result is nil. MaxCommandSize
// limits both together. Unlike Propose, it waits while the leader or a majority of the voters lacks disk space.
func (g *Group) ProposeWithRows(ctx context.Context, rows AttachedRows, command []byte) (any, error) {
	release, err := g.reserveSpace(ctx, int64(rows.GetSize()+len(command)))
	if err != nil {
		return nil, err
	}
	defer release()
	if rows.GetSize() == 0 {
		return g.Propose(ctx, command)
	}
	return g.proposeEntry(ctx, rows.EncodeEntry(command))
}

// proposeEntry recycles entry.Data once Raft has copied it.
func (g *Group) proposeEntry(ctx context.Context, entry *raftpb.Entry) (any, error) {
	if size := len(raftstore.GetPayload(entry)); size == 0 || size > MaxCommandSize {
		return nil, fmt.Errorf("command size %d is not between 1 and %d bytes", size, MaxCommandSize)
	}
	size := getEntrySize(entry)
	if err := g.proposalBudget.Acquire(ctx, size); err != nil {
		return nil, err
	}
	// Whichever side sets isClaimed releases the budget. An accepted command holds it beyond ctx.
	var isClaimed atomic.Bool
	result, err := callEventLoop(ctx, g.service, func(reply func(any, error)) {
		if leader := g.getLeadership(); leader == nil {
			reply(nil, g.newNotLeaderError())
		} else if !isClaimed.Swap(true) {
			leader.queuedProposals = append(leader.queuedProposals, proposal{entry, func(result any, err error) {
				g.proposalBudget.Release(size)
				reply(result, err)
			}})
		}
	})
	if !isClaimed.Swap(true) {
		g.proposalBudget.Release(size)
	}
	return result, err
}

// WaitForReadBarrier returns on the leader once every command that was committed before the call is applied.
func (g *Group) WaitForReadBarrier(ctx context.Context) error {
	_, err := g.waitForCurrentGeneration(ctx)
	return err
}

func (g *Group) waitForCurrentGeneration(ctx context.Context) (*uint32, error) {
	return callEventLoop(ctx, g.service, func(reply func(*uint32, error)) {
		if leader := g.getLeadership(); leader == nil {
			reply(nil, g.newNotLeaderError())
		} else {
			leader.queuedReads = append(leader.queuedReads, func(err error) { reply(g.loadedGeneration.Load(), err) })
		}
	})
}

// Read is WaitForReadBarrier followed by ReadLocal, so it is linearizable.
func (g *Group) Read(ctx context.Context, read func(*Reader) error) error {
	generation, err := g.waitForCurrentGeneration(ctx)
	if err != nil {
		return err
	}
	return g.readGeneration(generation, read)
}

// ReadLocal calls read with a snapshot of the applied state, which may be stale. Without a replica,
// or while the state is being replaced, it returns ErrNotLeader.
func (g *Group) ReadLocal(read func(*Reader) error) error {
	return g.readGeneration(g.loadedGeneration.Load(), read)
}

func (g *Group) readGeneration(generation *uint32, read func(*Reader) error) error {
	defer g.rowFiles.PinFiles()()
	return g.readUnpinned(generation, read)
}

// readUnpinned is readGeneration for a reader whose attached rows may be deleted meanwhile.
func (g *Group) readUnpinned(generation *uint32, read func(*Reader) error) error {
	if generation == nil {
		return ErrNotLeader
	}
	return g.service.store.ReadSnapshot(func(source pebble.Reader) error {
		// A generation is deleted only after it is unloaded, so source holds all of one that is still loaded.
		if g.loadedGeneration.Load() != generation {
			return ErrNotLeader
		}
		return read(g.newReader(source, *generation))
	})
}

// NewReader returns the state machine's view of generation in source.
func (g *Group) newReader(source pebble.Reader, generation uint32) *Reader {
	reader := raftstore.NewStateReader(source, g.rowFiles, generation, g.getGate(), g.rows.RecoverRow)
	raftstore.SetRowRead(reader, g.rows.ReadRow)
	return reader
}

// RunWhileLeader calls lead each time this node has become leader and applied all entries of earlier
// terms, with a context that ends with that leadership. It returns after ctx ends and lead has returned.
func (g *Group) RunWhileLeader(ctx context.Context, lead func(context.Context)) {
	for ctx.Err() == nil {
		g.mutex.Lock()
		lifetime, nextStarted := g.leaderLifetime, g.leadershipStarted.WatchNext()
		g.mutex.Unlock()
		if lifetime != nil && lifetime.Err() == nil {
			leaderContext, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(lifetime, cancel)
			lead(leaderContext)
			stop()
			cancel()
		}
		_ = notify.Wait(ctx, nextStarted)
	}
}

func (g *Group) announceLeadership(lifetime context.Context) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leaderLifetime = lifetime
	g.leadershipStarted.NotifyAll()
}

func (g *Group) getLeadership() *leadership {
	if g.replica == nil {
		return nil
	}
	return g.replica.leadership
}

func (g *Group) newNotLeaderError() error {
	if r := g.replica; r != nil && r.leaderID != 0 && r.leaderID != r.id {
		return notLeaderError{leaderAddress: r.getPeer(r.leaderID).address}
	}
	return ErrNotLeader
}
