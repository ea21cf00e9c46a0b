package registry

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/store/subset"
)

// searchStepSize is the number of candidates after which a search checks its deadline.
const searchStepSize = 256

var findContainersMethod = newReadMethod[containerQuery, containerPage]("registry.FindContainers")

// containerQuery is answered once the shard has every record that opened at or before NewestStart.
type containerQuery struct {
	NewestStart model.Time
	Candidates  subset.CandidateList `cbor:",omitempty"`
	// From is empty to search the shape index, or the Next of the previous page.
	From []byte `cbor:",omitempty"`
}

type containerPage struct {
	// StoredTo is the window start before which the shard has every record.
	StoredTo model.Time
	// Matches is for a prefix of the candidates.
	Matches subset.MatchList `cbor:",omitempty"`
	Next    []byte           `cbor:",omitempty"`
}

// WaitForRecords waits until shard has every record that opened at or before start. It returns the window start before
// which it has all of them. It needs model.FormatVersion6.
func (c *Client) WaitForRecords(ctx context.Context, shard model.Shard, start model.Time) (model.Time, error) {
	page, err := callShard(ctx, c, findContainersMethod, shard, containerQuery{NewestStart: start})
	return page.StoredTo, err
}

// FindContainers returns the best match in shard for each of candidates. It needs model.FormatVersion6.
func (c *Client) FindContainers(
	ctx context.Context, shard model.Shard, candidates []subset.Candidate,
) ([]subset.Match, error) {
	query := containerQuery{Candidates: candidates}
	for index := range candidates {
		query.NewestStart = max(query.NewestStart, candidates[index].Start)
	}
	matches := make([]subset.Match, len(candidates))
	for finishedCount := 0; finishedCount < len(candidates); {
		page, err := callShard(ctx, c, findContainersMethod, shard, query)
		if err != nil {
			return nil, err
		}
		subset.MergeMatches(matches[finishedCount:], page.Matches)
		query.Candidates, query.From = query.Candidates[:len(page.Matches)], page.Next
		if len(page.Next) == 0 {
			finishedCount += len(page.Matches)
			query.Candidates = candidates[finishedCount:]
		}
	}
	return matches, nil
}

// waitForIndex returns an index that has every shape that opened at or before start. That needs no read barrier,
// because it stays true of a former leader's index.
func (s *Shard) waitForIndex(ctx context.Context, start model.Time) (*indexVersion, error) {
	for {
		index, changed := s.shapeIndex.watchVersion()
		if index != nil && index.storedTo > start {
			return index, nil
		}
		if !s.group.GetStatus().IsLeader {
			if err := s.group.WaitForReadBarrier(ctx); err != nil { // The error redirects the caller.
				return nil, err
			}
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return nil, err
		}
	}
}

// findContainers ends a page after a third of the caller's time, so that a slow search still makes progress.
func (s *Shard) findContainers(ctx context.Context, query containerQuery) (containerPage, error) {
	index, err := s.waitForIndex(ctx, query.NewestStart)
	if err != nil {
		return containerPage{}, err
	}
	deadline, hasDeadline := ctx.Deadline()
	deadline = time.Now().Add(time.Until(deadline) / 3)
	page, shapes := containerPage{StoredTo: index.storedTo, Next: index.uncovered}, index.shapes
	if len(query.From) > 0 {
		var containers []subset.Container
		err = s.Read(func(snapshot *Snapshot) {
			snapshot.setCaller(ctx)
			containers, page.Next = snapshot.readContainers(query.From, s.view.GetState())
		})
		shapes = subset.Index{}.AddContainers(containers, 0, index.gate.YieldToRequests)
	}
	for candidates := range slices.Chunk(query.Candidates, searchStepSize) {
		page.Matches = append(page.Matches, shapes.FindMatches(candidates, index.gate.YieldToRequests)...)
		if hasDeadline && time.Now().After(deadline) {
			break
		}
	}
	return page, err
}
