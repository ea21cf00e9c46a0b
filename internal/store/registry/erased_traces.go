package registry

import (
	"context"
	"errors"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/model"
)

// StoredMatch is what the stored copies of a window show of its erasure.
type StoredMatch struct {
	// IsErased is true if a copy is selected, or has been erased. Its late spans are then erased too.
	IsErased bool
	// HasContent is true if a copy has something that an erasure removes.
	IsStored, HasContent bool
}

// MatchStoredWindow compares the stored copies of window, as they are on disk, with erasures.
func (c *Client) MatchStoredWindow(
	ctx context.Context, window model.TraceKey, erasures *erasure.Set,
) (match StoredMatch, _ error) {
	memberships, err := c.FindTrace(ctx, window.ID)
	isRead := map[model.Shard]bool{}
	for index := 0; index < len(memberships) && err == nil && !match.IsErased && !match.HasContent; index++ {
		if member := memberships[index].Member; member.Trace == window && !isRead[c.getShard(member.Record)] {
			isRead[c.getShard(member.Record)] = true
			err = c.matchCopy(ctx, c.getShard(member.Record), window, erasures, &match)
		}
	}
	if err == nil && match == (StoredMatch{IsStored: true}) && !c.view.GetState().AllowsFormat(model.FormatVersion7) {
		match.IsErased, err = c.hasVersion6ErasedWindow(ctx, window.ID)
	}
	return match, err
}

// matchCopy updates match from the copy of window in shard, unless that has expired.
func (c *Client) matchCopy(
	ctx context.Context, shard model.Shard, window model.TraceKey, erasures *erasure.Set, match *StoredMatch,
) error {
	trace := c.openUnerasedTrace(ctx, shard, window, func(part *tracePart) {
		match.IsStored, match.IsErased = true, match.IsErased || part.IsErased
	})
	err := trace.VisitStoredParts(maxRowsSize, func(part []byte) error {
		match.IsErased = match.IsErased || erasures.SelectsPart(window.Start, part)
		match.HasContent = match.HasContent || len(erasure.RemoveContent(part)) < len(part)
		return nil
	})
	if errors.Is(err, ErrExpired) && !match.HasContent {
		return nil
	}
	return err
}

// locateUnerased is Locate for the copy that has the most content. A link copies an erased window from the archive
// without its content, although the shard's earlier copy may still have that.
func (p Placements) locateUnerased(start model.Time) (location Location, isFound bool) {
	for index := range p {
		if p[index].Member.Trace.Start == start && (!isFound || p[index].location.size > location.size) {
			location, isFound = p[index].location, true
		}
	}
	return location, isFound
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
