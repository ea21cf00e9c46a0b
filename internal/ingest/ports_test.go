package ingest

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"

	"flowdedup/internal/otlp/otlptest"
)

// unnoticedLease never reports its end, as in the first moments after a pause.
type unnoticedLease struct{ hasEnded atomic.Bool }

func (l *unnoticedLease) HasLease() bool                   { return !l.hasEnded.Load() }
func (*unnoticedLease) IsLeaving() bool                    { return false }
func (*unnoticedLease) WaitForLease(context.Context) error { return nil }

func (*unnoticedLease) WaitForLeaseEnd(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestRequestAfterTheLeaseIsRefusedBeforeThePortsClose(t *testing.T) {
	lease := new(unnoticedLease)
	f := startFixture(t, otlptest.GRPC, Config{Lease: lease}, nil)
	f.sendAndSave(t, "identity", encodeRequest(1))
	lease.hasEnded.Store(true)
	f.client.StartRequest(t, "identity", encodeRequest(1))().
		RequireStatus(t, codes.Unavailable, http.StatusServiceUnavailable, "lease")
}
