package consensus

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/codec"
)

// incomingSnapshot tracks the transfer that is being written to the next state generation.
type incomingSnapshot struct {
	// transferID is zero if there is none.
	transferID   uint64
	nextSequence uint64
	idleTicks    int
}

// receiveChunk stores chunk and calls reply once it is written. The last chunk passes message to Raft.
func (r *replica) receiveChunk(chunk *snapshotChunk, message *raftpb.Message, reply transferReply) {
	record := &r.group.record
	if chunk.Sequence == 0 && message.GetTerm() >= record.Term {
		r.discardIncomingSnapshot()
		r.incoming.transferID = chunk.TransferID
	}
	if chunk.TransferID != r.incoming.transferID || chunk.Sequence > r.incoming.nextSequence {
		reply(nil, errSnapshotSuperseded)
		return
	}
	// A chunk whose response was lost arrives again, with the same keys and values.
	r.incoming.nextSequence, r.incoming.idleTicks = max(r.incoming.nextSequence, chunk.Sequence+1), 0
	if len(chunk.OfferedKeys) > 0 {
		r.answerOffer(chunk, reply)
		return
	}
	if len(chunk.DamagedRows) > 0 {
		r.receiveDamagedRows(chunk.DamagedRows, reply)
		return
	}
	generation := record.Generation + 1
	r.service.writes.PushItems(logWrite{onDurable: func() { reply(nil, nil) }, write: func(batch *Batch) {
		if chunk.HasAttachedRows {
			r.group.rowFiles.WriteAttachedRows(batch, chunk.rows)
			r.group.receivedChunkCount.Add(1)
		} else {
			batch.SetRows(raftstore.MakeStatePrefix(r.group.id, generation), chunk.rows)
		}
	}})
	if chunk.IsLast {
		r.receiveMessage(message)
		r.processReady()
		// If Raft accepted the snapshot, its generation is now current and the next one is empty.
		r.discardIncomingSnapshot()
	}
}

func (r *replica) receiveDamagedRows(rows []raftstore.RowDigest, reply transferReply) {
	r.service.writes.PushItems(logWrite{
		write: func(batch *Batch) {
			for _, row := range rows {
				r.group.rowFiles.AppendPlaceholder(batch, row)
			}
		},
		onDurable: func() {
			for _, row := range rows {
				r.group.rows.RecordDamagedRow(row.Key, raftstore.ErrRowUnreadable)
			}
			reply(slices.Repeat([]bool{true}, len(rows)), nil)
		},
	})
}

// answerOffer replies with the offered rows that the replica cannot read after its queued writes.
func (r *replica) answerOffer(chunk *snapshotChunk, reply transferReply) {
	s := r.service
	// A replica without a state may have the rows of its predecessor, and needs the space of those that have expired.
	if chunk.Sequence == 0 && r.log.getLastPosition().Index == 0 {
		r.group.rows.QueueRowDeletion(chunk.OfferedKeys[0])
	}
	findMissingRows := func() {
		isMissing := slices.Repeat([]bool{true}, len(chunk.OfferedKeys))
		values := r.group.rowFiles.NewRowReader()
		defer values.Close()
		reply(isMissing, s.store.ReadSnapshot(func(source pebble.Reader) error {
			return r.group.rows.NewLocationReader(source).VisitValues(chunk.OfferedKeys,
				func(index int, location []byte) {
					_, err := values.ReadValue(location)
					isMissing[index] = err != nil
				})
		}))
	}
	s.writes.PushItems(logWrite{onDurable: func() { s.workers.Go(findMissingRows) }})
}

func (r *replica) tickIncomingSnapshot() {
	if r.incoming.transferID != 0 {
		r.incoming.idleTicks++
		if r.incoming.idleTicks > snapshotIdleTicks {
			r.discardIncomingSnapshot()
		}
	}
}

func (r *replica) discardIncomingSnapshot() {
	r.incoming = incomingSnapshot{}
	r.group.clearNextGeneration()
}

func (g *Group) clearNextGeneration() {
	g.isMerging = false
	prefix := raftstore.MakeStatePrefix(g.id, g.record.Generation+1)
	g.service.writes.PushItems(logWrite{write: func(batch *Batch) { batch.DeleteRange(prefix, GetPrefixEnd(prefix)) }})
}

// installSnapshot makes the received generation current in the record. It returns the state machine
// task that loads it, which may run once the record is durable.
func (r *replica) installSnapshot(snapshot *raftpb.Snapshot) func() error {
	record := &r.group.record
	record.Generation++
	record.Membership = raftstore.Membership{}
	checkLogRead(codec.Decode(snapshot.Data, &record.Membership))
	r.log.resetTo(raftstore.Position{Term: snapshot.Metadata.GetTerm(), Index: snapshot.Metadata.GetIndex()})
	r.appliedIndex = record.Truncated.Index
	r.service.metrics.snapshotsInstalled.Inc()
	r.logger.Info("installing Raft snapshot", "index", r.appliedIndex)
	installed := *record
	return func() error {
		_, err := r.group.loadState(installed)
		return err
	}
}
