package state

import "flowdedup/internal/platform/model"

// ExportSkips counts the stored data that the export has passed without delivering it.
type ExportSkips struct {
	// RejectedTraces lack at least one part in the backend. RejectedSpans were reported through partial success.
	RejectedTraces uint64 `cbor:",omitempty"`
	RejectedSpans  uint64 `cbor:",omitempty"`
	// ExpiredMemberships counts the registry.Addition values that expired before the export had finished them.
	ExpiredMemberships uint64 `cbor:"ExpiredTraces,omitempty"`
	// LastSkippedAt is zero if all counts are.
	LastSkippedAt model.Time `cbor:",omitempty"`
}

// Add adds other, which covers other traces, to s.
func (s *ExportSkips) Add(other ExportSkips) {
	s.RejectedTraces += other.RejectedTraces
	s.RejectedSpans += other.RejectedSpans
	s.ExpiredMemberships += other.ExpiredMemberships
	s.LastSkippedAt = max(s.LastSkippedAt, other.LastSkippedAt)
}

// RaiseTo sets each field to its maximum in s and other, which is another version of the same totals, or nil.
func (s *ExportSkips) RaiseTo(other *ExportSkips) {
	if other != nil {
		s.RejectedTraces = max(s.RejectedTraces, other.RejectedTraces)
		s.RejectedSpans = max(s.RejectedSpans, other.RejectedSpans)
		s.ExpiredMemberships = max(s.ExpiredMemberships, other.ExpiredMemberships)
		s.LastSkippedAt = max(s.LastSkippedAt, other.LastSkippedAt)
	}
}
