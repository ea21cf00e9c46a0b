package summary

import "flowdedup/internal/platform/model"

// TimeDigest is a hash of a span's start and end times. A run keeps digestBits of it, and a decoded span has the
// low bits of its duration above those. With model.EpochRules.HasIgnoreFlags, the highest two bits are those flags.
type TimeDigest uint64

const ignoreShift = 62

// A flag is set if the current or the previous rules ignore the span.
const (
	ignoreFlag TimeDigest = 1 << (ignoreShift + iota)
	previousIgnoreFlag
	ignoreFlags = ignoreFlag | previousIgnoreFlag
)

// NewTimeDigest returns the digest of two times in Unix nanoseconds.
func NewTimeDigest(start, end uint64) TimeDigest { return TimeDigest(model.HashWords(start, end)) }

// GetHash returns the bits that are equal for equal times, under any rules.
func (d TimeDigest) GetHash() uint64 { return uint64(d &^ ignoreFlags) }

// SetIgnoreFlags records whether the current and the previous rules ignore the span. s.TimeDigest must be set.
func (s *Span) SetIgnoreFlags(isIgnored, wasIgnored bool) {
	s.TimeDigest &^= ignoreFlags
	if isIgnored {
		s.TimeDigest |= ignoreFlag
	}
	if wasIgnored {
		s.TimeDigest |= previousIgnoreFlag
	}
}

// IsIgnored reports whether rules, under which s.Label was computed, ignore the span wherever that is allowed.
func (s *Span) IsIgnored(rules *model.IdentityRules) bool {
	if rules.KeepsIgnoredLabels {
		return s.TimeDigest&ignoreFlag != 0
	}
	return s.Label == model.IgnoredLabel
}

// UsePreviousRules makes Label and IsIgnored those of model.EpochRules.Previous.
func (s *Span) UsePreviousRules() {
	s.Label = s.PreviousLabel
	s.SetIgnoreFlags(s.TimeDigest&previousIgnoreFlag != 0, false)
}
