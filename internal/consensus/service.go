// Package consensus runs a node's Raft groups on one Pebble store.
package consensus

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/host"
	"flowdedup/internal/model"
	"flowdedup/internal/transport"
)

// Config configures a Service.
type Config struct {
	Host host.Host
	// Directory belongs to this package alone.
	Directory string
	Process   model.Process
	// Address is this node's peer address.
	Address   string
	Transport *transport.Transport
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// Service hosts the replicas of one node.
type Service struct{}

// New opens the store if one exists and registers the peer methods.
func New(config Config) (*Service, error) { return nil, errors.ErrUnsupported }

// Run drives the replicas until ctx ends or the disk fails.
func (s *Service) Run(ctx context.Context) error { return errors.ErrUnsupported }

// GetStoredBytes returns the disk usage of the store.
func (s *Service) GetStoredBytes() int64 { return 0 }

// OpenGroup returns this node's handle of a group. Every node calls it once per group, before or
// during Run, whether or not it holds a replica. A replica found on disk starts without a placement.
func (s *Service) OpenGroup(id GroupID, machine StateMachine) *Group { return nil }

// ForceReconfiguration lets a group continue without the lost nodes. It runs on any node and is
// idempotent. If the other voters still form a quorum it does nothing and returns false.
// addresses must include at least one surviving replica.
func (s *Service) ForceReconfiguration(
	ctx context.Context, id GroupID, addresses []string, lost []model.NodeID,
) (isForced bool, err error) {
	return false, errors.ErrUnsupported
}

// FetchStatuses returns the status of every replica on the node at address. It needs no quorum.
func (s *Service) FetchStatuses(ctx context.Context, address string) ([]GroupStatus, error) {
	return nil, errors.ErrUnsupported
}

// Group is one node's handle of a Raft group.
type Group struct{}

// SetPlacement declares where the replicas belong. It is cheap, does not block, and may be called
// from the StateMachine.
func (g *Group) SetPlacement(placement Placement) {}

// Propose replicates command and returns the result of applying it. The caller must not modify
// command afterwards. After an error other than ErrNotLeader the command may still be applied.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) { return nil, ErrNotLeader }

// WaitForReadBarrier returns on the leader once every command that was committed before the call is applied.
func (g *Group) WaitForReadBarrier(ctx context.Context) error { return ErrNotLeader }

// Read is WaitForReadBarrier followed by ReadLocal, so it is linearizable.
func (g *Group) Read(ctx context.Context, read func(*Reader) error) error { return ErrNotLeader }

// ReadLocal calls read with a snapshot of the applied state, which may be stale. Without a replica
// it returns ErrNotLeader.
func (g *Group) ReadLocal(read func(*Reader) error) error { return ErrNotLeader }

// RunWhileLeader calls lead each time this node has become leader and applied all entries of earlier
// terms, with a context that ends with that leadership. It returns after ctx ends and lead has returned.
func (g *Group) RunWhileLeader(ctx context.Context, lead func(context.Context)) {}

// GetStatus returns this node's view of the group. It is cheap.
func (g *Group) GetStatus() GroupStatus { return GroupStatus{} }
