package metadata

import "flowdedup/internal/platform/model"

// ExportSkips counts the stored data that the export has passed without delivering it.
type ExportSkips struct {
	// RejectedTraces lack at least one part in the backend. RejectedSpans were reported through partial success.
	RejectedTraces uint64 `cbor:",omitempty"`
	RejectedSpans  uint64 `cbor:",omitempty"`
	ExpiredTraces  uint64 `cbor:",omitempty"`
	// LastSkippedAt is zero if all counts are.
	LastSkippedAt model.Time `cbor:",omitempty"`
}

// Add adds other, which covers other traces, to s.
func (s *ExportSkips) Add(other ExportSkips) {
	s.RejectedTraces += other.RejectedTraces
	s.RejectedSpans += other.RejectedSpans
	s.ExpiredTraces += other.ExpiredTraces
	s.LastSkippedAt = max(s.LastSkippedAt, other.LastSkippedAt)
}

// RaiseTo sets each field to its maximum in s and other, which is another version of the same totals, or nil.
func (s *ExportSkips) RaiseTo(other *ExportSkips) {
	if other != nil {
		s.RejectedTraces = max(s.RejectedTraces, other.RejectedTraces)
		s.RejectedSpans = max(s.RejectedSpans, other.RejectedSpans)
		s.ExpiredTraces = max(s.ExpiredTraces, other.ExpiredTraces)
		s.LastSkippedAt = max(s.LastSkippedAt, other.LastSkippedAt)
	}
}
