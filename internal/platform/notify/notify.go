// Package notify wakes goroutines through channels that carry no data.
package notify

import "context"

// Broadcast wakes every goroutine that waits for a change of some state. The mutex of that state
// must guard it. The zero value is ready to use.
type Broadcast struct{ next chan struct{} }

// WatchNext returns a channel that the next call of NotifyAll closes.
func (b *Broadcast) WatchNext() <-chan struct{} {
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// NotifyAll closes the channels that WatchNext has returned.
func (b *Broadcast) NotifyAll() {
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// Signal wakes one goroutine. It holds at most one pending notification.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// NotifyOne makes a notification pending. It does not block, and is safe for concurrent use.
func (s Signal) NotifyOne() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait blocks until it receives from channel or ctx ends, and returns ctx.Err().
func Wait(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	return ctx.Err()
}
