//go:build simulation

package simulation

import (
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxDetectionSeedCount is the number of seeds within which the simulation must find a planted bug.
const maxDetectionSeedCount = 200

type plantedBug struct {
	name   string
	change substitution
	// expectedFailure is a regular expression.
	expectedFailure string
}

func listPlantedBugs() []plantedBug {
	return []plantedBug{
		{
			name: "acknowledging before the follower's fsync",
			change: replaceText(
				"internal/stream/follower.go",
				"followed.appender.Append(request.Key, request.Offset, block)",
				`func() error {
					go followed.appender.Append(request.Key, request.Offset, append(block[:0:0], block...))
					return nil
				}()`,
			),
			expectedFailure: "^durability",
		},
		{
			name: "sealing short",
			change: replaceText(
				"internal/stream/seal.go",
				"extents := held.stop(cause)",
				"extents := held.stop(cause); extents = extents[:max(len(extents)-1, 0)]",
			),
			expectedFailure: "violations of (P1|P4|counts)",
		},
		{
			name: "releasing early",
			change: replaceText(
				"internal/cluster/state/archive.go",
				"s.Cursor.Add(-s.Settings.Window - s.Settings.Lookback)",
				"s.Cursor",
			),
			expectedFailure: "violations of (P2|P4)",
		},
		{
			name: "releasing before the second copy of a checkpoint is synced",
			change: replaceText(
				"internal/assembly/checkpoint/store.go",
				"s.copies[partition].synced;",
				"s.copies[partition].covered;",
			),
			expectedFailure: "checkpoint of partition .* is synced on [01] machines",
		},
		{
			name: "a checkpoint without a late span's update",
			change: replaceText(
				"internal/assembly/late_spans.go",
				"r.spanCount += run.GetSpanCount()",
				"r.spanCount = 0",
			),
			expectedFailure: "violations of (P1|P5|counts)",
		},
		{
			name: "ending a link lookup at the limit on skipped links",
			change: replaceText(
				"internal/assembly/engine_lookup.go",
				"if next == nil && err == nil {",
				"if skippedCount > maxSkippedLinks { return nil, nil } else if next == nil && err == nil {",
			),
			expectedFailure: "violations of P4",
		},
		{
			name: "searching only the own shard for a larger flow",
			change: replaceText(
				"internal/store/materialize/novelty.go",
				"subset.MergeMatches(best, matches)",
				"if shard == w.shardID { subset.MergeMatches(best, matches) }",
			),
			expectedFailure: "violations of new",
		},
		{
			name: "applying a report twice",
			change: replaceText(
				"internal/store/registry/reports.go",
				"] == part.Range.From",
				"] >= part.Range.From",
			),
			expectedFailure: "violations of counts",
		},
		{
			name:            "acknowledging a Raft entry before the fsync of its traces",
			change:          replaceText("internal/cluster/raftstore/row_files.go", "f.output.SyncData()", "error(nil)"),
			expectedFailure: "^durability: .* has lost bytes of a file of traces",
		},
		{
			name: "a snapshot without the files of traces",
			change: replaceText("internal/cluster/consensus/snapshot.go",
				"o.offerAttachedRows(ctx, g.rows.NewLocationReader(source))", "error(nil)"),
			expectedFailure: "malformed",
		},
		{
			name: "losing a segment in a merge",
			change: replaceText(
				"internal/store/registry/segments.go",
				"slices.Replace(segments, index, index+len(deleted), added...)",
				"slices.Replace(segments, index-min(index, len(deleted), 1), index+len(deleted), added...)",
			),
			expectedFailure: "violations of (P2|P3|counts)",
		},
		{
			name: "expiring the traces that a retained group shares",
			change: replaceText(
				"internal/store/registry/retention.go",
				"before.Add(-m.settings.Lookback)",
				"before",
			),
			expectedFailure: "^verifier: .*representatives",
		},
	}
}

func TestPlantedBugIsCaught(t *testing.T) {
	correct := buildSimulator(t)
	for _, bug := range listPlantedBugs() {
		t.Run(bug.name, func(t *testing.T) {
			var detection atomic.Pointer[runResult]
			runSeeds(t, buildSimulator(t, bug.change), 1, maxDetectionSeedCount, func(result runResult) bool {
				if regexp.MustCompile(bug.expectedFailure).MatchString(result.failure) {
					detection.CompareAndSwap(nil, &result)
				}
				return detection.Load() == nil
			})
			result := detection.Load()
			require.NotNil(t, result, "no seed failed with %q", bug.expectedFailure)
			require.Empty(t, runSeed(t.Context(), correct, result.seed).failure, "the seed fails without the bug")
			t.Logf("caught by seed %d: %.300s", result.seed, result.failure)
		})
	}
}
