package archivelink

import (
	"context"
	"errors"
	"maps"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/stream"
)

const (
	// A fetch has up to maxFetchPositions positions, and is halved while its spans exceed maxFetchSize bytes.
	maxFetchPositions = 8192
	maxFetchSize      = 16 << 20
	// maxFragmentSize exceeds the size of any request.
	maxFragmentSize = 1 << 30
)

// target is a window to store.
type target struct {
	model.TraceKey
	window *assembly.Window
	// remaining has the positions that are not stored yet.
	remaining        []model.Position
	location         registry.Location
	isLost, isErased bool
}

// storeTargets stores the windows of the links, and sets locations for those that have all their spans. No group has
// them yet. A trace is stored anew even if the shard has it, because that copy may expire first.
func (p *pass) storeTargets(ctx context.Context) error {
	targets := slices.DeleteFunc(p.listTargets(), func(t *target) bool { return len(t.remaining) == 0 })
	if len(targets) == 0 {
		return nil
	}
	storer := &storer{pass: p, writer: p.newWriter()}
	for positionCount := maxFetchPositions; len(targets) > 0; {
		storedCount, err := storer.storeBatch(ctx, targets, positionCount)
		switch unread, isPartial := errors.AsType[*state.UnreadArchiveError](err); {
		case isPartial:
			targets = p.dropUnreadTargets(targets, unread)
		case errors.Is(err, stream.ErrTooLarge) && positionCount > 1:
			positionCount /= 2
		case err != nil:
			return err
		default:
			targets, positionCount = targets[storedCount:], min(positionCount+positionCount/4+1, maxFetchPositions)
		}
	}
	return storer.writer.Commit(ctx, registry.Outcome{})
}

func (p *pass) newWriter() *registry.Writer {
	return p.shard.NewArchiveWriter(max(p.View.GetTime(), p.readTo))
}

// listTargets returns the distinct windows of the links in order of start, in which they share most requests.
func (p *pass) listTargets() []*target {
	targets := map[model.TraceKey]*target{}
	for _, g := range p.groups {
		for _, l := range g.links {
			for _, window := range l.windows {
				key := model.TraceKey{ID: l.target, Start: window.Start}
				if targets[key] == nil || len(window.Positions) > 0 {
					targets[key] = &target{TraceKey: key, window: window, remaining: window.Positions}
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(targets), func(a, b *target) int { return a.Compare(b.TraceKey) })
}

// storer writes the targets of a pass, one after the other.
type storer struct {
	*pass
	writer *registry.Writer
	merger stored.Merger
}

// storeBatch stores the first positionCount of the remaining positions of targets, and returns the number of the
// targets that it has finished.
func (s *storer) storeBatch(ctx context.Context, targets []*target, positionCount int) (finishedCount int, _ error) {
	maxSize := maxFetchSize
	if positionCount == 1 {
		maxSize = maxFragmentSize
	}
	var locations []stream.TraceLocation
	for len(locations) < len(targets) && positionCount > 0 {
		next := targets[len(locations)]
		positions := next.remaining[:min(len(next.remaining), positionCount)]
		locations = append(locations, stream.TraceLocation{ID: next.ID, Positions: positions})
		positionCount -= len(positions)
	}
	if err := s.fetchSlot.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.fetchSlot.Release(1)
	traces, err := s.Archive.FetchTraces(ctx, locations, maxSize)
	if err != nil {
		return 0, err
	}
	for index, fetched := range traces {
		if err := s.storePart(ctx, targets[index], fetched); err != nil {
			return 0, err
		}
		if len(targets[index].remaining) == 0 {
			finishedCount++
		}
	}
	return finishedCount, s.writer.Flush(ctx)
}

// storePart stores fetched, which has the first of the remaining positions of t.
func (s *storer) storePart(ctx context.Context, t *target, fetched stream.FetchedTrace) error {
	s.Gate.YieldToRequests()
	isFirst := len(t.remaining) == len(t.window.Positions)
	if isFirst {
		s.merger.Reset()
	}
	data, err := s.merger.MergeFragments(fetched.Fragments)
	if err == nil && isFirst {
		t.isErased, err = s.isErased(ctx, t, data, len(fetched.Fragments))
	}
	if err != nil {
		return err
	}
	if t.isErased {
		data = erasure.RemoveContent(data)
	}
	t.remaining, t.isLost = t.remaining[len(fetched.Fragments):], t.isLost || fetched.IsLost
	isLast := len(t.remaining) == 0
	if isFirst && isLast {
		t.location = s.writer.PutTrace(t.window.LinkTargets, data)
	} else {
		if isFirst {
			t.location = s.writer.PutTrace(t.window.LinkTargets, nil)
		}
		err = s.writer.ExtendTrace(ctx, &t.location, data)
	}
	// A lost request that a client's retry has repeated loses no spans.
	surplus := s.merger.SpanCount - t.window.SpanCount
	if isLast && (surplus == 0 || surplus > 0 && !t.isLost) {
		s.locations[t.TraceKey] = t.location
	}
	return err
}
