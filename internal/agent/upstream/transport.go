// Package upstream delivers an agent's requests to the nodes of a cluster.
//
// A Pool has two slots: a primary, usually in the agent's zone, and a standby in another zone. The standby replaces a
// primary that fails, until that has restarted. Any other move follows the advice of the nodes
// (package agentapi). The Pool reaches a node only through Session, so nothing outside of grpc.go and frames.go depends
// on the protocol.
//
// Invariants:
//   - A failure is a refusal only if no attempt may have been saved.
//   - All connections lead to one incarnation. Only an endpoint changes it, and only while none of its nodes answers.
//   - Every attempt carries a deadline for its arrival, if its node can enforce one.
//   - While the nodes refuse, the rate of an agent's attempts and dials does not depend on its load.
//   - While a request is pending on a node that responds, it is repeated only within the repeat budget, and never on a
//     node that reports overload.
package upstream

import (
	"context"
	"time"

	"flowdedup/internal/ingest"
	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/platform/model"
)

// Dialer connects to the node at address, whose certificate has serverName. ctx bounds only the call.
type Dialer func(ctx context.Context, address, serverName string) (Session, error)

// Payload is the content of a request.
type Payload struct {
	// Data is an uncompressed ExportTraceServiceRequest. Frame, unless nil, is another encoding of it.
	Data  []byte
	Frame *frame.Frame
	// ReplayHeader is the value of agentapi.ReplayHeader, or empty.
	ReplayHeader string
}

// Session is a connection to one node. It is safe for concurrent use.
type Session interface {
	// Export makes one attempt to save payload, whose Data it does not refer to after it returns. Unless
	// arrivalDeadline is zero, the node refuses the request after that time.
	Export(ctx context.Context, payload Payload, arrivalDeadline model.Time) Result
	// Probe returns the node's state. Its Window is zero if the node does not serve agentapi.TopologyMethod.
	// formerTime is for the agentapi.TopologyRequest.
	Probe(ctx context.Context, formerTime model.Time) (agentapi.Topology, error)
	// WaitForEnd follows a successful Probe. It returns when the connection breaks, when the node asks for a
	// reconnection, or when ctx ends.
	WaitForEnd(ctx context.Context)
	// HasOldCredentials reports whether a new session would present other credentials.
	HasOldCredentials() bool
	// Close fails the calls in progress.
	Close()
}

// Outcome says whether an attempt was saved, and whether another can be.
type Outcome uint8

const (
	// Acknowledged means saved, except for the rejected spans.
	Acknowledged Outcome = iota
	// Refused means not saved, because of the node or the connection.
	Refused
	// Limited means not saved, because of the limit of the request's service.
	Limited
	// Rejected means that no node saves the request.
	Rejected
	// Unconfirmed means possibly saved.
	Unconfirmed
	// Postponed means not saved, because other requests precede one with a ReplayHeader.
	Postponed
)

// Result is the result of an attempt, or of all attempts of a request.
type Result struct {
	ingest.Acknowledgement
	Outcome Outcome
	// Err has a gRPC status. It is nil only if the Outcome is Acknowledged.
	Err error
	// RetryDelay is the node's hint, or zero.
	RetryDelay time.Duration
	// LeaveRate is the value of agentapi.LeaveHeader.
	LeaveRate float64
	// LimitedServices is the value of agentapi.LimitedHeader.
	LimitedServices []string
}
