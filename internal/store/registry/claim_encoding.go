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
	return appendCounts(data, &Counts{
		TraceCount: claim.TraceCount, ErrorCount: claim.ErrorCount, RootErrorCount: claim.RootErrorCount,
		Durations: claim.Durations,
	})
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
	offset, isComplete := d.readFlaggedTime(0)
	claim.Trace.Start, claim.isComplete = intervalStart+offset%externalParentOffset, isComplete
	claim.hasExternalParent = offset&externalParentOffset != 0
	d.readCounts(&claim.counts)
}
