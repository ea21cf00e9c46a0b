package admin

import (
	"context"
	"slices"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// lacksMetadataReplica reports whether each node of state.MetadataGroup is among lost or responds without a replica.
func (c *Client) lacksMetadataReplica(ctx context.Context, state *state.State, lost []model.NodeID) bool {
	members := c.config.Bootstrap.LocateMembers(state).LookUpMembers(state.MetadataGroup.ListNodes())
	peers := slices.DeleteFunc(listPeers(members), func(peer consensus.Peer) bool {
		return slices.Contains(lost, peer.Node)
	})
	return c.config.Consensus.HasNoReplica(ctx, consensus.MetadataGroup, peers)
}

// substituteStateCopy returns the newest copy if state is only a record's and no replica survives, and otherwise state.
func (c *Client) substituteStateCopy(
	ctx context.Context, current *state.State, lost []model.NodeID,
) (*state.State, error) {
	if current.Version != 0 || c.config.Bootstrap.FindRecord() == nil || !c.lacksMetadataReplica(ctx, current, lost) {
		return current, nil
	}
	stored, err := c.config.Bootstrap.FetchStateCopy(ctx)
	if err != nil || stored.Version == 0 {
		return current, err
	}
	if len(lost) > 0 {
		if err := c.checkDeclaration(ctx, stored, lost); err != nil {
			return nil, err
		}
	}
	if c.lacksMetadataReplica(ctx, stored, lost) {
		stored.MetadataGroup.Voters = nil // ForceGroup then needs every member, any of which may have a newer copy.
	}
	// The restarted members know only the lost nodes. This call makes them ask this node.
	c.config.Bootstrap.AnnounceToMembers(ctx, stored)
	return stored, nil
}
