package consensus

import (
	"slices"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
)

// adoptPlacement makes the declared placement current, and founds the group if it says so.
func (g *Group) adoptPlacement() {
	declared, isDeclared := g.service.takePlacement(g.id)
	if !isDeclared {
		return
	}
	previous := g.placement
	g.placement = declared
	for _, desired := range g.placement.Desired {
		if desired.Address != "" && !slices.Contains(previous.Desired, desired) {
			g.service.getPeer(desired.Node).address = desired.Address
		}
	}
	if !slices.Equal(previous.Readded, declared.Readded) {
		for _, readded := range declared.Readded {
			g.service.getPeer(readded.Node).address = readded.Address
		}
	}
	if g.replica != nil {
		g.replica.replaceDownLeader()
	}
	process := g.service.config.Process
	isFounder := slices.ContainsFunc(g.placement.Founders, func(founder Peer) bool {
		return founder.Node == process.Node && founder.StoreID == process.StoreID
	})
	// A founder whose disk was rolled back founds the group again; validation treats that as any other
	// rollback. A quarantined store may hold the group's last copy, which an empty group must not replace.
	if !isFounder || g.service.store.HasQuarantine() {
		return
	}
	founding := raftstore.NewFoundingMembership(g.placement.Founders)
	id := founding.GetMemberOnNode(process.Node).ID
	// A faster founder's message creates a replica without a log, which has neither voted nor acknowledged anything.
	hasNeverHadLog := g.record.ID == id && g.record.Truncated.Index == 0 && !g.record.IsRemoved && !g.mayHaveHistory
	if g.record.ID == 0 || hasNeverHadLog {
		g.resetReplica(raftstore.Record{
			ID: id, Membership: founding,
			Term: 1, Commit: 1, Truncated: raftstore.GetFoundingPosition(),
		})
	}
}

// resetReplica deletes the log and the state, and continues with record.
func (g *Group) resetReplica(record raftstore.Record) {
	// The generation between the two may hold part of a snapshot.
	record.Generation = g.record.Generation + 2
	g.restartReplica(record, func(batch *Batch) { raftstore.DeleteLog(batch, g.id) })
}

// restartReplica stops the current replica, stores record together with the optional write, and loads the
// result from disk. Unless record is a tombstone, a new replica then validates it.
func (g *Group) restartReplica(record raftstore.Record, write func(*Batch)) {
	g.stopReplica()
	g.record, g.isMerging = record, false
	r := &replica{
		group: g, service: g.service, id: record.ID, senders: map[uint64]model.NodeID{}, isCopyingTo: map[uint64]bool{},
		logger: g.service.config.Logger.With("group", g.id, "replica", record.ID),
	}
	if !record.IsRemoved {
		g.replica = r
		g.service.metrics.replicas.Inc()
		r.publishStatus()
	}
	g.writeRecord(write, func() {
		g.machineTasks.PushItems(func() error {
			appliedIndex, err := g.loadState(record)
			if err != nil {
				return err
			}
			log, appliedMembership, err := readLog(g, record.Truncated, appliedIndex)
			if err != nil {
				return err
			}
			r.postEvent(func() {
				r.log, r.appliedIndex = log, appliedIndex
				g.record.Commit = max(g.record.Commit, appliedIndex)
				// The applied index can reach the disk before the record, and Raft does not repeat applied entries.
				if appliedMembership.Version > g.record.Membership.Version {
					g.record.Membership = appliedMembership
				}
				r.discardIncomingSnapshot()
				r.startValidation()
			})
			return nil
		})
	})
}

func (g *Group) stopReplica() {
	if g.replica != nil {
		g.replica.endLeadership()
		g.replica = nil
		g.service.metrics.replicas.Dec()
		g.status.Store(&GroupStatus{Group: g.id})
	}
}
