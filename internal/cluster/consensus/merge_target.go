package consensus

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/raftstore/salvage"
)

var errMergeSuperseded = errors.New("the replica has changed during the merge")

// replicaMerge is one attempt to rebuild this node's replica in its next state generation. It is the merge's
// salvage.Target.
type replicaMerge struct {
	group *Group
	merge salvage.Merge
	// record is that of the result.
	record raftstore.Record
}

// newMerge returns a merge at the highest applied position of sources, which include local.
func (g *Group) newMerge(local *probeResponse, sources probeResults, record raftstore.Record) *replicaMerge {
	m := &replicaMerge{group: g}
	m.merge = salvage.Merge{Group: g.id, Target: m, Rows: g.rows, Files: g.rowFiles, Transport: g.service.config.Transport}
	for _, response := range sources {
		source := response.describeSource()
		m.merge.Sources = append(m.merge.Sources, source)
		if response == local {
			m.merge.Local = source
		}
		if source.Applied.Index > record.Truncated.Index {
			record.Truncated = source.Applied
		}
	}
	record.Commit = max(record.Commit, record.Truncated.Index)
	if record.ProposedIndex <= record.Truncated.Index && record.Proposed.Version > record.Membership.Version {
		record.Membership = record.Proposed
	}
	m.record, m.merge.Applied, m.merge.Commit = record, record.Truncated, record.Commit
	return m
}

// describeSource requires that r is an element of probeResults.includeQuarantines.
func (r *probeResponse) describeSource() *salvage.Source {
	source := &salvage.Source{
		Peer: Peer{Node: r.Node, Address: r.Address}, Last: r.Last, Commit: r.Record.Commit,
		Applied: raftstore.Position{Term: r.AppliedTerm, Index: r.AppliedIndex},
	}
	if r.Quarantined != nil {
		source.IsQuarantined, source.Applied = true, r.Quarantined.Applied
	}
	return source
}

func (m *replicaMerge) rebuildReplica(ctx context.Context) error {
	g := m.group
	tail, err := m.merge.WriteState(ctx)
	if err != nil {
		return err
	}
	return m.runStep(ctx, func() {
		g.service.config.Logger.Warn("restored a Raft replica from the quarantined ones",
			"group", g.id, "last_index", m.merge.Local.Last.Index)
		g.mayHaveHistory = true
		prefix := raftstore.MakeGroupKey(raftstore.LogKeyTag, g.id)
		g.restartReplica(m.record, func(batch *Batch) { batch.SetRows(prefix, tail) })
		g.rows.RequestVerification()
	})
}

// ReserveGeneration empties the next generation. A snapshot or a restart of the replica takes it back.
func (m *replicaMerge) ReserveGeneration(ctx context.Context) (generation uint32, err error) {
	g := m.group
	m.record.Generation, err = callEventLoop(ctx, g.service, func(reply func(uint32, error)) {
		if g.quarantined == nil || g.record.ID > m.record.ID {
			reply(0, errMergeSuperseded)
			return
		}
		if g.replica != nil {
			g.replica.incoming = incomingSnapshot{} // Its sender has been quarantined, or is behind.
		}
		g.clearNextGeneration()
		g.isMerging = true
		reply(g.record.Generation+1, nil)
	})
	return m.record.Generation, err
}

// runStep calls step on the event loop unless the merge is superseded, and waits for the writes that it queues.
func (m *replicaMerge) runStep(ctx context.Context, step func()) error {
	s := m.group.service
	_, err := callEventLoop(ctx, s, func(reply func(any, error)) {
		if !m.group.isMerging {
			reply(nil, errMergeSuperseded)
			return
		}
		step()
		s.writes.PushItems(logWrite{onDurable: func() { reply(nil, nil) }})
	})
	return err
}

// WriteBatch implements salvage.Target.
func (m *replicaMerge) WriteBatch(ctx context.Context, write func(*Batch)) error {
	return m.runStep(ctx, func() { m.group.service.writes.PushItems(logWrite{write: write}) })
}

// lookUpReplica is a salvage.ReplicaLookup.
func (s *Service) lookUpReplica(ctx context.Context, id GroupID, isIntact bool) (*salvage.Replica, error) {
	return callEventLoop(ctx, s, func(reply func(*salvage.Replica, error)) {
		g := s.startedGroups[id]
		if g == nil || isIntact {
			if _, err := s.getLoadedGroup(id); err != nil {
				reply(nil, err)
				return
			}
		}
		reply(&salvage.Replica{
			Group: id, Record: g.record, Quarantined: g.quarantined, Rows: g.rows, Files: g.rowFiles, Gate: g.getGate(),
			IsLoaded: g.isLoaded, ApplyEntries: g.applyToNewMachine,
		}, nil)
	})
}

func (g *Group) isLoaded(generation uint32) bool {
	loaded := g.loadedGeneration.Load()
	return loaded != nil && *loaded == generation
}

func (g *Group) applyToNewMachine(batch *Batch, entries []*raftpb.Entry) error {
	factory, isFactory := g.machine.(MachineFactory)
	if !isFactory {
		return errors.New("the state machine is no MachineFactory")
	}
	machine := factory.NewMachine()
	if err := machine.Load(&batch.Reader); err != nil {
		return fmt.Errorf("load state: %w", err)
	}
	_, err := executeEntries(machine, batch, entries)
	return err
}
