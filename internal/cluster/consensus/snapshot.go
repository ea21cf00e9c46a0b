package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/host"
)

const (
	maxConcurrentSnapshots = 4
	snapshotChunkSize      = 1 << 20
	maxOfferedKeys         = 256
	// snapshotIdleTicks is the time without a chunk after which a partial snapshot is deleted.
	snapshotIdleTicks = 300
	// A failed chunk is sent again after chunkRetryDelay, for as long as the receiver keeps the earlier chunks.
	chunkRetryDelay   = tickInterval
	chunkRetryTimeout = snapshotIdleTicks * tickInterval
)

var (
	errSnapshotSuperseded = errors.New("snapshot transfer was superseded")
	errNoSpaceForSnapshot = errors.New("the node has no disk space for a snapshot")
)

// snapshotChunk is a part of a snapshot: an offer of attached rows, the offered rows that the receiver lacks, or
// consecutive keys of a state generation. So a repeated transfer, from any leader, repeats no attached row.
type snapshotChunk struct {
	TransferID      uint64
	Sequence        uint64
	IsLast          bool
	OfferedKeys     [][]byte `cbor:",omitempty"`
	HasAttachedRows bool     `cbor:",omitempty"`
	// DamagedRows are offered rows that the receiver lacks and the sender cannot recover. The response confirms each.
	DamagedRows []raftstore.RowDigest `cbor:",omitempty"`
	// rows is in the format of AttachedRows.
	rows []byte
}

// transferReply answers a message of an outgoingTransfer. isMissing has an element for each of its OfferedKeys.
type transferReply func(isMissing []bool, err error)

func (c *snapshotChunk) decodeRows(data []byte) error {
	c.rows = slices.Clone(data)
	_, err := raftstore.VisitRows(c.rows, func(_, _ []byte, _ int) {})
	return err
}

// outgoingTransfer is a message that is sent outside the outboxes: a snapshot, or part of a log copy.
type outgoingTransfer struct {
	group            *Group
	peer             *peerState
	address          string
	message          *raftpb.Message
	id, nextSequence uint64
	fencingEpoch     uint64
	// sourceLast is delivery.SourceLast.
	sourceLast *raftstore.Position
}

