package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/workqueue"
)

const (
	// maxOutboxSize bounds the messages queued for one peer and lane. Raft repeats those that are dropped.
	maxOutboxSize   = 64 << 20
	maxDeliverySize = 2 << 20
	// A delivery times out after deliveryTimeout plus its transmission time at minBytesPerSecond.
	deliveryTimeout   = 2 * time.Second
	minBytesPerSecond = 128 << 10
)

type deliveryMethod = transport.Method[delivery, deliveryResponse]

var (
	controlMethod = deliveryMethod{Name: "consensus.v1.DeliverControl", Lane: transport.ControlLane}
	bulkMethod    = deliveryMethod{Name: "consensus.v1.DeliverBulk", Lane: transport.BulkLane}
)

// delivery carries Raft messages of any groups from one node to another.
type delivery struct {
	// Attachment holds the messages, followed by the data of Chunk.
	transport.Attachment
	From, To    model.NodeID
	FromAddress string
	// FencingToken must equal the receiver's current token for From. Only a running process learns a
	// new token, so changing it rejects the delayed messages of the sender's earlier processes.
	FencingToken uint64
	Envelopes    []envelope
	// Chunk, if set, belongs to the only message, a MsgSnap.
	Chunk *snapshotChunk `cbor:",omitempty"`
	// SourceLast, if set, is the sender's last log position, and the only message is part of a log copy.
	SourceLast *raftstore.Position `cbor:",omitempty"`
	// ReadsWriteDelay is false for an earlier release, which takes every replica that responds for active.
	ReadsWriteDelay bool `cbor:",omitempty"`
	// HasEntryKinds is false if the entries have format version 5.
	HasEntryKinds bool `cbor:",omitempty"`
	// fencingEpoch is that in which the oldest message was created.
	fencingEpoch uint64
}

type envelope struct {
	_               struct{} `cbor:",toarray"`
	Group           GroupID
	ReplicatedIndex uint64
	Size            uint32
}

type deliveryResponse struct {
	// FencingToken differs from that of the request if the delivery was rejected.
	FencingToken uint64
	Space        reportedSpace
	// IsMissing answers snapshotChunk.OfferedKeys.
	IsMissing []bool `cbor:",omitempty"`
}

type outgoingMessage struct {
	envelope
	message      *raftpb.Message
	sender       *replica
	fencingEpoch uint64
	address      string
}

// peerState is this node's state for another node. The event loop owns all but outgoingToken.
type peerState struct {
	node    model.NodeID
	address string
	// runID is that of the peer's latest probe. incomingToken changes with it.
	runID         uint64
	incomingToken uint64
	outgoingToken atomic.Uint64
	control, bulk outbox
}

// outbox sends messages in order, with one call in flight.
type outbox struct {
	// staged collects messages until the end of an iteration of the event loop in which isDue, or until the next tick.
	staged      []outgoingMessage
	isDue       bool
	queue       *workqueue.Queue[outgoingMessage]
	queuedBytes atomic.Int64
	// stagedCount counts all messages, and finishedCount those that have been delivered or dropped.
	stagedCount, finishedCount atomic.Int64
}

// waitForDelivery returns once the messages that are staged now have been delivered or dropped.
func (o *outbox) waitForDelivery(ctx context.Context) (err error) {
	const pollInterval = 10 * time.Millisecond
	for count := o.stagedCount.Load(); err == nil && o.finishedCount.Load() < count; {
		err = host.Sleep(ctx, pollInterval)
	}
	return err
}

func (s *Service) getPeer(node model.NodeID) *peerState {
	peer := s.peers[node]
	if peer == nil {
		peer = &peerState{node: node}
		peer.control.queue = workqueue.New(&s.workers, func(messages []outgoingMessage) {
			s.sendMessages(peer, &peer.control, controlMethod, messages)
		})
		peer.bulk.queue = workqueue.New(&s.workers, func(messages []outgoingMessage) {
			s.sendMessages(peer, &peer.bulk, bulkMethod, messages)
		})
		s.peers[node] = peer
	}
	return peer
}

func (m outgoingMessage) getQueuedSize() int64 { return int64(m.Size) + entryOverhead }

