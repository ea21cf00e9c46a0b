package consensus

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/priority"
)

func (g *Group) runMachineTasks(tasks []func() error) {
	for _, task := range tasks {
		if g.service.lifetime.Err() != nil || g.service.store.GetFailure() != nil {
			return
		}
		if err := task(); err != nil {
			_ = g.service.store.RecordFailure(fmt.Errorf("group %d: %w", g.id, err))
		}
	}
}

// loadState switches the state machine to the generation of record, which is durable, and deletes
// the older generations and the attached rows that it does not need.
func (g *Group) loadState(record raftstore.Record) (appliedIndex uint64, err error) {
	database := g.service.store.GetDatabase()
	applied, err := raftstore.ReadAppliedPosition(database, g.id, record.Generation)
	if err != nil {
		return 0, err
	}
	deletions, err := g.service.store.ReadRowDeletions(g.id, record.Generation)
	if err != nil {
		return 0, err
	}
	g.loadedGeneration.Store(nil)
	if err := g.machine.Load(g.newReader(database, record.Generation)); err != nil {
		return 0, fmt.Errorf("load state: %w", err)
	}
	appliedIndex = max(applied.Index, record.Truncated.Index)
	if appliedIndex > 0 {
		g.loadedGeneration.Store(&record.Generation)
	}
	g.deletedRowsEnd.Store(nil)
	g.appliedIndex.Store(appliedIndex)
	if record.IsRemoved && deletions.End == nil {
		g.rows.QueueRowDeletion(nil)
	}
	g.deleteRows(deletions)
	return appliedIndex, g.service.store.DeleteOlderStates(g.id, record.Generation)
}

// DeleteRows starts the deletions, whose commands are applied.
func (g *Group) deleteRows(deletions raftstore.RowDeletions) {
	if deletions.End != nil {
		g.deletedRowsEnd.Store(&deletions.End)
		g.rows.QueueRowDeletion(deletions.End)
	}
	if len(deletions.Prefixes) > 0 {
		g.rows.QueueRowDiscards(deletions.Prefixes)
	}
}

// getGate returns nil for the metadata group, because failover waits for it.
func (g *Group) getGate() *priority.Gate {
	if g.id == MetadataGroup {
		return nil
	}
	return g.service.config.Gate
}

// applyEntries executes entries in one batch and returns their results. The batch needs no fsync,
// because the log is truncated only by a later batch.
func (g *Group) applyEntries(generation uint32, entries []*raftpb.Entry) (results []any, err error) {
	size := 0
	for _, entry := range entries {
		command, _ := raftstore.GetCommand(entry) // executeEntries reports the error.
		size += len(command)
	}
	writes := g.service.store.NewApplyBatch(size)
	batch := raftstore.NewStateBatch(writes, g.rowFiles, generation, g.getGate(), g.rows.WaitForRow)
	defer g.rowFiles.PinFiles()()
	if results, err = executeEntries(g.machine, batch, entries); err != nil {
		// Only a snapshot can replace an entry that needs a row which was deleted early or is lost.
		if len(results) < len(entries) && raftstore.HasMissedRow(batch) &&
			g.isAppliedElsewhere(entries[len(results)].GetIndex()) {
			err = fmt.Errorf("%w: %w", errReplicaDiscarded, err)
		}
		return nil, err
	}
	if err := g.service.store.CommitBatch(batch, pebble.NoSync); err != nil {
		return nil, err
	}
	g.appliedIndex.Store(entries[len(entries)-1].GetIndex())
	if observer, isObserver := g.machine.(CommitObserver); isObserver {
		observer.ObserveCommit()
	}
	g.deleteRows(raftstore.GetRowDeletions(batch))
	return results, nil
}

// executeEntries writes the effects of entries and the applied position to batch. After an error, results covers the
// entries before the one that failed.
func executeEntries(machine StateMachine, batch *Batch, entries []*raftpb.Entry) (results []any, err error) {
	results = make([]any, len(entries))
	needsFlush := false
	for offset, entry := range entries {
		command, err := raftstore.GetCommand(entry)
		switch {
		case err != nil:
		case raftstore.GetKind(entry) == raftstore.LossEntry:
			err = machine.ApplyLoss(batch)
		case len(command) > 0:
			results[offset], err = machine.Apply(batch, command)
		default:
			continue
		}
		needsFlush = true
		if err != nil {
			return results[:offset], fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	last := entries[len(entries)-1]
	if needsFlush {
		if err := machine.Flush(batch); err != nil {
			return results, fmt.Errorf("flush state at entry %d: %w", last.GetIndex(), err)
		}
	}
	raftstore.FinishApply(batch, raftstore.Position{Term: last.GetTerm(), Index: last.GetIndex()})
	return results, nil
}

// queueApply handles a MsgStorageApply. Membership changes take effect at once, commands in the group's queue.
func (r *replica) queueApply(message *raftpb.Message) {
	entries, generation := message.Entries, r.group.record.Generation
	replies := make([]func(any, error), len(entries))
	for offset, entry := range entries {
		if r.leadership != nil {
			replies[offset] = r.leadership.takeReply(entry)
		}
		if raftstore.GetKind(entry) == raftstore.MembershipEntry {
			r.applyMembership(decodeMembershipEntry(entry))
		}
	}
	r.group.machineTasks.PushItems(func() error {
		results, err := r.applyOrDiscard(generation, entries)
		if errors.Is(err, errReplicaDiscarded) {
			for _, reply := range replies {
				if reply != nil {
					reply(nil, ErrOutcomeUnknown)
				}
			}
			return nil
		} else if err != nil {
			return err
		}
		for offset, reply := range replies {
			if reply != nil {
				reply(results[offset], nil)
			}
		}
		r.postEvent(func() {
			r.appliedIndex = max(r.appliedIndex, entries[len(entries)-1].GetIndex())
			r.routeMessages(message.Responses)
		})
		return nil
	})
}

// applyOrDiscard is applyEntries. After errReplicaDiscarded, it discards the replica and applies no further entry.
func (r *replica) applyOrDiscard(generation uint32, entries []*raftpb.Entry) ([]any, error) {
	if r.isDiscarded {
		return nil, errReplicaDiscarded
	}
	results, err := r.group.applyEntries(generation, entries)
	r.isDiscarded = errors.Is(err, errReplicaDiscarded)
	if r.isDiscarded {
		r.group.loadedGeneration.Store(nil) // The state machine's memory is ahead of its keys.
		r.postEvent(func() { r.group.discardReplica(err) })
	}
	return results, err
}

// applyMembership adopts next, unless a restart, a snapshot or a forced reconfiguration has already
// provided a newer version.
func (r *replica) applyMembership(next raftstore.Membership) {
	record := &r.group.record
	if next.Version <= record.Membership.Version {
		return
	}
	for _, change := range record.Membership.ListChanges(next) {
		r.node.ApplyConfChange(change)
	}
	record.Membership = next
	r.group.writeRecord(nil, nil)
}
