package ingest

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/platform/codec"
)

const maxTopologyRequestSize = 1 << 10

// topologyCall is a call of agentapi.TopologyMethod. It bypasses admission, so that an agent can tell an overloaded
// node from a silent one.
type topologyCall struct {
	receiver *Receiver
	message  []byte
}

func (r *Receiver) startTopologyCall(header grpcserver.Header) (grpcserver.Call, error) {
	if err := r.authorizeRequest(header); err != nil {
		return nil, r.recordFailure(err)
	}
	return &topologyCall{receiver: r}, nil
}

func (c *topologyCall) IsWaiting() bool            { return false }
func (c *topologyCall) Resume(refusal error) error { return refusal }
func (c *topologyCall) EndMessage()                {}
func (c *topologyCall) Abort()                     {}

func (c *topologyCall) BeginMessage(size int, isCompressed bool) error {
	if isCompressed || size > maxTopologyRequestSize {
		return status.Errorf(codes.InvalidArgument,
			"a topology request must be uncompressed, and at most %d bytes", maxTopologyRequestSize)
	}
	return nil
}

func (c *topologyCall) AppendData(data []byte) error {
	c.message = append(c.message, data...)
	return nil
}

func (c *topologyCall) Finish() (grpcserver.Response, error) {
	var request agentapi.TopologyRequest
	if err := codec.Decode(c.message, &request); err != nil {
		return grpcserver.Response{}, &requestError{malformed, fmt.Errorf("invalid topology request: %w", err)}
	}
	topology := c.receiver.config.GetTopology(request)
	topology.IsOverloaded = c.receiver.IsOverloaded()
	return grpcserver.Response{Message: codec.Encode(topology)}, nil
}
