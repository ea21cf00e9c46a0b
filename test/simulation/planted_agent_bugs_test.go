//go:build simulation

package simulation

func listAgentBugs() []plantedBug {
	return []plantedBug{
		{
			name: "an agent that waits for a silent node", faults: "agents",
			change: plantStatement("internal/agent/upstream/round.go",
				"r.pool.requestProbes(", "if r.pendingCount > 0 { return }"),
			expectedFailure: "^failover",
		},
		{
			name: "an agent that does not report its repeats", faults: "agents",
			change: plantValue("internal/agent/upstream/delivery.go",
				"max(last.result.AttemptCount, 1)", "1-d.savedCount"),
			expectedFailure: "violations of (P5|time|counts|traffic)",
		},
		{
			name: "acknowledging before the fsync of the spool", faults: "agents",
			change: plantStatement("internal/agent/spool/spool.go",
				"if err == nil {\n\t\terr = host.SyncDirectory(", "if err == nil { return nil }"),
			expectedFailure: "violations of (P1|P2|counts)",
		},
		{
			name: "deleting a spooled request that the cluster has refused", faults: "agents",
			change: plantStatement("internal/agent/spool/replay.go",
				"return replayResult{outcome: Deferred}", "s.removeDeliveredFile(*taken)"),
			expectedFailure: "violations of (P1|P2|counts)",
		},
	}
}

func listFeatureBugs() []plantedBug {
	return []plantedBug{
		{
			name: "keep rules that skip the spans with a template",
			change: plantValue("internal/otlp/keep_rules.go",
				"k.filters.FindCandidates(evaluated, &k.resource, k.duration)", "0"),
			expectedFailure: "violations of keep",
		},
		{
			name:            "losing the traffic counters in a restart",
			change:          plantSkippedCall("internal/store/counters/store.go", "loaded.addRow(row)"),
			expectedFailure: "violations of traffic",
		},
		{
			name: "confirming a pin without its commit", faults: "agents",
			change: plantStatement("internal/query/records/pin.go",
				"isPinned, err := r.Registry.PinTrace(", "return trace, nil"),
			expectedFailure: "violations of pin",
		},
		{
			name: "recovering a trace without its first request", faults: "agents",
			change: plantStatement("internal/query/recovery/recovery.go",
				"if err := r.RetainMemory(ctx, len(located.Positions)*positionMemory)",
				"if len(located.Positions) > 1 { located.Positions, isOpen = located.Positions[1:], true }"),
			expectedFailure: "violations of recovery",
		},
	}
}
