package materialize

import (
	"context"
	"math/bits"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	maxFilterWords = 4 << 20 // 32 MiB
	idsPerWord     = 4
	// scansPerLookup is about how many members a build scans in the time of one index lookup.
	scansPerLookup = 128
)

// memberFilter is a blocked Bloom filter of the trace IDs in a shard's groups. A false positive costs
// one index lookup. It is built only once such lookups have cost as much as a build, so a shard
// without links never builds it. It is built again, without the expired IDs, when it has doubled.
type memberFilter struct {
	// words is nil until the first build. The filter then matches every ID.
	words              []uint64
	idCount, capacity  int
	falsePositiveCount int
}

// recordFalsePositive counts a lookup that found nothing, and builds the filter if that is due.
func (f *memberFilter) recordFalsePositive(ctx context.Context, snapshot *registry.Snapshot) {
	f.falsePositiveCount++
	if f.idCount < f.capacity || f.falsePositiveCount*scansPerLookup <= snapshot.State.MemberCount {
		return
	}
	capacity := 2*snapshot.State.MemberCount + idsPerWord
	*f = memberFilter{words: make([]uint64, min(capacity/idsPerWord, maxFilterWords)), capacity: capacity}
	// The filter is incomplete if ctx ends, but then no commit succeeds.
	snapshot.VisitMemberIDs(func(id model.TraceID) bool {
		f.addID(id)
		return ctx.Err() == nil
	})
}

func (f *memberFilter) locateID(id model.TraceID) (word *uint64, mask uint64) {
	hash := xxh3.Hash(id[:])
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f *memberFilter) addID(id model.TraceID) {
	if f.words != nil {
		word, mask := f.locateID(id)
		*word |= mask
		f.idCount++
	}
}

func (f *memberFilter) mayContain(id model.TraceID) bool {
	if f.words == nil {
		return true
	}
	word, mask := f.locateID(id)
	return *word&mask == mask
}
