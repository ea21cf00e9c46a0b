package registry

import (
	"cmp"
	"context"
	"math"
	"slices"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/shape"
)

var findAdjacentMethod = newReadMethod[scan, page[uint64]]("registry.FindAdjacentOperations")

// AdjacencyQuery selects the services that LimitName stands for. Identity and From are for shape.NewNameHistory.
type AdjacencyQuery struct {
	LimitName string
	Identity  model.IdentityHistory
	From      model.Time
}

// VisitAdjacentOperations passes the results of shape.ListAdjacentOperations for query, in the announced flows of
// shard, to visit. It needs model.FormatVersion5.
func (c *Client) VisitAdjacentOperations(
	ctx context.Context, shard model.Shard, query AdjacencyQuery, visit func([]uint64) error,
) error {
	rows := scan{Lower: newKey(flowTable), Upper: newKey(flowTable).getEnd(), Adjacency: &query}
	return visitPages(ctx, c, findAdjacentMethod, shard, rows, visit)
}

func (s *Snapshot) findAdjacentOperations(rows scan) (result page[uint64]) {
	query := cmp.Or(rows.Adjacency, new(AdjacencyQuery))
	names := shape.NewNameHistory(query.Identity, query.From)
	isSelected := func(service string) bool { return quota.IsNamedBy(service, query.LimitName) }
	result.Next = s.visitFlowShapes(rows, model.TimeRange{To: math.MaxInt64}, selectEveryFlow, func(flow *shape.Shape) {
		result.Items = flow.ListAdjacentOperations(result.Items, isSelected, names)
	})
	slices.Sort(result.Items)
	result.Items = slices.Compact(result.Items)
	return result
}
