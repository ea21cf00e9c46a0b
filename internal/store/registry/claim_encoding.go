package registry

import "flowdedup/internal/platform/model"

// externalParentOffset is added to the start of a packed claim that has an external parent. It exceeds every interval.
const externalParentOffset model.Time = 1 << 26

// appendClaim packs claim for countClaims.
func appendClaim(data []byte, claim *model.Claim, intervalStart model.Time) []byte {
	data = append(append(data, claim.Fingerprint[:]...), claim.Trace.ID[:]...)
	start := claim.Trace.Start
	if claim.HasExternalParent {
		start += externalParentOffset
	}
	data = appendFlaggedTime(data, intervalStart, start, claim.IsComplete)
	counts := Counts{TraceCount: claim.TraceCount, ErrorCount: claim.ErrorCount, Durations: claim.Durations}
	return appendCounts(data, &counts)
}

// storedClaim is a decoded result of appendClaim.
type storedClaim struct {
	Member
	isComplete, hasExternalParent bool
	counts                        Counts
	// flowCounts.findOrAddEntries sets hash and entryIndex.
	hash       uint32
	entryIndex int32
}

// readClaim keeps the bucket of claim, and reuses the array of its durations.
func (d *decoder) readClaim(claim *storedClaim, intervalStart model.Time) {
	claim.Record.Fingerprint, claim.Trace.ID = d.readID(), d.readID()
	claim.Trace.Start, claim.isComplete = d.readFlaggedTime(intervalStart)
	if claim.hasExternalParent = claim.Trace.Start-intervalStart >= externalParentOffset; claim.hasExternalParent {
		claim.Trace.Start -= externalParentOffset
	}
	d.readCounts(&claim.counts)
}
