package metadata

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// SetDraining starts or cancels the handover of node's work. See MemberStatus.IsDrained.
func (s *Service) SetDraining(ctx context.Context, node model.NodeID, isDraining bool) error {
	_, err := s.executeOperation(ctx,
		control.Operation{SetDraining: &control.DrainChange{Node: node, IsDraining: isDraining}})
	return err
}

// RemoveNode makes a drained node close its OTLP ports and leave the cluster once its last streams are copied.
// It waits for that, even if node is this node, whose process then stops.
func (s *Service) RemoveNode(ctx context.Context, node model.NodeID) error {
	if _, err := s.executeOperation(ctx, control.Operation{RemoveNode: &node}); err != nil {
		return err
	}
	if node == s.config.Self.Process.Node {
		// A node can learn of its removal from a record, and then never has a state without itself.
		return notify.Wait(ctx, s.removed)
	}
	return s.waitForState(ctx, func(state *state.State) bool { return state.Members[node] == nil })
}
