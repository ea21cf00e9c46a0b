// Package erasure decides which traces the cluster's erasures select, and removes their content.
//
// An erasure selects a window with all its late spans, and never another window of its ID. The window opened before the
// erasure, and has a named ID, a matching span, or a matching late span that arrived before the erasure. A Set sees one
// trace at a time, so package erasuresearch adds to the erasure the windows that it selects through other spans.
//
// An erasure is in the metadata, so every reader can apply it at once. The readers of stored traces (package registry)
// and of logs (package recovery) pass each trace through Set.FilterTrace. Package eraser later rewrites the stored
// ones through the same filter.
package erasure

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// maxPartSize limits the spans of a large trace that are in memory at a time.
const maxPartSize = 1 << 20

var errDecided = errors.New("the remaining parts do not matter")

// Set holds erasures in the form that selects traces. It is immutable. A nil pointer selects none.
type Set struct {
	// times has the Time of the latest erasure of each ID.
	times   map[model.TraceID]model.Time
	windows map[model.TraceKey]bool
	// filterTimes has the ascending Time of each of filters, and parsed has them by their text.
	filters     *filter.Index
	filterTimes []model.Time
	parsed      map[string]*filter.Filter
	// latestTime and latestFilterTime are the highest Time of any erasure, and of one with a filter.
	latestTime, latestFilterTime model.Time
}

// NewSet takes erasures in ascending order of Time. It returns nil if there are none.
func NewSet(erasures []*model.Erasure) *Set { return buildSet(erasures, nil) }

// buildSet is NewSet that parses only the filters whose texts are not in known.
func buildSet(erasures []*model.Erasure, known map[string]*filter.Filter) *Set {
	if len(erasures) == 0 {
		return nil
	}
	s := &Set{times: map[model.TraceID]model.Time{}, latestTime: erasures[len(erasures)-1].Time}
	var filters []*filter.Filter
	s.parsed, s.windows = map[string]*filter.Filter{}, map[model.TraceKey]bool{}
	for _, e := range erasures {
		for _, id := range e.TraceIDs {
			s.times[id] = e.Time
		}
		for _, window := range e.Windows {
			s.windows[window] = true
		}
		if e.Filter != "" {
			s.parsed[e.Filter] = known[e.Filter]
			if known[e.Filter] == nil {
				s.parsed[e.Filter] = parseFilter(e)
			}
			filters, s.filterTimes = append(filters, s.parsed[e.Filter]), append(s.filterTimes, e.Time)
			s.latestFilterTime = e.Time
		}
	}
	s.filters = filter.NewIndex(filters)
	return s
}

func parseFilter(e *model.Erasure) *filter.Filter {
	parsed, err := filter.ParseConcealed(e.Filter)
	if err != nil {
		panic(fmt.Sprintf("the filter of erasure %d is no result of filter.Conceal: %v", e.Number, err))
	}
	return parsed
}

// MaySelect is false if no trace that opened at start is erased.
func (s *Set) MaySelect(start model.Time) bool { return s != nil && start < s.latestTime }

// MayMatchFilter is MaySelect for the erasures that have a filter.
func (s *Set) MayMatchFilter(start model.Time) bool { return s != nil && start < s.latestFilterTime }

// GetLatestFilterTime returns the time from which MayMatchFilter is false. s must not be nil.
func (s *Set) GetLatestFilterTime() model.Time { return s.latestFilterTime }

// CountEarlierFilters returns the number of the filters that do not apply at time. It never decreases with time.
func (s *Set) CountEarlierFilters(time model.Time) int {
	count, _ := slices.BinarySearch(s.filterTimes, time+1)
	return count
}

// SelectsWindow reports whether window is erased, whatever its spans are.
func (s *Set) SelectsWindow(window model.TraceKey) bool {
	return s.MaySelect(window.Start) && (window.Start < s.times[window.ID] || s.windows[window])
}

// SelectsPart reports whether part, a TracesData with spans of one trace that opened at start, proves it erased. For
// late spans, start is the time of their last arrival.
func (s *Set) SelectsPart(start model.Time, part []byte) bool {
	spans := wire.NewSpanIterator(part)
	if !s.MaySelect(start) || !spans.ReadSpan() {
		return false
	}
	var id model.TraceID
	copy(id[:], wire.FindLastValue(spans.GetSpan(), wire.TagTraceID))
	return s.SelectsWindow(model.TraceKey{ID: id, Start: start}) || s.filters.HasMatch(part, s.CountEarlierFilters(start))
}

// SelectsTrace reports whether trace, which opened at start, is erased.
func (s *Set) SelectsTrace(start model.Time, trace stored.Trace) (isSelected bool, _ error) {
	if !s.MaySelect(start) {
		return false, nil
	}
	err := trace.VisitStoredParts(maxPartSize, func(part []byte) error {
		if isSelected = s.SelectsPart(start, part); isSelected || !s.MayMatchFilter(start) {
			return errDecided
		}
		return nil
	})
	if errors.Is(err, errDecided) {
		return isSelected, nil
	}
	return false, err
}

// FilterTrace returns a trace whose parts lack what s erases. Its ReadAt and its Data stay as they are.
func (s *Set) FilterTrace(start model.Time, trace stored.Trace) stored.Trace {
	if unfiltered := trace; s.MaySelect(start) {
		trace.GetPartFilter = func() (func([]byte) []byte, error) {
			if isSelected, err := s.SelectsTrace(start, unfiltered); !isSelected {
				return nil, err
			}
			return RemoveContent, nil
		}
	}
	return trace
}

// EraseTrace is Set.FilterTrace for a trace that is known to be selected.
func EraseTrace(trace stored.Trace) stored.Trace {
	trace.GetPartFilter = func() (func([]byte) []byte, error) { return RemoveContent, nil }
	return trace
}

// Cache holds the last Set that it has built. The zero value is empty. It is safe for concurrent use.
type Cache struct {
	mutex       sync.Mutex
	erasures    *model.Erasures
	afterNumber uint64
	set         *Set
}

// GetSet returns the Set of those of erasures whose numbers exceed afterNumber.
func (c *Cache) GetSet(erasures *model.Erasures, afterNumber uint64) *Set {
	if erasures.GetLastNumber() <= afterNumber {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.erasures != erasures || c.afterNumber != afterNumber {
		var known map[string]*filter.Filter
		if c.set != nil {
			known = c.set.parsed
		}
		isEarlier := func(e *model.Erasure) bool { return e.Number <= afterNumber }
		c.set = buildSet(slices.DeleteFunc(slices.Clone(erasures.List), isEarlier), known)
		c.erasures, c.afterNumber = erasures, afterNumber
	}
	return c.set
}
