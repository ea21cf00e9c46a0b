package checkpoint

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// rangeSet is a set of times. Its ranges are ascending, and neither overlap nor touch.
type rangeSet []model.TimeRange

func (s *rangeSet) addRange(added model.TimeRange) {
	first := 0
	for first < len(*s) && (*s)[first].To < added.From {
		first++
	}
	end := first
	for ; end < len(*s) && (*s)[end].From <= added.To; end++ {
		added = model.TimeRange{From: min(added.From, (*s)[end].From), To: max(added.To, (*s)[end].To)}
	}
	*s = slices.Replace(*s, first, end, added)
}

func (s *rangeSet) removeRange(removed model.TimeRange) {
	var remaining rangeSet
	for _, present := range *s {
		remaining = append(remaining, rangeSet{removed}.listMissing(present)...)
	}
	*s = remaining
}

// listMissing returns the parts of timeRange that are not in s.
func (s rangeSet) listMissing(timeRange model.TimeRange) (missing []model.TimeRange) {
	for _, present := range s {
		if !present.Overlaps(timeRange) {
			continue
		}
		if timeRange.From < present.From {
			missing = append(missing, model.TimeRange{From: timeRange.From, To: present.From})
		}
		timeRange.From = present.To
	}
	if timeRange.From < timeRange.To {
		missing = append(missing, timeRange)
	}
	return missing
}

func (s rangeSet) containsRange(timeRange model.TimeRange) bool {
	return len(s.listMissing(timeRange)) == 0
}
