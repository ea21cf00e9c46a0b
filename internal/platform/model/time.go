package model

import "time"

// Time is cluster time in Unix milliseconds.
type Time int64

// Epoch is the index of a slice of cluster time, counted from the Unix epoch.
type Epoch int64

// TimeRange is the half-open range [From, To).
type TimeRange struct{ From, To Time }

// Add returns t+duration, with duration truncated to milliseconds.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Milliseconds()) }

// Sub returns t-other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t-other) * time.Millisecond }

// Truncate rounds t down to a multiple of step.
func (t Time) Truncate(step time.Duration) Time { return t - t%Time(step.Milliseconds()) }

// UTC converts t to a time.Time.
func (t Time) UTC() time.Time { return time.UnixMilli(int64(t)).UTC() }

// String returns t in RFC 3339.
func (t Time) String() string { return t.UTC().Format(time.RFC3339Nano) }

// Contains reports whether t is in r.
func (r TimeRange) Contains(t Time) bool { return r.From <= t && t < r.To }

// AddRange returns the union of ranges and added, in ascending order and without adjacent ranges, as ranges must be.
// It does not modify ranges.
func AddRange(ranges []TimeRange, added TimeRange) (union []TimeRange) {
	for index, known := range ranges {
		switch {
		case known.To < added.From:
			union = append(union, known)
		case added.To < known.From:
			return append(append(union, added), ranges[index:]...)
		default:
			added = TimeRange{From: min(added.From, known.From), To: max(added.To, known.To)}
		}
	}
	return append(union, added)
}

// Overlaps reports whether r and other share a millisecond.
func (r TimeRange) Overlaps(other TimeRange) bool { return r.From < other.To && other.From < r.To }
