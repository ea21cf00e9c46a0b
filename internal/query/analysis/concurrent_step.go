package analysis

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// startStep starts a part of the request that depends on no other part, and needs about size bytes. step runs at once,
// with a reader of its own, if the node can spare that memory. Otherwise it runs within finish, which returns its
// error. stop must be called before the request ends.
func (r *reader) startStep(
	ctx context.Context, size int64, step func(context.Context, *reader) error,
) (finish func() error, stop func()) {
	concurrent := reader{*r.Fork()}
	// With this reservation, neither reader waits in the pool's queue behind requests that wait for the other.
	if !concurrent.ReserveSpareMemory(size) {
		return func() error { return step(ctx, r) }, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running errgroup.Group
	running.Go(func() error { return step(ctx, &concurrent) })
	return running.Wait, func() {
		cancel()
		_ = running.Wait() // Either finish has returned the error, or the request has failed with another.
	}
}
