package assembly

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A segment of format version 5 has one record of checkpoint.LateArrivals for each window, without a position.

// GetLatePositionsFrom returns the time from which the checkpoints have the positions of late spans. It is the start of
// a checkpoint interval, so a segment has records of one format.
func GetLatePositionsFrom(current *state.State) model.Time {
	switch {
	case !current.AllowsFormat(model.FormatVersion6):
		return math.MaxInt64
	case current.Version6From <= current.Settings.Origin:
		return 0
	}
	return current.Settings.GetCheckpointInterval(current.Version6From - 1).To
}

// lateArrivalSize estimates the memory of an entry of openSegment.lateArrivals.
const lateArrivalSize = 48

func (r *recorder) addLateArrival(window model.TraceKey, arrival model.Time) {
	segment := r.getSegment(arrival)
	if segment.lateArrivals == nil {
		segment.lateArrivals = map[model.TraceKey]model.Time{}
	}
	segment.lateArrivals[window] = arrival
}

func (s *openSegment) recordLateArrivals() {
	type lateArrival struct {
		window model.TraceKey
		time   model.Time
	}
	arrivals := make([]lateArrival, 0, len(s.lateArrivals))
	for window, time := range s.lateArrivals {
		arrivals = append(arrivals, lateArrival{window, time})
	}
	slices.SortFunc(arrivals, func(a, b lateArrival) int { return cmp.Compare(a.time, b.time) })
	var payload []byte
	for index := range arrivals {
		late := &arrivals[index]
		payload = binary.AppendUvarint(payload[:0], uint64(late.time-late.window.Start))
		s.AddRecord(checkpoint.LateArrivals, late.time, &late.window.ID, payload)
	}
}
