package registry

import (
	"context"
	"slices"
	"sync/atomic"

	"flowdedup/internal/platform/model"
)

// A leader of format version 6 tells only whether any stored window of a trace ID is erased.

var hasErasedWindowMethod = newReadMethod[model.TraceID, bool]("registry.HasErasedWindow")

func (c *Client) hasVersion6ErasedWindow(ctx context.Context, id model.TraceID) (bool, error) {
	var isErased atomic.Bool
	err := c.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		isFound, err := callShard(ctx, c, hasErasedWindowMethod, shard, id)
		isErased.CompareAndSwap(false, isFound)
		return err
	})
	return isErased.Load(), err
}

func (s *traceSnapshot) hasErasedWindow(id model.TraceID) bool {
	locations := s.resolveLocations(s.LookupTraces([]model.TraceID{id})[0].ListLocations())
	return slices.ContainsFunc(locations, func(location Location) bool {
		if location.isErased {
			return true
		}
		isErased, err := s.erasures.SelectsTrace(location.start, s.openUnerasedTrace(location))
		s.recordError(err)
		return isErased
	})
}
