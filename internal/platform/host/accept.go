package host

import (
	"context"
	"errors"
	"net"
	"time"
)

const acceptRetryDelay = 50 * time.Millisecond

// AcceptConnection returns the next connection of listener. After a temporary error, such as EMFILE,
// it calls reportError and retries. It fails only if listener is closed or ctx has ended.
func AcceptConnection(ctx context.Context, listener net.Listener, reportError func(error)) (net.Conn, error) {
	for {
		conn, err := listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) || Sleep(ctx, acceptRetryDelay) != nil {
			return conn, err
		}
		reportError(err)
	}
}
