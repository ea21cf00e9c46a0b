package assembly

import (
	"slices"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/platform/model"
)

// openSegment collects the records of one checkpoint interval until all of its windows have closed.
type openSegment struct {
	checkpoint.Builder
	interval model.TimeRange
	// lateArrivals holds the last late arrival in interval of each window, in format version 5 only.
	lateArrivals map[model.TraceKey]model.Time
}

// recorder turns an engine's records into checkpoint segments, and reads them wherever they are.
type recorder struct {
	settings  *model.Settings
	partition model.Partition
	store     *checkpoint.Store
	// The records before sealedTo are in store, and the others in segments, which is in ascending order.
	sealedTo model.Time
	segments []*openSegment
}

// getSegment returns the segment for time, which is not before sealedTo.
func (r *recorder) getSegment(time model.Time) *openSegment {
	index := len(r.segments)
	for ; index > 0 && time < r.segments[index-1].interval.To; index-- {
		if time >= r.segments[index-1].interval.From {
			return r.segments[index-1]
		}
	}
	r.segments = slices.Insert(r.segments, index, &openSegment{interval: r.settings.GetCheckpointInterval(time)})
	return r.segments[index]
}

// sealSegments passes the checkpoint intervals that end at or before closedTo to the store.
func (r *recorder) sealSegments(closedTo model.Time) {
	end := r.settings.GetCheckpointInterval(closedTo).From
	sealUntil := func(to model.Time, builder *checkpoint.Builder) {
		if r.sealedTo < to {
			r.store.AddSegment(builder.BuildSegment(r.partition, model.TimeRange{From: r.sealedTo, To: to}))
			r.sealedTo = to
		}
	}
	for len(r.segments) > 0 && r.segments[0].interval.To <= end {
		segment := r.segments[0]
		r.segments[0], r.segments = nil, r.segments[1:]
		segment.recordLateArrivals()
		sealUntil(segment.interval.From, new(checkpoint.Builder))
		sealUntil(segment.interval.To, &segment.Builder)
	}
	sealUntil(end, new(checkpoint.Builder))
}

// scanRecords is checkpoint.Store.ScanRecords for the sealed and the open segments.
func (r *recorder) scanRecords(
	cache *checkpoint.BlockCache, log checkpoint.Log, start Continuation, end model.Time, visit checkpoint.Visitor,
) (*Continuation, error) {
	start = start.AdvanceTo(r.settings.Origin)
	next, err := r.store.ScanRecords(cache, r.partition, log, start, min(end, r.sealedTo), visit)
	for index := 0; index < len(r.segments) && next == nil && err == nil; index++ {
		next = r.segments[index].ScanRecords(log, start, end, visit)
	}
	return next, err
}

func (r *recorder) getMemorySize() (size int) {
	for _, segment := range r.segments {
		size += segment.GetMemorySize() + len(segment.lateArrivals)*lateArrivalSize
	}
	return size
}
