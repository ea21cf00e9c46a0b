package model

import "math"

// Erasure removes the attributes, events and status messages of the traces that it selects. It is immutable.
type Erasure struct {
	// Number counts the cluster's erasures from 1. Nonce lets the node that has requested it find it.
	Number, Nonce uint64
	// The erasure selects the traces that opened before Time, and have one of TraceIDs or match Filter. It has only
	// one of the two.
	Time     Time
	TraceIDs []TraceID `cbor:",omitempty"`
	// Filter is empty, or a result of filter.Conceal.
	Filter string `cbor:",omitempty"`
	// WrittenBefore is zero while the selected spans can still be copied from the logs. Afterwards, every log and every
	// pack that has them has an earlier time.
	WrittenBefore Time `cbor:",omitempty"`
	// Search is set if there is a Filter, from FormatVersion7 on. Windows has its results, which the erasure selects too.
	Search  *LateSearch `cbor:",omitempty"`
	Windows []TraceKey  `cbor:",omitempty"`
}

const (
	// MaxErasedWindowCount limits the Windows of all erasures together, apart from ReservedWindowCount more.
	MaxErasedWindowCount = 16 << 10
	// ReservedWindowCount is the room that a broad erasure leaves for later ones.
	ReservedWindowCount = 4 << 10
	// NarrowWindowCount is the number of Windows from which an erasure takes nothing from ReservedWindowCount.
	NarrowWindowCount = 256
)

// LateSearch is the progress of the search for the selected windows that have late spans. A window and its late spans
// are released at different times, so the match of one must be recorded for the other. No field ever decreases.
type LateSearch struct {
	// The windows of the late spans that arrived before CheckedTo have been checked, apart from those that opened before
	// UncheckedBefore. Every window before the erasure that has late spans has one that arrives before End.
	CheckedTo, End, UncheckedBefore Time
	// HasCheckedStore is true once the pinned and the archived late spans of the stored windows have been checked.
	HasCheckedStore bool `cbor:",omitempty"`
	// HasGap is true if Erasure.Windows may lack a window that has a matching late span.
	HasGap bool `cbor:",omitempty"`
}

// Merge returns s with the progress of other.
func (s LateSearch) Merge(other LateSearch) LateSearch {
	s.CheckedTo, s.UncheckedBefore = max(s.CheckedTo, other.CheckedTo), max(s.UncheckedBefore, other.UncheckedBefore)
	s.HasCheckedStore, s.HasGap = s.HasCheckedStore || other.HasCheckedStore, s.HasGap || other.HasGap
	return s
}

// IsSearching reports whether e.Windows can still grow.
func (e *Erasure) IsSearching() bool {
	return e.Search != nil && (!e.Search.HasCheckedStore || e.Search.CheckedTo < e.Search.End)
}

// HasAllMatches reports whether the search has checked every late span that the filter applies to.
func (e *Erasure) HasAllMatches() bool {
	return e.Search == nil || e.Search.HasCheckedStore && e.Search.CheckedTo >= e.Time
}

// ErasureProgress is an addition to the Search and the Windows of the erasure with Number.
type ErasureProgress struct {
	Number  uint64
	Search  LateSearch
	Windows []TraceKey `cbor:",omitempty"`
}

// Erasures is immutable. A nil pointer has none.
type Erasures struct {
	// List is in ascending order of Number, and so of Time and of WrittenBefore, apart from its zeros at the end.
	List []*Erasure
	// LastNumber includes the erasures that List has dropped, because all of their spans have expired.
	LastNumber uint64
	// WindowCount counts the Windows that the erasures have ever had.
	WindowCount uint64 `cbor:",omitempty"`
}

// ListErasures returns e.List.
func (e *Erasures) ListErasures() []*Erasure {
	if e == nil {
		return nil
	}
	return e.List
}

// GetLastNumber returns e.LastNumber.
func (e *Erasures) GetLastNumber() uint64 {
	if e == nil {
		return 0
	}
	return e.LastNumber
}

// GetRevision returns a number that grows whenever the erasures select more.
func (e *Erasures) GetRevision() uint64 {
	if e == nil {
		return 0
	}
	return e.LastNumber + e.WindowCount
}

// CountWindows returns the number of the Windows in e.List.
func (e *Erasures) CountWindows() (count int) {
	for _, erasure := range e.ListErasures() {
		count += len(erasure.Windows)
	}
	return count
}

// GetWrittenBefore returns a time after that of every log with erased spans, which is math.MaxInt64 while that is
// unknown.
func (e *Erasures) GetWrittenBefore() Time {
	list := e.ListErasures()
	switch {
	case len(list) == 0:
		return 0
	case list[len(list)-1].WrittenBefore == 0:
		return math.MaxInt64
	}
	return list[len(list)-1].WrittenBefore
}
