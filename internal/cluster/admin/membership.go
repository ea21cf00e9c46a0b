package admin

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// SetDraining starts or cancels the handover of node's work. See MemberStatus.IsDrained.
func (c *Client) SetDraining(ctx context.Context, node model.NodeID, isDraining bool) error {
	_, err := c.config.ExecuteOperation(ctx,
		control.Operation{SetDraining: &control.DrainChange{Node: node, IsDraining: isDraining}})
	return err
}

// RemoveNode makes a drained node close its OTLP ports and leave the cluster once its last streams are copied.
// It waits for that, even if node is this node, whose process then stops.
func (c *Client) RemoveNode(ctx context.Context, node model.NodeID) error {
	if _, err := c.config.ExecuteOperation(ctx, control.Operation{RemoveNode: &node}); err != nil {
		return err
	}
	if node == c.config.Self.Process.Node {
		// A node can learn of its removal from a record, and then never has a state without itself.
		return notify.Wait(ctx, c.config.Removed)
	}
	return c.config.WaitForState(ctx, func(state *state.State) bool { return state.Members[node] == nil })
}
