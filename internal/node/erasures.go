package node

import (
	"context"

	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/erasuresearch"
	"flowdedup/internal/query/recovery"
)

func (n *Node) startErasureSearch(clients query.Clients) {
	n.startComponent("erasure search", func(ctx context.Context) error {
		return erasuresearch.Run(ctx, erasuresearch.Config{
			Clients: clients, Node: n.ID, View: n.metadata, Queries: n.queries, Commit: n.metadata.Admin.AdvanceErasures,
			Transport: n.transport, Logger: n.Logger,
		})
	})
}

// matchLateSpans implements archivelink.Config.MatchLateSpans.
func (n *Node) matchLateSpans(
	ctx context.Context, erasures *erasure.Set, window model.TraceKey,
) (isMatch bool, _ error) {
	err := n.queries.RunRequest(ctx, func(ctx context.Context, request *query.Request) (err error) {
		isMatch, err = recovery.MatchLateSpans(ctx, request, erasures, window)
		return err
	})
	return isMatch, err
}
