// Package memberfilter tells a link worker which trace IDs its shard cannot have.
package memberfilter

import (
	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/bloom"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	// MinLimit is the number of IDs, of two bytes each, that a filter may hold under any memory budget.
	MinLimit = 16 << 20
	// scansPerLookup is about how many members a build scans in the time of one index lookup.
	scansPerLookup = 128
)

// Filter is a Bloom filter of the trace IDs in a shard's groups. A false positive costs one index lookup, and
// pays for as much work on a build. So a shard without links never builds it, and no build delays the worker for long.
// It is built again, without the expired IDs, when it has doubled.
type Filter struct {
	// hashes is nil until the first build ends. The filter then matches every ID.
	hashes bloom.Filter
	// idCount and capacity are those of next if that is not nil.
	idCount, capacity int
	// next is being built. It lacks the shard's additions from nextSequence to endSequence.
	next                      bloom.Filter
	nextSequence, endSequence uint64
}

// RecordFalsePositives continues a build, if one is due, after count lookups that found nothing. A new filter has room
// for at most maxIDCount IDs.
func (f *Filter) RecordFalsePositives(snapshot *registry.Snapshot, count, maxIDCount int) {
	if count == 0 || f.next == nil && f.idCount < f.capacity {
		return
	}
	if state := &snapshot.State; f.next == nil {
		f.idCount, f.capacity = 0, 2*state.MemberCount+1
		f.next, f.endSequence = bloom.NewFilter(min(f.capacity, maxIDCount)), state.NextSequence
		f.nextSequence = snapshot.FindAddition(0)
		for trace := range snapshot.IterateProvisionalTraces {
			f.AddID(trace.ID)
		}
	}
	end := min(f.nextSequence+uint64(count*scansPerLookup), f.endSequence)
	snapshot.VisitAddedTraces(f.nextSequence, end, func(trace model.TraceKey) {
		f.next.AddHash(xxh3.Hash(trace.ID[:]))
		f.idCount++
	})
	// After a failed read the filter is incomplete, but the worker then starts again without it.
	if f.nextSequence = end; end == f.endSequence {
		f.hashes, f.next = f.next, nil
	}
}

// AddID adds the ID of a new member.
func (f *Filter) AddID(id model.TraceID) {
	hash := xxh3.Hash(id[:])
	for _, hashes := range [...]bloom.Filter{f.hashes, f.next} {
		if hashes != nil {
			hashes.AddHash(hash)
		}
	}
	f.idCount++
}

// MayContain is false only if no group has id.
func (f *Filter) MayContain(id model.TraceID) bool {
	return f.hashes.MayContain(xxh3.Hash(id[:]))
}