func (s *Service) stageMessage(sender *replica, message *raftpb.Message) {
	peer := sender.getPeer(message.GetTo())
	box := &peer.control
	if message.GetType() == raftpb.MsgApp && sender.group.id != MetadataGroup {
		box = &peer.bulk
	}
	if box.queuedBytes.Load() > maxOutboxSize || box == &peer.bulk && sender.isPausedForSpace(message.GetTo()) ||
		sender.isWithheld(message) {
		sender.node.ReportUnreachable(message.GetTo())
		return
	}
	if len(box.staged) == 0 {
		s.stagedOutboxes = append(s.stagedOutboxes, box)
	}
	header := envelope{Group: sender.group.id, ReplicatedIndex: sender.replicatedIndex, Size: uint32(proto.Size(message))}
	outgoing := outgoingMessage{
		envelope: header, message: message, sender: sender, address: peer.address, fencingEpoch: s.fencingEpoch.Load(),
	}
	box.staged = append(box.staged, outgoing)
	// No read waits for a heartbeat without a context, so its response can share the call of this node's own heartbeats.
	box.isDue = box.isDue || message.GetType() != raftpb.MsgHeartbeatResp || len(message.Context) > 0
	box.stagedCount.Add(1)
	box.queuedBytes.Add(outgoing.getQueuedSize())
}

func (s *Service) flushMessages(isTick bool) {
	s.stagedOutboxes = slices.DeleteFunc(s.stagedOutboxes, func(box *outbox) bool {
		if !box.isDue && !isTick {
			return false
		}
		box.queue.PushItems(box.staged...)
		clear(box.staged)
		box.staged, box.isDue = box.staged[:0], false
		return true
	})
}

// sendMessages delivers messages in as few calls as possible, and drops the rest after a failed call.
func (s *Service) sendMessages(peer *peerState, box *outbox, method deliveryMethod, messages []outgoingMessage) {
	var queuedSize int64
	for _, outgoing := range messages {
		queuedSize += outgoing.getQueuedSize()
	}
	defer box.queuedBytes.Add(-queuedSize)
	defer box.finishedCount.Add(int64(len(messages)))
	for len(messages) > 0 {
		count, size := 1, int(messages[0].Size)
		for ; count < len(messages) && size+int(messages[count].Size) <= maxDeliverySize; count++ {
			size += int(messages[count].Size)
		}
		request, data := &delivery{HasEntryKinds: s.hasFormatVersion6.Load()}, bufferpool.Get(size)[:0]
		for _, outgoing := range messages[:count] {
			data = request.appendMessage(data, outgoing.envelope, outgoing.message)
		}
		request.fencingEpoch = messages[0].fencingEpoch
		_, err := s.sendDelivery(s.lifetime, method, peer, messages[count-1].address, request, data)
		bufferpool.Put(data)
		if err != nil {
			s.postEvent(func() { reportUnreachable(messages) })
			return
		}
		messages = messages[count:]
	}
}

// appendMessage appends message to data, and header with its size to d.Envelopes.
func (d *delivery) appendMessage(data []byte, header envelope, message *raftpb.Message) []byte {
	extended := d.encodeMessage(data, message)
	header.Size = uint32(len(extended) - len(data))
	d.Envelopes = append(d.Envelopes, header)
	return extended
}

func reportUnreachable(messages []outgoingMessage) {
	for _, outgoing := range messages {
		if outgoing.sender.isRunning() {
			outgoing.sender.node.ReportUnreachable(outgoing.message.GetTo())
		}
	}
}

