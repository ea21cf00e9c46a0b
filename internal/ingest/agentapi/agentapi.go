// Package agentapi defines what the OTLP ports of nodes and agents add to OTLP (docs/formats/agent-protocol.md).
package agentapi

import (
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
)

// TopologyMethod is the gRPC method that answers a TopologyRequest with a Topology. Package codec encodes both.
const TopologyMethod = "/flowdedup.agent.v1.Cluster/GetTopology"

// FrameMethod is the gRPC method that takes a frame of package frame in place of an OTLP request. Its response is the
// frame's receipt after its size as a varint, and then the ExportTraceServiceResponse.
const FrameMethod = "/flowdedup.agent.v1.Cluster/ExportFrame"

// Times in headers are cluster time in Unix milliseconds.
const (
	// DeadlineHeader has the latest arrival time with which a node may save a gRPC request.
	DeadlineHeader = "flowdedup-deadline-ms"
	// ArrivalHeader has the arrival time of an acknowledged request.
	ArrivalHeader = "flowdedup-arrival-ms"
	// AttemptsHeader has the number of an agent's attempts that may have been saved, if there are several. A failure has
	// it too.
	AttemptsHeader = "flowdedup-attempts"
	// LeaveHeader has the share of its agents that a node asks to leave in each second. It is absent if that is zero.
	LeaveHeader = "flowdedup-leave-rate"
	// LimitedHeader has HashService of each service that a partial success has rejected, before and after masking,
	// separated by spaces. It is absent if there are more than MaxLimitedServices.
	LimitedHeader = "flowdedup-limited"
	// ErrorHeader says why the node has refused definitions of a frame, whose spans it has saved nevertheless.
	ErrorHeader = "flowdedup-error"
	// ReplayHeader marks a request from an agent's spool that new spans precede.
	ReplayHeader = "flowdedup-replay"
	// SpooledHeader is "true" if an agent has acknowledged the request from its spool.
	SpooledHeader = "flowdedup-spooled"
)

// MaxLimitedServices bounds LimitedHeader.
const MaxLimitedServices = 64

// HashService returns the element of LimitedHeader for a service.name.
func HashService(name string) string {
	return strconv.FormatUint(xxh3.HashString(quota.NormalizeName(name)), 16)
}

// TopologyRequest describes an agent.
type TopologyRequest struct {
	Zone string
	// FormerTime, unless zero, is the latest time at which the agent's previous incarnation has accepted spans.
	FormerTime model.Time `cbor:",omitempty"`
}

// Topology is one node's description of itself and of its cluster.
type Topology struct {
	ClusterID uint64
	// IncarnationID equals ClusterID until the first restore. A node of format version 6 sends none.
	IncarnationID uint64
	// Time is the node's cluster time, between the request and the response.
	Time   model.Time
	Window time.Duration
	Self   Node
	// IsAvailable is false while the node refuses every request or drains.
	IsAvailable  bool
	IsOverloaded bool
	// Nodes is a sample of the live members that neither drain nor refuse, in the order in which to try them.
	Nodes []Node
	// FrameVersion is that of the frames that the node takes, or zero. TagKeys then has the cluster's current ones.
	FrameVersion int
	TagKeys      []string
	Replay       Replay
}

// Node is a member of the cluster.
type Node struct {
	ID   model.NodeID
	Zone string
	// Address is that of OTLP/gRPC.
	Address string
}
