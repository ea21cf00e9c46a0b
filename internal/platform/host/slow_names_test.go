package host

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialSucceedsWhileEachLookupOutlastsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lookupTime atomic.Int64
		var dialedAddress string
		dialer := slowNameDialer{
			lookUpHost: func(context.Context, string) ([]string, error) {
				time.Sleep(time.Duration(lookupTime.Load()))
				return []string{"192.0.2.1"}, nil
			},
			dial: func(_ context.Context, _, address string) (net.Conn, error) {
				if dialedAddress = address; address == "node:1" && lookupTime.Load() > 0 {
					return nil, &net.OpError{Err: &net.DNSError{IsTimeout: true}}
				}
				return new(net.TCPConn), nil
			},
		}
		dialAndWait := func() error {
			defer time.Sleep(6 * time.Second)
			_, err := dialer.dialAddress(t.Context(), "node:1")
			return err
		}
		lookupTime.Store(int64(5 * time.Second))
		require.Error(t, dialAndWait())
		for range 3 {
			require.NoError(t, dialAndWait())
			require.Equal(t, "192.0.2.1:1", dialedAddress)
		}
		lookupTime.Store(0)
		require.NoError(t, dialAndWait())
		require.NoError(t, dialAndWait())
		require.Equal(t, "node:1", dialedAddress, "the resolver has recovered")
	})
}
