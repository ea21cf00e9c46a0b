package archivelink

import (
	"context"
	"slices"

	"flowdedup/internal/stream"
)

// isErased reports whether an erasure selects t, whose first positionCount positions have the spans in data. The
// archive keeps erased spans for longer than a shard hides them.
func (s *storer) isErased(ctx context.Context, t *target, data []byte, positionCount int) (bool, error) {
	erasures := s.erasures.GetSet(s.View.GetState().Erasures, 0)
	if !erasures.MaySelect(t.Start) {
		return false, nil
	}
	isSelected := func(part []byte) bool { return erasures.SelectsPart(t.Start, part) }
	if isSelected(data) {
		return true, nil
	}
	for positions := range slices.Chunk(t.remaining[positionCount:], positionCount) {
		traces, err := s.Archive.FetchTraces(ctx, []stream.TraceLocation{{ID: t.ID, Positions: positions}}, maxFragmentSize)
		if err != nil || slices.ContainsFunc(traces[0].Fragments, isSelected) {
			return err == nil, err
		}
	}
	if t.window.MayHaveLateSpans && erasures.MayMatchFilter(t.Start) {
		isMatch, err := s.MatchLateSpans(ctx, erasures, t.TraceKey)
		if err != nil {
			err = s.Archive.AttributeFailure(ctx, t.ID, t.Start, err)
		}
		return isMatch, err
	}
	return false, nil
}