func (r *replica) newTransfer(peer *peerState, message *raftpb.Message) *outgoingTransfer {
	return &outgoingTransfer{
		group: r.group, peer: peer, address: peer.address, message: message, id: rand.Uint64() | 1,
		fencingEpoch: r.service.fencingEpoch.Load(),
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
	ctx, cancel := context.WithCancel(leader.lifetime)
	recipient.isReceivingSnapshot, recipient.cancelSnapshot, recipient.minSnapshotIndex = true, cancel, r.appliedIndex
	r.service.workers.Go(func() {
		defer cancel()
		status := raft.SnapshotFinish
		if err := transfer.streamSnapshot(ctx); err != nil {
			status = raft.SnapshotFailure
			r.logger.Info("cannot send Raft snapshot", "peer", peer.node, "error", err)
		}
		r.postEvent(func() {
			recipient.isReceivingSnapshot = false
			if r.leadership == leader {
				r.node.ReportSnapshot(message.GetTo(), status)
			}
		})
	})
}

// precedesSnapshot reports whether response, a MsgAppResp, is older than the snapshot that its sender is receiving.
// Raft would take it for the end of the transfer, and send the same rows again in entries.
func (l *leadership) precedesSnapshot(response *raftpb.Message) bool {
	sender := l.getFollower(response.GetFrom())
	return sender.isReceivingSnapshot && response.GetIndex() < sender.minSnapshotIndex
}

func (o *outgoingTransfer) streamSnapshot(ctx context.Context) error {
	g := o.group
	// The metadata is small, and its recovery must not wait for the shards.
	if g.id != MetadataGroup {
		// Otherwise the receiver would store the rows of queued entries twice.
		if err := o.peer.bulk.waitForDelivery(ctx); err != nil {
			return err
		}
		select {
		case g.service.snapshotSlots <- struct{}{}:
			defer func() { <-g.service.snapshotSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	generation := g.loadedGeneration.Load()
	// A transfer can take hours, for which expired files must not stay on the disk.
	return g.readUnpinned(generation, func(reader *Reader) error {
		source := raftstore.GetSource(reader)
		applied, err := raftstore.ReadAppliedPosition(source, g.id, *generation)
		if err != nil {
			return err
		}
		// The membership is read after the state, so it includes every change up to the applied position.
		current, err := callEventLoop(ctx, g.service, func(reply func(raftstore.Membership, error)) {
			reply(g.record.Membership, ctx.Err())
		})
		if err != nil {
			return err
		}
		if applied.Index == 0 {
			applied = raftstore.GetFoundingPosition()
		}
		o.message.Snapshot = &raftpb.Snapshot{
			Data:     codec.Encode(current),
			Metadata: &raftpb.SnapshotMetadata{Index: &applied.Index, Term: &applied.Term, ConfState: current.GetConfState()},
		}
		if err := o.offerAttachedRows(ctx, g.rows.NewLocationReader(source)); err != nil {
			return err
		}
		return o.sendKeys(ctx, raftstore.NewReader(source, raftstore.MakeStatePrefix(g.id, *generation), g.getGate()))
	})
}

func (o *outgoingTransfer) offerAttachedRows(ctx context.Context, reader *Reader) error {
	var keys, locations [][]byte
	err := reader.Scan(nil, nil, func(key, location []byte) (shouldContinue bool, err error) {
		keys, locations = append(keys, slices.Clone(key)), append(locations, slices.Clone(location))
		if len(keys) == maxOfferedKeys {
			keys, locations, err = nil, nil, o.sendMissingRows(ctx, keys, locations)
		}
		return true, err
	})
	if err != nil || len(keys) == 0 {
		return err
	}
	return o.sendMissingRows(ctx, keys, locations)
}

// sendMissingRows offers the attached rows of keys, and sends those that the receiver lacks.
func (o *outgoingTransfer) sendMissingRows(ctx context.Context, keys, locations [][]byte) error {
	isMissing, err := o.sendChunk(ctx, snapshotChunk{OfferedKeys: keys})
	if err != nil || len(isMissing) != len(keys) {
		return cmp.Or(err, fmt.Errorf("the response covers %d of %d offered rows", len(isMissing), len(keys)))
	}
	values, chunk := o.group.rowFiles.NewRowReader(), snapshotChunk{HasAttachedRows: true}
	defer values.Close()
	for index, key := range keys {
		if !isMissing[index] {
			continue
		}
		value, err := values.ReadValue(locations[index])
		if errors.Is(err, raftstore.ErrRowUnreadable) {
			value, err = o.recoverRow(ctx, key, locations[index], err)
		}
		if errors.Is(err, raftstore.ErrRowUnreadable) {
			err = o.sendDamagedRow(ctx, key, locations[index])
		} else if err == nil {
			err = o.addRow(ctx, &chunk, key, value)
		}
		if err != nil {
			return err
		}
	}
	if len(chunk.rows) > 0 {
		_, err = o.sendChunk(ctx, chunk)
	}
	return err
}

// recoverRow is rows.Group.RecoverRow, but fails if the row has been deleted. The next transfer then has a newer
// state, and omits the rows of this one.
func (o *outgoingTransfer) recoverRow(ctx context.Context, key, location []byte, cause error) ([]byte, error) {
	// The row may have moved to another file.
	if value, err := o.group.rows.ReadLocalRow(key); !errors.Is(err, raftstore.ErrRowUnreadable) {
		return value, err
	}
	return o.group.rows.RecoverRow(ctx, key, location, cause)
}

// sendDamagedRow lets the transfer continue without a row, so that the receiver gets a copy of all others.
func (o *outgoingTransfer) sendDamagedRow(ctx context.Context, key, location []byte) error {
	digest, err := raftstore.NewRowDigest(key, location)
	if err != nil {
		return err
	}
	confirmations, err := o.sendChunk(ctx, snapshotChunk{DamagedRows: []raftstore.RowDigest{digest}})
	if err == nil && len(confirmations) == 0 {
		return fmt.Errorf("row %x is damaged, which the receiver's release cannot record", key)
	}
	return err
}

func (o *outgoingTransfer) sendKeys(ctx context.Context, reader *Reader) error {
	var chunk snapshotChunk
	err := reader.Scan(nil, nil, func(key, value []byte) (bool, error) { return true, o.addRow(ctx, &chunk, key, value) })
	chunk.IsLast = true
	if err == nil {
		_, err = o.sendChunk(ctx, chunk)
	}
	return err
}

// addRow copies a row to chunk. It sends and empties a full chunk.
func (o *outgoingTransfer) addRow(ctx context.Context, chunk *snapshotChunk, key, value []byte) (err error) {
	chunk.rows = protowire.AppendBytes(protowire.AppendBytes(chunk.rows, key), value)
	if len(chunk.rows) >= snapshotChunkSize {
		_, err = o.sendChunk(ctx, *chunk)
		chunk.rows = chunk.rows[:0]
	}
	return err
}

func (o *outgoingTransfer) sendChunk(ctx context.Context, chunk snapshotChunk) (isMissing []bool, err error) {
	o.group.service.waitForChunk(ctx, o.group.id, &chunk)
	chunk.TransferID, chunk.Sequence = o.id, o.nextSequence
	o.nextSequence++
	for deadline := time.Now().Add(chunkRetryTimeout); ; {
		response, err := o.sendMessage(ctx, &chunk, chunk.rows)
		if err == nil {
			return response.IsMissing, nil
		}
		// A transfer without progress gives up its slot at once, because the peer may be down.
		if chunk.Sequence == 0 || isTransferRejection(err) || time.Now().After(deadline) ||
			host.Sleep(ctx, chunkRetryDelay) != nil {
			return nil, err
		}
	}
}

// waitForChunk paces a shard's snapshot, on its sender and on its receiver.
func (s *Service) waitForChunk(ctx context.Context, id GroupID, chunk *snapshotChunk) {
	if id != MetadataGroup {
		s.config.Gate.WaitForTransfer(ctx, int64(len(chunk.rows)))
	}
}

// isTransferRejection reports whether the receiver has ended the transfer. A peer's error arrives as text.
func isTransferRejection(err error) bool {
	return slices.ContainsFunc([]error{errSnapshotSuperseded, errNoSpaceForSnapshot, errCopyNotNeeded, errMessageFenced},
		func(rejection error) bool { return strings.Contains(err.Error(), rejection.Error()) })
}

func (o *outgoingTransfer) sendMessage(
	ctx context.Context, chunk *snapshotChunk, data []byte,
) (*deliveryResponse, error) {
	request := &delivery{Chunk: chunk, SourceLast: o.sourceLast, fencingEpoch: o.fencingEpoch}
	request.HasEntryKinds = o.group.service.hasFormatVersion6.Load()
	message := request.appendMessage(nil, envelope{Group: o.group.id}, o.message)
	return o.group.service.sendDelivery(ctx, bulkMethod, o.peer, o.address, request, message, data)
}