// sendDelivery completes request and sends it with parts attached, repeating it if the fencing token has changed.
func (s *Service) sendDelivery(
	ctx context.Context, method deliveryMethod, peer *peerState, address string, request *delivery, parts ...[]byte,
) (*deliveryResponse, error) {
	timeout := deliveryTimeout
	if request.isTransfer() {
		timeout += 2 * writeStallTimeout
	}
	for _, part := range parts {
		timeout += time.Duration(len(part)) * time.Second / minBytesPerSecond
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request.From, request.FromAddress = s.config.Process.Node, s.config.Address
	request.To, request.Parts, request.ReadsWriteDelay = peer.node, parts, true
	for {
		// In this order, the token precedes the probes of any later epoch.
		request.FencingToken = peer.outgoingToken.Load()
		if request.fencingEpoch != s.fencingEpoch.Load() {
			return nil, errMessageFenced
		}
		response, err := method.Call(ctx, s.config.Transport, transport.Peer{Node: peer.node, Address: address}, request)
		if err != nil {
			return nil, err
		}
		s.space.recordReport(peer.node, response.Space)
		if response.FencingToken == request.FencingToken {
			return response, nil
		}
		peer.outgoingToken.Store(response.FencingToken)
	}
}

func (s *Service) handleDelivery(ctx context.Context, request *delivery) (*deliveryResponse, error) {
	if request.To != s.config.Process.Node {
		return nil, fmt.Errorf("delivery for node %q reached node %q", request.To, s.config.Process.Node)
	}
	messages, err := request.decodeMessages()
	if err != nil {
		return nil, err
	}
	if request.Chunk != nil {
		s.waitForChunk(ctx, request.Envelopes[0].Group, request.Chunk)
	}
	return callEventLoop(ctx, s, func(reply func(*deliveryResponse, error)) {
		peer := s.getPeer(request.From)
		response := &deliveryResponse{FencingToken: peer.incomingToken, Space: s.space.getReportedSpace()}
		if request.FencingToken != peer.incomingToken {
			reply(response, nil)
			return
		}
		peer.address = request.FromAddress
		if request.isTransfer() {
			s.receiveTransfer(request, messages[0], func(isMissing []bool, err error) {
				response.IsMissing = isMissing
				reply(response, err)
			})
			return
		}
		for index, message := range messages {
			if r := s.resolveRecipient(request.Envelopes[index].Group, request, message); r != nil {
				r.receiveMessage(message)
				if isFromLeader(message) {
					r.replicatedIndex = request.Envelopes[index].ReplicatedIndex
				}
			}
		}
		reply(response, nil)
	})
}

// receiveTransfer handles the only message of request, which an outgoingTransfer has sent.
func (s *Service) receiveTransfer(request *delivery, message *raftpb.Message, reply transferReply) {
	r := s.resolveRecipient(request.Envelopes[0].Group, request, message)
	if r == nil {
		reply(nil, errors.New("replica is not ready for a snapshot or log copy"))
		return
	}
	// A snapshot of several chunks takes much space beside the state that it replaces.
	if chunk := request.Chunk; r.group.id != MetadataGroup && chunk != nil && !chunk.IsLast && len(chunk.rows) > 0 &&
		s.store.IsExhausted() {
		reply(nil, errNoSpaceForSnapshot)
		return
	}
	if request.SourceLast != nil {
		if err := r.acceptCopyMessage(message, *request.SourceLast); err != nil {
			reply(nil, err)
			return
		}
	}
	if request.Chunk != nil {
		r.receiveChunk(request.Chunk, message, reply)
		return
	}
	r.receiveMessage(message)
	r.processReady()
	s.writes.PushItems(logWrite{onDurable: func() { reply(nil, nil) }})
}

func (d *delivery) isTransfer() bool { return d.Chunk != nil || d.SourceLast != nil }

// decodeMessages parses the attachment. Neither the result nor Chunk references it.
func (d *delivery) decodeMessages() ([]*raftpb.Message, error) {
	messages, data := make([]*raftpb.Message, len(d.Envelopes)), d.Data
	for index, header := range d.Envelopes {
		if int(header.Size) > len(data) {
			return nil, fmt.Errorf("message of %d bytes exceeds the remaining %d bytes", header.Size, len(data))
		}
		messages[index] = new(raftpb.Message)
		if err := proto.Unmarshal(data[:header.Size], messages[index]); err != nil {
			return nil, err
		}
		if (messages[index].GetType() == raftpb.MsgSnap) != (d.Chunk != nil) {
			return nil, errors.New("a snapshot chunk and a MsgSnap must be delivered together")
		}
		d.convertEntries(messages[index])
		data = data[header.Size:]
	}
	if d.isTransfer() && len(messages) != 1 {
		return nil, fmt.Errorf("delivery of a snapshot or log copy has %d messages instead of 1", len(messages))
	}
	if d.Chunk == nil {
		return messages, nil
	}
	return messages, d.Chunk.decodeRows(data)
}

// resolveRecipient returns the addressee of message, or nil if it cannot process messages. An ID above
// the local one belongs to a committed membership, so an empty replica is created for it.
func (s *Service) resolveRecipient(id GroupID, request *delivery, message *raftpb.Message) *replica {
	group := s.startedGroups[id]
	if group == nil || group.placement.excludesNode(request.From) {
		return nil
	}
	// Removed replicas that were restored together can elect a leader, whose IDs and terms collide with the group's.
	if group.replica != nil && group.record.Membership.HasRemoved(message.GetFrom()) {
		return nil
	}
	if message.GetTo() > group.record.ID {
		group.resetReplica(raftstore.Record{ID: message.GetTo()})
	}
	r := group.replica
	if r == nil || r.id != message.GetTo() {
		return nil
	}
	r.senders[message.GetFrom()] = request.From
	if r.node == nil || r.isStalled && !r.isUsableWhileStalled(request, message) {
		return nil
	}
	return r
}

// isWithheld reports whether message has an entry that lacks a row. Raft repeats it later.
func (r *replica) isWithheld(message *raftpb.Message) bool {
	index := slices.IndexFunc(message.Entries, func(e *raftpb.Entry) bool {
		return raftstore.GetKind(e) == raftstore.WithheldEntry
	})
	if index < 0 {
		return false
	}
	if r.group.rows.GetDamage().LostCount > 0 && message.Entries[index].GetIndex() > r.group.record.Commit {
		// No other member has the entry, so they can continue only without this log.
		r.postEvent(func() { r.group.discardReplica(raftstore.ErrRowLost) })
	}
	return true
}
