package records

import "flowdedup/internal/store/registry"

// getRootErrorCount returns nil if the bucket of record may have traces of format version 5, whose claims lack it.
func (r *Reader) getRootErrorCount(record *registry.Record) *uint64 {
	if !registry.HasNovelty(r.State, max(record.Key.Bucket, r.State.Settings.Origin)) {
		return nil
	}
	return new(record.Counts.RootErrorCount)
}
