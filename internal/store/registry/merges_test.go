package registry_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// storeLargeBuckets fills and seals two buckets, whose tables take several commands to merge. It returns the
// representatives.
func (f *fixture) storeLargeBuckets() (ids []model.TraceID) {
	const flowsPerInterval = 4000
	random := rand.NewChaCha8([32]byte{})
	for start := origin; start < origin+2*bucket; start += interval {
		report := makeReport(start, flowsPerInterval, 0, 1)
		for index := range report.Claims {
			claim := &report.Claims[index]
			_, _ = random.Read(claim.Trace.ID[:])
			_, _ = random.Read(claim.Fingerprint[4:])
			ids = append(ids, claim.Trace.ID)
		}
		f.submitReport(report)
		f.storeClaims([]byte("spans"))
	}
	f.sealBuckets(origin + 2*bucket)
	return ids
}

// hookContext calls hook in Err, which a merge calls before each command.
type hookContext struct {
	context.Context //nolint:containedctx // It is a context itself.
	hook            func()
}

func (c hookContext) Err() error {
	c.hook()
	return c.Context.Err()
}

// interruptMerge runs the merges, and calls interrupt once one of them has written a part of its output.
func (f *fixture) interruptMerge(interrupt func(cancel func())) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
	defer cancel()
	leader, isInterrupted := f.getLeader(), false
	err := leader.RunMerges(hookContext{ctx, func() {
		if !isInterrupted && countUnlistedRows(f.t, leader) > 0 {
			isInterrupted = true
			interrupt(cancel)
		}
	}})
	require.ErrorIs(f.t, err, ctx.Err())
	require.True(f.t, isInterrupted, "no merge has taken several commands")
}

func countUnlistedRows(t testing.TB, shard *registry.Shard) (count int) {
	require.NoError(t, shard.Read(func(snapshot *registry.Snapshot) { count = snapshot.CountUnlistedRows() }))
	return count
}

func (f *fixture) requireStoredTraces(ids []model.TraceID, expectedCount int) {
	require.NoError(f.t, f.getLeader().Read(func(snapshot *registry.Snapshot) {
		for index, placements := range snapshot.LookupTraces(ids) {
			if isExpected := index >= len(ids)-expectedCount; isExpected != (len(placements) == 1) {
				f.t.Fatalf("trace %d has %d placements", index, len(placements))
			}
		}
	}))
}

func TestInterruptedMergeLosesNoRecordAndLeavesNoRows(t *testing.T) {
	for name, isExpiry := range map[string]bool{"by expiry": true, "by the end of leadership": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t)
				ids, leader := f.storeLargeBuckets(), f.getLeader()
				expireBefore := func(end model.Time) { require.NoError(t, leader.ExpireBuckets(t.Context(), end)) }
				f.interruptMerge(func(cancel func()) {
					if isExpiry {
						expireBefore(origin + bucket)
					} else {
						cancel()
					}
				})
				if isExpiry {
					require.Zero(t, countUnlistedRows(t, leader))
				} else {
					(&storeModel{fixture: f}).mergeSegments(5 * time.Second)
					require.Zero(t, countUnlistedRows(t, leader))
					f.requireStoredTraces(ids, len(ids))
					expireBefore(origin + bucket)
				}
				f.requireStoredTraces(ids, len(ids)/2)
				expireBefore(origin + 2*bucket)
				require.Zero(t, f.countRows()["x"])
			})
		})
	}
}
