package registry

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/store/subset"
)

var findContainersMethod = newReadMethod[containerQuery, containerPage]("registry.FindContainers")

// containerQuery is answered once the shard has every first record that opened at or before NewestStart.
type containerQuery struct {
	NewestStart model.Time
	Candidates  subset.CandidateList `cbor:",omitempty"`
}

type containerPage struct {
	// StoredTo is the window start before which the shard has the first record of every flow.
	StoredTo model.Time
	// Matches is for all candidates, or from a peer of model.FormatVersion6 for a prefix.
	Matches subset.MatchList `cbor:",omitempty"`
}

// WaitForRecords waits until shard has every first record that opened at or before start. It returns the window start
// before which it has all of them. It needs model.FormatVersion6.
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
	var matches []subset.Match
	for len(query.Candidates) > 0 {
		page, err := callShard(ctx, c, findContainersMethod, shard, query)
		if err != nil {
			return nil, err
		}
		matches, query.Candidates = append(matches, page.Matches...), query.Candidates[len(page.Matches):]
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

func (s *Shard) findContainers(ctx context.Context, _ *readJob, query containerQuery) (containerPage, error) {
	index, err := s.waitForIndex(ctx, query.NewestStart)
	if err != nil {
		return containerPage{}, err
	}
	page := containerPage{StoredTo: index.storedTo}
	search := func() (err error) {
		page.Matches, err = index.shapes.FindMatches(ctx, query.Candidates, index.gate.YieldToRequests)
		return err
	}
	if index.spilledSize > 0 && len(query.Candidates) > 0 {
		err = index.scratch.useFile(ctx, search)
	} else {
		err = search()
	}
	return page, err
}
