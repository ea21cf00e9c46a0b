package consensus

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/host"
)

const (
	maxConcurrentSnapshots = 4
	snapshotChunkSize      = 1 << 20
	// snapshotIdleTicks is the time without a chunk after which a partial snapshot is deleted.
	snapshotIdleTicks = 300
	// A failed chunk is sent again after chunkRetryDelay, for as long as the receiver keeps the earlier chunks.
	chunkRetryDelay   = tickInterval
	chunkRetryTimeout = snapshotIdleTicks * tickInterval
)

var errSnapshotSuperseded = errors.New("snapshot transfer was superseded")

// snapshotChunk is a run of consecutive keys of a state generation.
type snapshotChunk struct {
	TransferID uint64
	Sequence   uint64
	IsLast     bool
	// fields alternates keys and values at the receiver.
	fields [][]byte
}

func (c *snapshotChunk) decodeFields(data []byte) error {
	for data = slices.Clone(data); len(data) > 0 || len(c.fields)%2 != 0; {
		field, size := protowire.ConsumeBytes(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		c.fields, data = append(c.fields, field), data[size:]
	}
	return nil
}

// outgoingTransfer is a message that is sent outside the outboxes: a snapshot, or part of a log copy.
type outgoingTransfer struct {
	group   *Group
	peer    *peerState
	address string
	message *raftpb.Message
	chunk   snapshotChunk
	// sourceLast is delivery.SourceLast.
	sourceLast *logPosition
}

func (r *replica) newTransfer(peer *peerState, message *raftpb.Message) *outgoingTransfer {
	return &outgoingTransfer{
		group: r.group, peer: peer, address: peer.address, message: message,
		chunk: snapshotChunk{TransferID: rand.Uint64() | 1},
	}
}

// startSnapshot streams the state to the addressee of message, a MsgSnap, and reports the outcome to Raft.
func (r *replica) startSnapshot(message *raftpb.Message) {
	leader := r.leadership
	if leader == nil {
		return
	}
	peer := r.getPeer(message.GetTo())
	transfer := r.newTransfer(peer, message)
	recipient := leader.getFollower(message.GetTo())
	recipient.isReceivingSnapshot = true
	r.service.workers.Go(func() {
		status := raft.SnapshotFinish
		if err := transfer.streamSnapshot(leader.lifetime); err != nil {
			status = raft.SnapshotFailure
			r.logger.Info("cannot send Raft snapshot", "peer", peer.node, "error", err)
		}
		r.postEvent(func() {
			if recipient.isReceivingSnapshot = false; r.leadership == leader {
				r.node.ReportSnapshot(message.GetTo(), status)
			}
		})
	})
}

func (o *outgoingTransfer) streamSnapshot(ctx context.Context) error {
	g := o.group
	// The metadata is small, and its recovery must not wait for the shards.
	if g.id != MetadataGroup {
		select {
		case g.service.snapshotSlots <- struct{}{}:
			defer func() { <-g.service.snapshotSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	generation := g.loadedGeneration.Load()
	return g.readGeneration(generation, func(reader *Reader) error {
		applied, err := readAppliedPosition(reader.source, g.id, *generation)
		if err != nil {
			return err
		}
		// The membership is read after the state, so it includes every change up to the applied position.
		current, err := callEventLoop(ctx, g.service, func(reply func(membership, error)) {
			reply(g.record.Membership, ctx.Err())
		})
		if err != nil {
			return err
		}
		if applied.Index == 0 {
			applied = getFoundingPosition()
		}
		o.message.Snapshot = &raftpb.Snapshot{
			Data:     codec.Encode(current),
			Metadata: &raftpb.SnapshotMetadata{Index: &applied.Index, Term: &applied.Term, ConfState: current.getConfState()},
		}
		return o.sendKeys(ctx, &Reader{source: reader.source, prefix: makeStatePrefix(g.id, *generation), gate: g.getGate()})
	})
}

func (o *outgoingTransfer) sendKeys(ctx context.Context, reader *Reader) error {
	var data []byte
	err := reader.Scan(nil, nil, func(key, value []byte) (shouldContinue bool, err error) {
		if data = protowire.AppendBytes(protowire.AppendBytes(data, key), value); len(data) >= snapshotChunkSize {
			err, data = o.sendChunk(ctx, data), data[:0]
		}
		return true, err
	})
	if err != nil {
		return err
	}
	o.chunk.IsLast = true
	return o.sendChunk(ctx, data)
}

func (o *outgoingTransfer) sendChunk(ctx context.Context, data []byte) error {
	o.group.getGate().YieldToDecisions()
	chunk := o.chunk
	o.chunk.Sequence++
	for deadline := time.Now().Add(chunkRetryTimeout); ; {
		err := o.sendMessage(ctx, &chunk, data)
		// A transfer without progress gives up its slot at once, because the peer may be down.
		if err == nil || chunk.Sequence == 0 || isTransferRejection(err) || time.Now().After(deadline) {
			return err
		}
		if host.Sleep(ctx, chunkRetryDelay) != nil {
			return err
		}
	}
}

// isTransferRejection reports whether the receiver has ended the transfer. A peer's error arrives as text.
func isTransferRejection(err error) bool {
	text := err.Error()
	return strings.Contains(text, errSnapshotSuperseded.Error()) || strings.Contains(text, errCopyNotNeeded.Error())
}

func (o *outgoingTransfer) sendMessage(ctx context.Context, chunk *snapshotChunk, data []byte) error {
	message := encodeProto(nil, o.message)
	request := &delivery{
		Envelopes: []envelope{{Group: o.group.id, Size: uint32(len(message))}}, Chunk: chunk, SourceLast: o.sourceLast,
	}
	return o.group.service.sendDelivery(ctx, bulkMethod, o.peer, o.address, request, message, data)
}

// incomingSnapshot tracks the transfer that is being written to the next state generation.
type incomingSnapshot struct {
	// transferID is zero if there is none.
	transferID   uint64
	nextSequence uint64
	idleTicks    int
}

// receiveChunk stores chunk and calls reply once it is written. The last chunk passes message to Raft.
func (r *replica) receiveChunk(chunk *snapshotChunk, message *raftpb.Message, reply func(error)) {
	record := &r.group.record
	if chunk.Sequence == 0 && message.GetTerm() >= record.Term {
		r.discardIncomingSnapshot()
		r.incoming.transferID = chunk.TransferID
	}
	if chunk.TransferID != r.incoming.transferID || chunk.Sequence > r.incoming.nextSequence {
		reply(errSnapshotSuperseded)
		return
	}
	// A chunk whose response was lost arrives again, with the same keys and values.
	r.incoming.nextSequence, r.incoming.idleTicks = max(r.incoming.nextSequence, chunk.Sequence+1), 0
	prefix := makeStatePrefix(r.group.id, record.Generation+1)
	r.service.writes.pushItems(logWrite{onDurable: func() { reply(nil) }, write: func(batch *Batch) {
		for pair := range slices.Chunk(chunk.fields, 2) {
			batch.Set(append(prefix, pair[0]...), pair[1])
		}
	}})
	if chunk.IsLast {
		r.receiveMessage(message)
		r.processReady()
		// If Raft accepted the snapshot, its generation is now current and the next one is empty.
		r.discardIncomingSnapshot()
	}
}

func (r *replica) tickIncomingSnapshot() {
	if r.incoming.transferID != 0 {
		if r.incoming.idleTicks++; r.incoming.idleTicks > snapshotIdleTicks {
			r.discardIncomingSnapshot()
		}
	}
}

func (r *replica) discardIncomingSnapshot() {
	r.incoming = incomingSnapshot{}
	prefix := makeStatePrefix(r.group.id, r.group.record.Generation+1)
	r.service.writes.pushItems(logWrite{write: func(batch *Batch) { batch.DeleteRange(prefix, GetPrefixEnd(prefix)) }})
}

// installSnapshot makes the received generation current in the record. It returns the state machine
// task that loads it, which may run once the record is durable.
func (r *replica) installSnapshot(snapshot *raftpb.Snapshot) func() error {
	record := &r.group.record
	record.Generation++
	record.Membership = membership{}
	checkLogRead(codec.Decode(snapshot.Data, &record.Membership))
	r.log.resetTo(logPosition{Term: snapshot.Metadata.GetTerm(), Index: snapshot.Metadata.GetIndex()})
	r.appliedIndex = record.Truncated.Index
	r.service.metrics.snapshotsInstalled.Inc()
	r.logger.Info("installing Raft snapshot", "index", r.appliedIndex)
	installed := *record
	return func() error {
		_, err := r.group.loadState(installed)
		return err
	}
}
