package transport

import (
	"context"
	"sync"
)

// cancelMethodID is the method of a frame that cancels the call with the same ID. It has no handler, so a peer that
// does not know it answers with an error that nobody waits for.
const cancelMethodID = 0

// sendCancellation ends the handler of callID, if that is still running. A failure only leaves it to its timeout.
func (t *Transport) sendCancellation(client *clientConn, callID uint64) {
	_ = t.sendFrame(client.lifetime, client.frames, &frame{method: cancelMethodID, callID: callID})
}

// cancellableCalls maps the call IDs of one connection to their context.CancelFunc.
type cancellableCalls struct{ cancelFunctions sync.Map }

// addCall returns the context for the handler of callID. cancelCall must follow.
func (c *cancellableCalls) addCall(ctx context.Context, callID uint64) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	c.cancelFunctions.Store(callID, cancel)
	return ctx
}

func (c *cancellableCalls) cancelCall(callID uint64) {
	if value, isRunning := c.cancelFunctions.LoadAndDelete(callID); isRunning {
		cancel, _ := value.(context.CancelFunc)
		cancel()
	}
}
