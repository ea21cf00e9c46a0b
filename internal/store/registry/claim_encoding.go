package registry

import "flowdedup/internal/platform/model"

// These are added to the start of a packed claim that has an external parent, and of one that ends with its
// RootErrorCount. They exceed every interval.
const (
	externalParentOffset model.Time = 1 << 26
	rootErrorOffset                 = 2 * externalParentOffset
)

// appendClaim packs claim for countClaims.
func appendClaim(data []byte, claim *model.Claim, intervalStart model.Time) []byte {
	data = append(append(data, claim.Fingerprint[:]...), claim.Trace.ID[:]...)
	start := claim.Trace.Start
	if claim.HasExternalParent {
		start += externalParentOffset
	}
	if claim.RootErrorCount > 0 {
		start += rootErrorOffset
	}
	data = appendFlaggedTime(data, intervalStart, start, claim.IsComplete)
	counts := Counts{TraceCount: claim.TraceCount, ErrorCount: claim.ErrorCount, Durations: claim.Durations}
	data = appendCounts(data, &counts)
	if claim.RootErrorCount > 0 {
		data = appendVarints(data, claim.RootErrorCount)
	}
	return data
}

// storedClaim is a decoded result of appendClaim.
type storedClaim struct {
	Member
	isComplete, hasExternalParent bool
	counts                        Counts
	rootErrorCount                uint64
	// flowCounts.findOrAddEntries sets hash and entryIndex.
	hash       uint32
	entryIndex int32
}

// readClaim keeps the bucket of claim, and reuses the array of its durations.
func (d *decoder) readClaim(claim *storedClaim, intervalStart model.Time) {
	claim.Record.Fingerprint, claim.Trace.ID = d.readID(), d.readID()
	offset, isComplete := d.readFlaggedTime(0)
	claim.Trace.Start, claim.isComplete = intervalStart+offset%externalParentOffset, isComplete
	claim.hasExternalParent, claim.rootErrorCount = offset&externalParentOffset != 0, 0
	d.readCounts(&claim.counts)
	if offset&rootErrorOffset != 0 {
		claim.rootErrorCount = d.readVarint()
	}
}
