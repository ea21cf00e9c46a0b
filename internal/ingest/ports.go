package ingest

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/platform/connlimit"
	"flowdedup/internal/platform/host"
)

// listenRetryDelay is the time between attempts to open the ports again.
const listenRetryDelay = time.Second

// Lease is the time in which the cluster learns of a node's refusals. *metadata.Service implements it.
type Lease interface {
	HasLease() bool
	WaitForLease(ctx context.Context) error
	WaitForLeaseEnd(ctx context.Context) error
	// IsLeaving is true if the lease has ended for a removal, which waits for HasClosedPorts.
	IsLeaving() bool
}

var errNoLease = errors.New("the metadata leader has not renewed this node's lease")

// checkLease refuses a request that a resumed process reads before it has closed its ports. Without a lease, its
// settings may be old.
func (r *Receiver) checkLease() error {
	if lease := r.config.Lease; lease != nil && !lease.HasLease() && !lease.IsLeaving() {
		return &requestError{refused, errNoLease}
	}
	return nil
}

// HasClosedPorts reports whether the lease has ended, and every request with it.
func (r *Receiver) HasClosedPorts() bool { return r.hasClosedPorts.Load() }

// servePorts keeps the ports open during each lease, until ctx ends.
func (r *Receiver) servePorts(ctx context.Context) error {
	grpcListener, httpListener := r.config.GRPCListener, r.config.HTTPListener
	for {
		if err := r.serveDuringLease(ctx, grpcListener, httpListener); err != nil || ctx.Err() != nil {
			return err
		}
		r.hasClosedPorts.Store(true)
		if grpcListener, httpListener = r.reopenListeners(ctx); grpcListener == nil {
			return nil
		}
		r.hasClosedPorts.Store(false)
		r.config.Logger.Info("opened the OTLP ports again")
	}
}

func (r *Receiver) serveDuringLease(ctx context.Context, grpcListener, httpListener net.Listener) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	servers, ctx := errgroup.WithContext(ctx)
	if grpcListener != nil {
		servers.Go(func() error { return r.serveGRPC(ctx, grpcListener) })
	}
	if httpListener != nil {
		servers.Go(func() error { return r.serveHTTP(ctx, httpListener) })
	}
	switch {
	case r.config.Lease == nil || r.config.Lease.WaitForLeaseEnd(ctx) != nil:
		<-ctx.Done()
	case r.config.Lease.IsLeaving():
		abort(nil)
	default:
		// No later refusal would be marked, so the requests in progress get no answer.
		abort(grpcserver.ErrAborted)
		r.config.Logger.Warn("closed the OTLP ports, because the metadata leader has not renewed this node's lease")
		r.config.RecordRefusal()
	}
	return servers.Wait()
}

func (r *Receiver) newConnectionTable() *connlimit.Table {
	table := connlimit.NewTable(r.config.MaxConnections)
	table.RecordExcess = r.recordExcessConnection
	return table
}

// recordExcessConnection counts a connection that a full port closes as a refused request, since it may carry spans.
// The surplus of an address that exports on none of its connections is that client's doing.
func (r *Receiver) recordExcessConnection(isSurplus bool) {
	if !isSurplus {
		r.config.RecordRefusal()
		r.lastExcessTime.Store(new(time.Now()))
		r.counters.requests[refused].Add(1)
	}
	if minute := time.Now().Unix() / 60; r.fullPortLogMinute.Swap(minute) != minute {
		r.config.Logger.Warn("closing connections, because an OTLP port is full: raise RLIMIT_NOFILE or add nodes",
			"max_connections", r.config.MaxConnections)
	}
}

// HasFullPort reports whether a full port has recently closed a connection.
func (r *Receiver) HasFullPort() bool {
	const reportDuration = 12 * time.Second
	excessTime := r.lastExcessTime.Load()
	return excessTime != nil && time.Since(*excessTime) < reportDuration
}

// reopenListeners returns nil if ctx ends first.
func (r *Receiver) reopenListeners(ctx context.Context) (grpcListener, httpListener net.Listener) {
	for r.config.Lease.WaitForLease(ctx) == nil {
		grpcListener, httpListener, err := r.config.Listen()
		if err == nil {
			return grpcListener, httpListener
		}
		r.config.Logger.Error("cannot open the OTLP ports again", "error", err)
		if host.Sleep(ctx, listenRetryDelay) != nil {
			break
		}
	}
	return nil, nil
}
