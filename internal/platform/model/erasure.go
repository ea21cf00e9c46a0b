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
}

// Erasures is immutable. A nil pointer has none.
type Erasures struct {
	// List is in ascending order of Number, and so of Time and of WrittenBefore, apart from its zeros at the end.
	List []*Erasure
	// LastNumber includes the erasures that List has dropped, because all of their spans have expired.
	LastNumber uint64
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
