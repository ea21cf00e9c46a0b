//go:build simulation

package simulation

func listPlantedBugs() []plantedBug {
	return []plantedBug{
		{
			name: "acknowledging before the follower's fsync",
			change: plantStatement(
				"internal/stream/follower.go",
				"if err := followed.appender.Append(request.Key, request.Offset, block)",
				`go followed.appender.Append(request.Key, request.Offset, append(block[:0:0], block...))
				return followed.extendLog(request.Epoch, request.Offset+block.GetPaddedSize())`,
			),
			expectedFailure: "^durability",
		},
		{
			name: "sealing short",
			change: plantStatement(
				"internal/stream/seal.go",
				"seal := state.Seal{Stream: stream.ID, Extents: extents}",
				"extents = extents[:max(len(extents)-1, 0)]",
			),
			expectedFailure: "violations of (P1|P4|counts)",
		},
		{
			name: "releasing early",
			change: plantValue(
				"internal/cluster/state/archive.go",
				"s.Cursor.Add(-s.Settings.Window - s.Settings.Lookback)",
				"s.Cursor",
			),
			expectedFailure: "violations of (P2|P4)",
		},
		{
			name: "releasing before the second copy of a checkpoint is synced",
			change: plantStatement(
				"internal/assembly/checkpoint/store.go",
				"if synced := s.copies[partition].synced;",
				`if covered := s.copies[partition].covered; len(covered) > 0 {
					newest := covered[len(covered)-1]
					status.Ranges = append(status.Ranges,
						state.CheckpointRange{Partition: partition, From: newest.From, To: newest.To})
				}
				continue`,
			),
			expectedFailure: "checkpoint of partition .* is synced on [01] machines",
		},
		{
			name: "a checkpoint without a late span's update",
			change: plantStatement(
				"internal/assembly/late_spans.go",
				"r.spanCount += run.GetSpanCount()",
				"return",
			),
			expectedFailure: "violations of (P1|P5|counts)",
		},
		{
			name: "ending a link lookup at the limit on skipped links",
			change: plantStatement(
				"internal/assembly/engine_lookup.go",
				"if next == nil && err == nil {",
				"if skippedCount > maxSkippedLinks { return nil, nil }",
			),
			expectedFailure: "violations of P4",
		},
		{
			name: "searching only one shard for a larger flow",
			change: plantStatement(
				"internal/store/subsetsearch/searcher.go",
				"subset.MergeMatches(best, matches)",
				"if shard != 0 { return err }",
			),
			expectedFailure: "violations of new",
		},
		{
			name: "applying a report twice",
			change: plantValue(
				"internal/store/registry/reports.go",
				"m.cursors[partition] == part.Range.From",
				"m.cursors[partition] >= part.Range.From",
			),
			expectedFailure: "violations of counts",
		},
		{
			name:            "acknowledging a Raft entry before the fsync of its traces",
			change:          plantSkippedCall("internal/cluster/raftstore/row_files.go", "f.output.SyncData()"),
			expectedFailure: "^durability: .* has lost bytes of a file of traces",
		},
		{
			name: "a snapshot without the files of traces",
			change: plantSkippedCall("internal/cluster/consensus/snapshot.go",
				"o.offerAttachedRows(ctx, g.rows.NewLocationReader(source))"),
			expectedFailure: "malformed",
		},
		{
			name: "losing a segment in a merge",
			change: plantStatement(
				"internal/store/registry/segments.go",
				"m.putManifest(change.Table, slices.Replace(segments, index, index+len(deleted), added...))",
				"if index > 0 && len(deleted) > 0 { segments, index = slices.Delete(segments, index-1, index), index-1 }",
			),
			expectedFailure: "violations of (P2|P3|counts)",
		},
		{
			name: "expiring the traces that a retained group shares",
			change: plantValue(
				"internal/store/registry/retention.go",
				"before.Add(-m.settings.Lookback)",
				"before",
			),
			expectedFailure: "^verifier: .*representatives",
		},
	}
}
