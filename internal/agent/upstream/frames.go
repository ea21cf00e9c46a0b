package upstream

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/agent/grpcclient"
	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp/frame"
)

// frameSession is the state with which a grpcSession sends frames.
type frameSession struct {
	frame.Session
	isOffered atomic.Bool
	// hasFailed is true once the connection has turned out to lead to several nodes, or a node has not understood a frame.
	hasFailed atomic.Bool
	// hasLoggedError is true after the first agentapi.ErrorHeader.
	hasLoggedError atomic.Bool
}

func (f *frameSession) isUsable() bool { return f.isOffered.Load() && !f.hasFailed.Load() }

// updateFrameOffer follows each topology.
func (s *grpcSession) updateFrameOffer(topology agentapi.Topology) {
	if topology.FrameVersion == frame.Version {
		s.config.Encoder.SetTagKeys(topology.TagKeys)
	}
	s.frames.isOffered.Store(topology.FrameVersion == frame.Version)
}

// exportFrame returns false if the node has not saved encoded, and may accept its request as OTLP.
func (s *grpcSession) exportFrame(
	ctx context.Context, request grpcclient.Request, encoded *frame.Frame,
) (result Result, isFinal bool) {
	message := s.frames.BuildMessage(encoded)
	result = s.sendMessage(ctx, request, message)
	if status.Code(result.Err) == codes.FailedPrecondition {
		s.frames.DiscardIDs(message)
		result = s.sendMessage(ctx, request, frame.BuildCompleteMessage(encoded))
	}
	if status.Code(result.Err) == codes.ResourceExhausted { // The compressed request may be smaller.
		return result, false
	}
	if result.Outcome == Rejected || status.Code(result.Err) == codes.Unimplemented {
		s.stopFrames(result.Err)
		return result, false
	}
	return result, true
}

func (s *grpcSession) sendMessage(ctx context.Context, request grpcclient.Request, message frame.Message) Result {
	request.Method, request.Message = agentapi.FrameMethod, [2][]byte{message.Header, message.Record}
	response, err := s.client.Invoke(ctx, request)
	if err == nil {
		receipt, size := protowire.ConsumeBytes(response.Message)
		response.Message = response.Message[max(size, 0):]
		if err := errors.Join(protowire.ParseError(size), s.frames.AddReceipt(message, receipt)); err != nil {
			s.stopFrames(err)
		}
		s.logNodeError(response)
	}
	return classifyResponse(response, err)
}

func (s *grpcSession) logNodeError(response grpcclient.Response) {
	for _, field := range response.Fields {
		if field.Name == agentapi.ErrorHeader && !s.frames.hasLoggedError.Swap(true) {
			s.config.Logger.Error("a node refuses templates", "address", s.address, "error", field.Value)
		}
	}
}

func (s *grpcSession) stopFrames(cause error) {
	if !s.frames.hasFailed.Swap(true) {
		s.config.Logger.Info("sending OTLP instead of frames on a connection", "address", s.address, "cause", cause)
	}
}
