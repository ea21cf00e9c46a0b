package materialize

import (
	"context"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/segment"
)

const (
	maxFilterIDs = 16 << 20 // 32 MiB
	// scansPerLookup is about how many members a build scans in the time of one index lookup.
	scansPerLookup = 128
)

// memberFilter is a Bloom filter of the trace IDs in a shard's groups. A false positive costs
// one index lookup. It is built only once such lookups have cost as much as a build, so a shard
// without links never builds it. It is built again, without the expired IDs, when it has doubled.
type memberFilter struct {
	// hashes is nil until the first build. The filter then matches every ID.
	hashes             segment.Filter
	idCount, capacity  int
	falsePositiveCount int
}

// recordFalsePositive counts a lookup that found nothing, and builds the filter if that is due.
func (f *memberFilter) recordFalsePositive(ctx context.Context, snapshot *registry.Snapshot) {
	f.falsePositiveCount++
	if f.idCount < f.capacity || f.falsePositiveCount*scansPerLookup <= snapshot.State.MemberCount {
		return
	}
	capacity := 2*snapshot.State.MemberCount + 1
	*f = memberFilter{hashes: segment.NewFilter(min(capacity, maxFilterIDs)), capacity: capacity}
	// The filter is incomplete if ctx ends, but then no commit succeeds.
	snapshot.VisitMemberIDs(func(id model.TraceID) bool {
		f.addID(id)
		return ctx.Err() == nil
	})
}

func (f *memberFilter) addID(id model.TraceID) {
	if f.hashes != nil {
		f.hashes.AddHash(xxh3.Hash(id[:]))
		f.idCount++
	}
}

func (f *memberFilter) mayContain(id model.TraceID) bool {
	return f.hashes.MayContain(xxh3.Hash(id[:]))
}
