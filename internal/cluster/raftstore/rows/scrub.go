package rows

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/host"
)

// Nothing else reads old data, so damage would accumulate until no replica is whole.
const (
	// A pass reads minScrubRate bytes a second, or as much as it needs to end within maxScrubDuration.
	minScrubRate     = 4 << 20
	maxScrubDuration = 12 * time.Hour
	firstScrubDelay  = time.Minute
	scrubPause       = 10 * time.Minute
)

// scrubStore verifies the whole store repeatedly, until the service stops.
func (s *Service) scrubStore() {
	for delay := firstScrubDelay; host.Sleep(s.lifetime, delay) == nil; delay = scrubPause {
		if !s.config.Store.IsOpen() {
			continue
		}
		pacer := host.NewReadPacer(max(minScrubRate, s.config.Store.GetStoredBytes()/int64(maxScrubDuration/time.Second)))
		waitForRead := func(size int) {
			pacer.WaitAfterRead(s.lifetime, int64(size))
			s.config.Gate.YieldToRequests()
		}
		s.config.Store.VerifyKeys(s.lifetime, waitForRead)
		s.config.Store.VerifyParity(func(size int) bool {
			waitForRead(size)
			return s.lifetime.Err() == nil && s.config.Store.GetFailure() == nil
		})
		// The random order spreads the passes that restarts cut short over all groups.
		groups := s.listGroups()
		for _, index := range rand.Perm(len(groups)) {
			groups[index].verifyRows(s.lifetime, waitForRead)
		}
		s.scrubPasses.Inc()
	}
}

// verifyRows reads every attached row, and repairs the damaged and slow ones. It pins no file, so a row may
// disappear.
func (g *Group) verifyRows(ctx context.Context, waitForRead func(size int)) {
	var keys, locations [][]byte
	prefix := raftstore.MakeGroupKey(raftstore.RowKeyTag, g.config.ID)
	g.service.config.Store.ScanSlices(ctx, prefix, func(key, location []byte) {
		keys, locations = append(keys, slices.Clone(key)), append(locations, slices.Clone(location))
	}, func(int) {
		values := g.files.NewRowReader()
		defer values.Close()
		for index := 0; index < len(keys) && ctx.Err() == nil; index++ {
			startTime := time.Now()
			value, err := values.ReadValue(locations[index])
			isSlow := isSlowRead(startTime, len(value))
			waitForRead(len(value))
			if err != nil {
				g.repairRow(ctx, keys[index])
			} else if isSlow {
				g.rewriteSlowRows(keys[index : index+1])
			}
		}
		keys, locations = nil, nil
	})
}
