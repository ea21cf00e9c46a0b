package state

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
)

// Stream describes a replicated log.
type Stream struct {
	ID model.StreamID
	// Writer and Follower are the only processes that append to the stream.
	Writer     model.Process
	Follower   model.Process
	FirstEpoch model.Epoch
	IsSealed   bool
	// Extents is the final content of a sealed stream, in epoch order. Other epochs are empty.
	Extents []Extent
	// Copies lists the nodes that hold the stream or must fetch it. It starts as the writer and the
	// follower, in that order. While the stream is open, only declare-lost changes it.
	Copies []Copy
	// Tail is nil unless part of a sealed stream has yet to reach a second disk.
	Tail *Tail `cbor:",omitempty"`
}

// Seal is a proposal for the final content of a stream.
type Seal struct {
	Stream  model.StreamID
	Extents []Extent
	// Tail is nil if two nodes have synced all of Extents.
	Tail *Tail `cbor:",omitempty"`
	// MayHaveLostData adds the stream's unreleased lifetime to State.Losses.
	MayHaveLostData bool
}

// FindCopy returns the index of node in s.Copies, or -1.
func (s *Stream) FindCopy(node model.NodeID) int {
	return slices.IndexFunc(s.Copies, func(c Copy) bool { return c.Node == node })
}

// HasCopy reports whether s.Copies lists node.
func (s *Stream) HasCopy(node model.NodeID) bool { return s.FindCopy(node) >= 0 }

// Extent is the size of a stream's log for one epoch that has records.
type Extent struct {
	_     struct{} `cbor:",toarray"`
	Epoch model.Epoch
	Size  int64
}

// Copy is one node's replica of a stream.
type Copy struct {
	Node model.NodeID
	// IsConfirmed is true if the node's current process has found every unreleased extent of the
	// sealed stream on its disk.
	IsConfirmed bool
	// IsTailOnly is true if the node was added to hold Stream.Tail, and fetches no other extent.
	IsTailOnly bool `cbor:",omitempty"`
	// WasDropped is true for a writer or follower that is listed again, and may have deleted its files in between.
	WasDropped bool `cbor:",omitempty"`
}

// StreamCatalog is the part of the metadata that package stream uses. When a method returns nil,
// GetState already reflects the change.
type StreamCatalog interface {
	View
	// ReadClock returns GetTime with its bounds. It does not block.
	ReadClock() ClockReading
	// SynchronizeClock corrects this node's cluster time if most members contradict it. It takes a round trip.
	SynchronizeClock()
	// OpenStream registers a stream that this process writes, starting after the frontier. After an
	// error or an internal retry, streams other than the returned one may have been registered.
	OpenStream(ctx context.Context, follower model.Process) (*Stream, error)
	// SealStream fixes a stream's content. Only the first committed seal has an effect.
	SealStream(ctx context.Context, seal Seal) error
	// ConfirmTail records that this node has synced Stream.Tail. The second node's call clears that field.
	ConfirmTail(ctx context.Context, id model.StreamID) error
	// ConfirmCopy sets Copy.IsConfirmed for this node.
	ConfirmCopy(ctx context.Context, id model.StreamID) error
	// TruncateExtent shrinks an epoch of a sealed stream to extent.Size, which may be zero, and adds it to
	// State.Losses.
	TruncateExtent(ctx context.Context, id model.StreamID, extent Extent) error
}

// IsAfter reports whether e ends later in its stream than other.
func (e Extent) IsAfter(other Extent) bool {
	return e.Epoch > other.Epoch || e.Epoch == other.Epoch && e.Size > other.Size
}

// Tail is the last epochs of a sealed stream, which may hold unacknowledged requests that only one disk
// has. No assembler reads them until two nodes have synced them. Otherwise the loss of that disk would
// invalidate decisions about traces whose other spans were acknowledged. A Tail is immutable.
type Tail struct {
	FirstEpoch model.Epoch
	// Holder is the node whose current process has synced the tail, or is empty.
	Holder model.NodeID
}

// IsTailEpoch reports whether epoch is in or after s.Tail.
func (s *Stream) IsTailEpoch(epoch model.Epoch) bool {
	return s.Tail != nil && epoch >= s.Tail.FirstEpoch
}
