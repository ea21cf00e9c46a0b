//go:build simulation

package simulation

import (
	"fmt"
	"regexp"
)

// listSmallLimits lowers page, batch and cache sizes. The light load of a run then reaches the paging,
// chunking, eviction and checkpoint code that production reaches only under a heavy one.
func listSmallLimits() []substitution {
	return []substitution{
		setConstant("assembly/client.go", "maxRequestQueries", 7),
		setConstant("assembly/client.go", "targetPageSize", 3),
		setConstant("assembly/engine_lookup.go", "maxSkippedLinks", 2),
		setConstant("assembly/reporter.go", "maxReportEntries", 4),
		setConstant("assembly/checkpoint/log.go", "blockSize", 100),
		setConstant("assembly/checkpoint/writer.go", "targetPackSize", 512),
		setConstant("assembly/restore.go", "restoreBatchSize", 3),
		setConstant("assembly/step.go", "targetStepSize", 2000),
		setConstant("cluster/consensus/log.go", "appliedCacheSize", 1000),
		setConstant("cluster/consensus/replica.go", "maxLogSize", 40_000),
		setConstant("cluster/raftstore/row_files.go", "minRowFileSize", 5000),
		setConstant("cluster/raftstore/rows/scrub.go", "firstScrubDelay", 5e9),
		setConstant("cluster/raftstore/verify.go", "scrubSliceSize", 5000),
		setConstant("cluster/consensus/snapshot.go", "maxOfferedKeys", 50),
		setConstant("cluster/consensus/snapshot.go", "snapshotChunkSize", 20_000),
		setConstant("cluster/raftstore/store_options.go", "maxMemTableSize", 256<<10),
		setConstant("node/pipeline.go", "shapeMemoryDivisor", 20_000),
		setConstant("store/archivelink/traces.go", "maxFetchPositions", 7),
		setConstant("store/archivelink/work.go", "maxPassLinks", 40),
		setConstant("store/materialize/claims.go", "maxBatchClaims", 8),
		setConstant("store/materialize/fetcher.go", "maxFetchSpans", 100),
		setConstant("store/materialize/links.go", "maxBatchMembers", 16),
		setConstant("store/materialize/neighbors.go", "maxBatchLinks", 30),
		setConstant("store/materialize/plan.go", "maxPlanWeight", 50),
		setConstant("store/materialize/scan.go", "maxScanMembers", 8),
		setConstant("store/materialize/traces.go", "maxChunkSize", 3000),
		setConstant("store/materialize/traces.go", "maxBatchedTraceSpans", 30),
		setConstant("store/registry/candidates.go", "maxCandidateTokens", 12),
		setConstant("store/registry/candidates.go", "maxScannedBatches", 2),
		setConstant("store/registry/containers.go", "containerPageSize", 3),
		setConstant("store/registry/shape_index.go", "maxChunkTokens", 40),
		setConstant("store/registry/large_traces.go", "maxInlineTraceSize", 6000),
		setConstant("store/registry/client_reads.go", "maxKeysPerCall", 20),
		setConstant("store/registry/client_reports.go", "maxReportPartSize", 200),
		setConstant("store/registry/counts_journal.go", "maxCountsLimit", 800),
		setConstant("store/registry/counts_journal.go", "minFoldedFlows", 5),
		setConstant("store/registry/counts_journal.go", "minFoldedSize", 500),
		setConstant("store/registry/flows.go", "maxCopiedShapeSize", 300),
		setConstant("store/registry/flows.go", "minShapeGap", 1),
		setConstant("store/registry/late_counts.go", "bucketsPerLatePeriod", 2),
		setConstant("store/registry/groups.go", "maxPageItems", 20),
		setConstant("store/registry/lists.go", "maxCachedLists", 2),
		setConstant("store/registry/lists.go", "maxListEntries", 5),
		setConstant("store/registry/queues.go", "maxRowMembers", 3),
		setConstant("store/registry/reads.go", "maxPageSize", 20_000),
		setConstant("store/registry/packs.go", "blockSize", 700),
		setConstant("store/registry/pack_writer.go", "minSharedSize", 20),
		setConstant("store/registry/writer.go", "maxRowsSize", 5000),
		setConstant("store/segment/builder.go", "maxFilterKeys", 7),
		setConstant("store/segment/builder.go", "pageSize", 200),
		setConstant("store/segment/segment.go", "minTierSize", 300),
		setConstant("store/segment/segment.go", "tierBits", 1),
		setConstant("stream/copy.go", "copyChunkSize", 100),
		setConstant("stream/fetch_client.go", "maxFragmentsPerCall", 20),
		setConstant("stream/extraction_queue.go", "extractionSize", 6000),
	}
}

// setConstant multiplies the original expression of the constant by zero and adds value.
func setConstant(file, name string, value int) substitution {
	pattern := regexp.MustCompile(`\b` + name + ` += `)
	return substitution{"internal/" + file, pattern, fmt.Sprintf("%s = %d + 0*", name, value)}
}
