package metadata

import (
	"context"
	"errors"

	"flowdedup/internal/model"
)

// Errors with which Run stops the node. Restarting the process does not resolve them.
var (
	ErrRemoved    = errors.New("this node was removed from the cluster")
	ErrSuperseded = errors.New("another process has registered with this node's ID")
)

// ErrRejected matches the error of an operation that is invalid in the current state. Any other
// error of an operation means that the metadata is unavailable and the outcome is unknown.
var ErrRejected = errors.New("rejected")

// Service is a node's membership in the cluster. It implements StreamCatalog.
type Service struct{ StreamCatalog }

// New validates config and registers the peer methods.
func New(config Config) (*Service, error) { return nil, errors.ErrUnsupported }

// Run creates or joins the cluster and follows the metadata until ctx ends, then returns nil.
func (s *Service) Run(ctx context.Context) error { return errors.ErrUnsupported }

// WaitUntilJoined returns nil once this process is a member. The View is valid from then on.
func (s *Service) WaitUntilJoined(ctx context.Context) error { return errors.ErrUnsupported }

// SetStatusSource sets the function that each heartbeat calls. getStatus must not block.
func (s *Service) SetStatusSource(getStatus func() NodeStatus) {}

// GetClusterStatus asks the leader for the status of the cluster.
func (s *Service) GetClusterStatus(ctx context.Context) (*ClusterStatus, error) {
	return nil, errors.ErrUnsupported
}

// GetCounters returns the current cluster-wide ingest totals.
func (s *Service) GetCounters(ctx context.Context) (Counters, error) {
	return Counters{}, errors.ErrUnsupported
}

// SetLimits changes the limits whose fields in limits are not zero.
func (s *Service) SetLimits(ctx context.Context, limits model.Limits) error {
	return errors.ErrUnsupported
}

// IdentityChange names the identity rules to replace. A nil field keeps its latest value.
type IdentityChange struct {
	TagKeys   *[]string
	NameRules *[]model.NameRule
}

// ChangeIdentity schedules change, which the caller has validated, and returns the new rules.
func (s *Service) ChangeIdentity(ctx context.Context, change IdentityChange) (*model.IdentityRules, error) {
	return nil, errors.ErrUnsupported
}

// SetDraining starts or cancels the handover of node's work. See MemberStatus.IsDrained.
func (s *Service) SetDraining(ctx context.Context, node model.NodeID, isDraining bool) error {
	return errors.ErrUnsupported
}

// RemoveNode removes a drained node from the cluster.
func (s *Service) RemoveNode(ctx context.Context, node model.NodeID) error {
	return errors.ErrUnsupported
}

// DeclareLost removes unreachable nodes together with their data. It needs no quorum.
func (s *Service) DeclareLost(ctx context.Context, nodes []model.NodeID) error {
	return errors.ErrUnsupported
}

// ListFollowers returns the best follower candidates for writer, most preferred first.
func (s *State) ListFollowers(writer model.NodeID) []*Member { return nil }
