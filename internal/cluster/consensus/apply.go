package consensus

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/priority"
)

func (g *Group) runMachineTasks(tasks []func() error) {
	for _, task := range tasks {
		if g.service.lifetime.Err() != nil || g.service.store.getFailure() != nil {
			return
		}
		if err := task(); err != nil {
			_ = g.service.store.recordFailure(fmt.Errorf("group %d: %w", g.id, err))
		}
	}
}

// loadState switches the state machine to the generation of record, which is durable, and deletes
// the older generations and the attached rows that it does not need.
func (g *Group) loadState(record replicaRecord) (appliedIndex uint64, err error) {
	database := g.service.store.database
	applied, err := readAppliedPosition(database, g.id, record.Generation)
	if err != nil {
		return 0, err
	}
	deletedRowsEnd, err := (&Reader{source: database}).Get(makeDeletedRowsKey(g.id, record.Generation))
	if err != nil {
		return 0, err
	}
	g.loadedGeneration.Store(nil)
	if err := g.machine.Load(g.newReader(database, record.Generation)); err != nil {
		return 0, fmt.Errorf("load state: %w", err)
	}
	if appliedIndex = max(applied.Index, record.Truncated.Index); appliedIndex > 0 {
		g.loadedGeneration.Store(&record.Generation)
	}
	if g.deletedRowsEnd.Store(nil); deletedRowsEnd != nil {
		g.deletedRowsEnd.Store(&deletedRowsEnd)
	}
	if g.appliedIndex.Store(appliedIndex); deletedRowsEnd != nil || record.IsRemoved {
		g.queueRowDeletion(deletedRowsEnd)
	}
	if err := g.resumeRowDiscards(record.Generation); err != nil {
		return 0, err
	}
	batch := &Batch{writes: database.NewBatch()}
	batch.DeleteRange(makeStatePrefix(g.id, 0), makeStatePrefix(g.id, record.Generation))
	return appliedIndex, g.service.store.commitBatch(batch, pebble.NoSync)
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
		command, _ := getCommand(entry) // executeEntries reports the error.
		size += len(command)
	}
	writes := g.service.store.database.NewIndexedBatchWithSize(getBatchCapacity(size))
	batch := &Batch{Reader: *g.newReader(writes, generation), writes: writes}
	batch.recoverRow = g.waitForRow
	defer g.rowFiles.pinFiles()()
	if results, err = executeEntries(g.machine, batch, g.id, generation, entries); err != nil {
		// Only a snapshot can replace an entry that needs a row which was deleted early or is lost.
		if len(results) < len(entries) && batch.hasMissingRow && g.isAppliedElsewhere(entries[len(results)].GetIndex()) {
			err = fmt.Errorf("%w: %w", errReplicaDiscarded, err)
		}
		return nil, err
	}
	if err := g.service.store.commitBatch(batch, pebble.NoSync); err != nil {
		return nil, err
	}
	if len(batch.discardedPrefixes) > 0 {
		g.rowDiscards.pushItems(batch.discardedPrefixes...)
	}
	g.appliedIndex.Store(entries[len(entries)-1].GetIndex())
	if batch.deletedRowsEnd != nil {
		g.deletedRowsEnd.Store(new(batch.deletedRowsEnd))
		g.queueRowDeletion(batch.deletedRowsEnd)
	}
	return results, nil
}

// executeEntries writes the effects of entries and the applied position to batch. After an error, results covers the
// entries before the one that failed.
func executeEntries(
	machine StateMachine, batch *Batch, group GroupID, generation uint32, entries []*raftpb.Entry,
) (results []any, err error) {
	results = make([]any, len(entries))
	needsFlush := false
	for offset, entry := range entries {
		command, err := getCommand(entry)
		switch {
		case err != nil:
		case getKind(entry) == lossEntry:
			err = machine.ApplyLoss(batch)
		case len(command) > 0:
			results[offset], err = machine.Apply(batch, command)
		default:
			continue
		}
		if needsFlush = true; err != nil {
			return results[:offset], fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	last := entries[len(entries)-1]
	if needsFlush {
		if err := machine.Flush(batch); err != nil {
			return results, fmt.Errorf("flush state at entry %d: %w", last.GetIndex(), err)
		}
	}
	applied := logPosition{Term: last.GetTerm(), Index: last.GetIndex()}
	batch.recordError(batch.writes.Set(makeAppliedKey(group, generation), codec.Encode(applied), nil))
	if batch.deletedRowsEnd != nil {
		batch.recordError(batch.writes.Set(makeDeletedRowsKey(group, generation), batch.deletedRowsEnd, nil))
	}
	batch.writeDiscardedPrefixes(group, generation)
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
		if getKind(entry) == membershipEntry {
			r.applyMembership(decodeMembershipEntry(entry))
		}
	}
	r.group.machineTasks.pushItems(func() error {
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
	if r.isDiscarded = errors.Is(err, errReplicaDiscarded); r.isDiscarded {
		r.group.loadedGeneration.Store(nil) // The state machine's memory is ahead of its keys.
		r.postEvent(func() { r.group.discardReplica(err) })
	}
	return results, err
}

// applyMembership adopts next, unless a restart, a snapshot or a forced reconfiguration has already
// provided a newer version.
func (r *replica) applyMembership(next membership) {
	record := &r.group.record
	if next.Version <= record.Membership.Version {
		return
	}
	for _, change := range record.Membership.listChanges(next) {
		r.node.ApplyConfChange(change)
	}
	record.Membership = next
	r.group.writeRecord(nil, nil)
}
