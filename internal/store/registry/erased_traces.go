package registry

import (
	"context"
	"slices"
	"sync/atomic"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/model"
)

var hasErasedWindowMethod = newReadMethod[model.TraceID, bool]("registry.HasErasedWindow")

// HasErasedWindow reports whether an erasure selects a stored window of id. That makes it select the late spans of id
// too, which need not match its filter.
func (c *Client) HasErasedWindow(ctx context.Context, id model.TraceID) (bool, error) {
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

// HasErasedContent reports whether erasures select the trace at location, and it has something for them to remove.
func (s *packSnapshot) HasErasedContent(location Location, erasures *erasure.Set) (hasContent bool) {
	trace := s.openUnerasedTrace(location)
	isErased, err := erasures.SelectsTrace(location.start, trace)
	if isErased {
		err = trace.VisitStoredParts(maxRowsSize, func(part []byte) error {
			hasContent = hasContent || len(erasure.RemoveContent(part)) < len(part)
			return nil
		})
	}
	s.recordError(err)
	return hasContent
}

// eraseContent replaces content, the whole of a trace that opened at start, if erasures select it.
func (s *packSnapshot) eraseContent(
	expander *otlp.Expander, erasures *erasure.Set, start model.Time, content *storedData,
) (isErased bool) {
	if start == 0 || !erasures.MaySelect(start) {
		return false
	}
	data := content.data
	if content.fragments != nil {
		data = s.expandTrace(expander, nil, content)
	}
	if isErased = erasures.SelectsPart(start, data); isErased {
		*content = storedData{data: erasure.RemoveContent(data)}
	}
	return isErased
}
