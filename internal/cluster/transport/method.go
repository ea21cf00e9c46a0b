package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
)

// Lane selects one of the connections to a peer, so that large frames do not delay urgent ones.
type Lane uint8

// The lanes. Each is dialled on first use.
const (
	ControlLane Lane = iota // heartbeats, votes and other small messages
	AppendLane              // stream appends, which clients wait for
	BulkLane                // indexes, span bodies, log entries and snapshots
	probeLane               // Transport.ProbePeer
)

// Method is a remote procedure. Its messages are encoded by package codec.
type Method[Request, Response any] struct {
	// Name is unique in the program and part of the wire format.
	Name string
	Lane Lane
	// ExtraHoldTime is how much longer than an epoch a working handler may wait before it responds.
	ExtraHoldTime time.Duration
	// IsCancellable ends the handler's context when the caller's is cancelled, unless the call takes a detour.
	IsCancellable bool
	// IsAnonymous omits the cluster ID from the request, so that a node of any cluster answers.
	IsAnonymous bool
	// IsDiscovery exempts the method from Transport.SetDiscoveryOnly.
	IsDiscovery bool
	// AllowsRemovedCaller exempts the method from Transport.EnableCallerCheck.
	AllowsRemovedCaller bool
}

// Empty is a message without content.
type Empty struct{}

// Attachment is embedded in a message to carry bytes that bypass the codec.
type Attachment struct {
	// Parts is set by the sender and written without a copy. The parts of a response are passed to
	// bufferpool.Put afterwards; the parts of a request remain the caller's.
	Parts [][]byte `cbor:"-"`
	// Data is the concatenation of Parts at the receiver. In a request it is valid until the handler
	// returns. In a response it belongs to the caller, who may pass it to bufferpool.Put.
	Data []byte `cbor:"-"`
}

func (a *Attachment) getAttachment() *Attachment { return a }

type attachmentCarrier interface{ getAttachment() *Attachment }

// Call runs the method on peer, without retries. It returns when ctx ends, and the
// handler's context has the same timeout. After an error the handler may or may not have run.
func (m Method[Request, Response]) Call(
	ctx context.Context, t *Transport, peer Peer, request *Request,
) (*Response, error) {
	if t.isDiscoveryOnly.Load() && !m.IsDiscovery {
		return nil, fmt.Errorf("%s on %s: %w: %w", m.Name, peer.Address, ErrNotSent, errDiscoveryOnly)
	}
	outgoing := m.encodeRequest(request)
	outgoing.nodeHash = hashNode(peer.Node)
	incoming, err := t.callPeer(ctx, route{address: peer.Address, lane: m.Lane}, outgoing)
	if err != nil {
		return nil, fmt.Errorf("%s on %s: %w", m.Name, peer.Address, err)
	}
	return decodeMessage[Response](incoming)
}

// CallWithTimeout is Call with ctx limited to timeout.
func (m Method[Request, Response]) CallWithTimeout(
	ctx context.Context, timeout time.Duration, t *Transport, peer Peer, request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return m.Call(ctx, t, peer, request)
}

// Handle registers the method's handler on t. Handlers run concurrently, so concurrent calls have
// no order. Only the text of a handler's error reaches the caller: outcomes that the caller must
// distinguish belong in Response.
func (m Method[Request, Response]) Handle(t *Transport, handle func(context.Context, *Request) (*Response, error)) {
	added := handler{
		isBulk: m.Lane == BulkLane, isCancellable: m.IsCancellable,
		allowsRemovedCaller: m.IsDiscovery || m.AllowsRemovedCaller,
	}
	added.run = func(ctx context.Context, incoming *frame) (*frame, error) {
		if t.isDiscoveryOnly.Load() && !m.IsDiscovery {
			return nil, errDiscoveryOnly
		}
		request, err := decodeMessage[Request](incoming)
		if err != nil {
			return nil, err
		}
		response, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return encodeMessage(response), nil
	}
	t.registerHandler(m.Name, m.getID(), added)
}

func (m Method[Request, Response]) getID() uint32 { return uint32(xxh3.HashString(m.Name)) }

func (m Method[Request, Response]) encodeRequest(request *Request) *frame {
	encoded := encodeMessage(request)
	encoded.method, encoded.extraHoldTime, encoded.isCancellable = m.getID(), m.ExtraHoldTime, m.IsCancellable
	encoded.isAnonymous = m.IsAnonymous
	return encoded
}

func encodeMessage(message any) *frame {
	encoded := &frame{body: codec.Encode(message)}
	if carrier, ok := message.(attachmentCarrier); ok {
		encoded.attachment.Parts = carrier.getAttachment().Parts
	}
	return encoded
}

func decodeMessage[Message any](incoming *frame) (*Message, error) {
	if incoming.isBodyPooled {
		defer bufferpool.Put(incoming.body)
	}
	message := new(Message)
	if err := codec.Decode(incoming.body, message); err != nil {
		return nil, err
	}
	if carrier, ok := any(message).(attachmentCarrier); ok {
		carrier.getAttachment().Data = incoming.attachment.Data
	}
	return message, nil
}
