package stream

import (
	"context"
	"errors"
	"fmt"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

const (
	probeTimeout = 1500 * time.Millisecond
	// maxArrivalSkew bounds the difference between a block's epoch and the follower's cluster time.
	maxArrivalSkew = appendTimeout + 2*model.MaxEpochLength
)

var (
	probeMethod   = transport.Method[transport.Empty, probeResponse]{Name: "stream.Probe", Lane: transport.ControlLane}
	appendMethod  = transport.Method[appendRequest, appendResponse]{Name: "stream.Append", Lane: transport.AppendLane}
	publishMethod = transport.Method[publishRequest, transport.Empty]{Name: "stream.Publish", Lane: transport.BulkLane}
)

type probeResponse struct {
	CanFollow bool
	CanRead   bool
}

// appendRequest carries one block as its attachment.
type appendRequest struct {
	transport.Attachment
	epochlog.Key
	// RunID identifies the follower process that the stream is bound to.
	RunID  uint64 `cbor:"Incarnation"`
	Offset int64
}

// appendResponse bounds the follower's cluster time after it has synced the block.
type appendResponse struct{ Earliest, Latest model.Time }

// publishRequest says that the stream's content is final through an epoch. The attachment, if there
// is one, is the index of IndexEpoch.
type publishRequest struct {
	transport.Attachment
	Stream     model.StreamID
	RunID      uint64 `cbor:"Incarnation"`
	Through    model.Epoch
	IndexEpoch model.Epoch
}

// probeNode also tests the connection of lane, which may still lead to a machine that has rebooted.
func (s *Service) probeNode(ctx context.Context, peer transport.Peer, lane transport.Lane) (*probeResponse, error) {
	method := probeMethod
	method.Lane = lane
	return method.CallWithTimeout(ctx, probeTimeout, s.config.Transport, peer, &transport.Empty{})
}

// isResponsive reports whether peer answers a probe, and its disk is not stalled.
func (s *Service) isResponsive(ctx context.Context, peer transport.Peer) bool {
	health, err := s.probeNode(ctx, peer, probeMethod.Lane)
	return err == nil && health.CanRead
}

// followerServer answers the writers of the streams that this node follows.
type followerServer struct{ *Service }

func (s followerServer) handleProbe(context.Context, *transport.Empty) (*probeResponse, error) {
	health := s.store.GetHealth()
	return &probeResponse{CanFollow: !health.IsFailed() && s.checkSpace() == nil, CanRead: !health.IsStalled}, nil
}

func (s *Service) checkSpace() error { return s.checkCopySpace(0, true) }

func (s followerServer) handleAppend(_ context.Context, request *appendRequest) (*appendResponse, error) {
	err := s.updateFollowedReplica(request.Stream, request.RunID, func(followed *replica) error {
		now := s.config.Catalog.GetTime()
		if start := s.config.Catalog.GetState().Settings.GetEpochStart(request.Epoch); now.Sub(start).Abs() > maxArrivalSkew {
			return fmt.Errorf("block is stamped %v, but the follower's cluster time is %v", start, now)
		}
		block := epochlog.Block(request.Data)
		if err := errors.Join(s.checkSpace(), block.Verify(request.Key, request.Offset)); err != nil {
			return err
		}
		if err := followed.appender.Append(request.Key, request.Offset, block); err != nil {
			return err
		}
		return followed.extendLog(request.Epoch, request.Offset+block.GetPaddedSize())
	})
	if err != nil {
		return nil, err
	}
	reading := s.config.Catalog.ReadClock()
	return &appendResponse{Earliest: reading.Earliest, Latest: reading.Latest}, nil
}

func (s followerServer) handlePublish(_ context.Context, request *publishRequest) (*transport.Empty, error) {
	return &transport.Empty{}, s.updateFollowedReplica(request.Stream, request.RunID, func(followed *replica) error {
		if len(request.Data) > 0 {
			key := epochlog.Key{Stream: request.Stream, Epoch: request.IndexEpoch}
			if err := s.store.WriteIndex(key, request.Data); err != nil {
				return err
			}
		}
		return followed.publishThrough(request.Through)
	})
}

// updateFollowedReplica runs update on a running replica, and stops the replica if update fails.
func (s followerServer) updateFollowedReplica(id model.StreamID, runID uint64, update func(*replica) error) error {
	if runID != s.config.Process.RunID {
		return fmt.Errorf("follower has restarted since stream %d was opened", id)
	}
	followed, err := s.replicas.getReplica(id)
	if err != nil {
		return err
	}
	if err := followed.checkRunning(); err != nil {
		return err
	}
	if err := update(followed); err != nil {
		followed.stop(err)
		return err
	}
	return nil
}
