package registry

import (
	"context"
	"math"
	"slices"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/shape"
)

var findAdjacentMethod = newReadMethod[scan, page[uint64]]("registry.FindAdjacentOperations")

// VisitAdjacentOperations passes the results of shape.ListAdjacentOperations for the services that the name of a limit
// stands for, in the announced flows of shard, to visit. It needs model.FormatVersion5.
func (c *Client) VisitAdjacentOperations(
	ctx context.Context, shard model.Shard, limitName string, visit func([]uint64) error,
) error {
	rows := scan{Lower: newKey(flowTable), Upper: newKey(flowTable).getEnd(), LimitName: limitName}
	return visitPages(ctx, c, findAdjacentMethod, shard, rows, visit)
}

func (s *Snapshot) findAdjacentOperations(rows scan) (result page[uint64]) {
	isSelected := func(service string) bool { return quota.IsNamedBy(service, rows.LimitName) }
	result.Next = s.visitFlowShapes(rows, model.TimeRange{To: math.MaxInt64}, isFlowAnnounced, func(flow *shape.Shape) {
		result.Items = flow.ListAdjacentOperations(result.Items, isSelected)
	})
	slices.Sort(result.Items)
	result.Items = slices.Compact(result.Items)
	return result
}
