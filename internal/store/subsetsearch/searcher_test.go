package subsetsearch

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/store/subset"
)

// blockedShards have the records before blockedStart, and the later ones once unblocked is closed. The match of a
// candidate has its fingerprint.
type blockedShards struct {
	unblocked   chan struct{}
	searchCount atomic.Int32
}

const blockedStart model.Time = 5000

func (s *blockedShards) WaitForRecords(ctx context.Context, _ model.Shard, start model.Time) (model.Time, error) {
	if start < blockedStart {
		return blockedStart, nil
	}
	return 2 * blockedStart, notify.Wait(ctx, s.unblocked)
}

func (s *blockedShards) FindContainers(
	_ context.Context, _ model.Shard, candidates []subset.Candidate,
) (matches []subset.Match, _ error) {
	s.searchCount.Add(1)
	for _, candidate := range candidates {
		matches = append(matches, subset.Match{Fingerprint: candidate.Fingerprint, End: 1})
	}
	return matches, nil
}

func TestSearchesShareCallsAndWaitOnlyForEarlierRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := &blockedShards{unblocked: make(chan struct{})}
		const shardCount = 4
		searcher := New(shards, model.Settings{Bucket: time.Minute, ReportInterval: time.Second, ShardCount: shardCount})
		go searcher.Run(t.Context())
		var finishedCount atomic.Int32
		startSearch := func(number byte, starts ...model.Time) {
			var candidates []subset.Candidate
			for _, start := range starts {
				candidates = append(candidates, subset.Candidate{Fingerprint: model.Fingerprint{number}, Start: start})
			}
			go func() {
				result, err := searcher.FindMatches(t.Context(), candidates)
				assert.NoError(t, err)
				assert.Equal(t, []subset.Match{{Fingerprint: model.Fingerprint{number}, End: 1}}, result.Matches)
				finishedCount.Add(1)
			}()
			synctest.Wait()
		}
		startSearch(1, blockedStart)
		startSearch(2, blockedStart+1)
		startSearch(3, blockedStart-1, blockedStart)
		require.EqualValues(t, 1, finishedCount.Load())

		close(shards.unblocked)
		synctest.Wait()
		require.EqualValues(t, 3, finishedCount.Load())
		require.EqualValues(t, 2*shardCount, shards.searchCount.Load())
	})
}
