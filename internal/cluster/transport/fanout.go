package transport

import (
	"context"
	"iter"
	"time"

	"flowdedup/internal/platform/host"
)

// A call costs each side about 0.1 ms of CPU time. If all nodes of a large cluster called each other at
// once, appends would wait behind those calls for hundreds of milliseconds.
const (
	callsPerBurst = 32
	burstInterval = 30 * time.Millisecond
)

// PaceFanOut yields every entry of work, which has one for each peer to call, and sleeps for
// burstInterval after every callsPerBurst of them. It stops sleeping when ctx ends.
func PaceFanOut[Peer comparable, Work any](ctx context.Context, work map[Peer]Work) iter.Seq2[Peer, Work] {
	return func(yield func(Peer, Work) bool) {
		callCount := 0
		for peer, item := range work {
			if callCount > 0 && callCount%callsPerBurst == 0 {
				_ = host.Sleep(ctx, burstInterval) // The calls report the end of ctx.
			}
			if callCount++; !yield(peer, item) {
				return
			}
		}
	}
}
