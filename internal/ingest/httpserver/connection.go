package httpserver

import (
	"context"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/host"
)

const (
	// headReadSize bounds the read of a head, and so the input that is held for a request which is not admitted.
	headReadSize = 17 << 10
	// lingerTimeout is the time for which a connection is read before it is closed unexpectedly. Closing a socket with
	// unread input sends a TCP reset, which can discard a response that the client has not read yet.
	lingerTimeout = 500 * time.Millisecond
)

// connection is the state of one client. Its methods require mutex, unless they take it or implement an interface.
// Nothing blocks while mutex is held.
type connection struct {
	mutex sync.Mutex
	// calls counts the dispatched calls and the goroutines of EndWait.
	calls   sync.WaitGroup
	config  *Config
	socket  *host.EventConn
	handler Handler
	// monitored is nil if the system cannot monitor the peer.
	monitored     host.MonitoredConn
	hasInputEnded atomic.Bool

	state inputState
	// isLastRequest is true if the connection ends after the next response.
	isLastRequest bool
	lines         lineBuffer
	head          head
	// current is nil between requests.
	current *exchange
	// held is input that was read while isHoldingInput.
	held []byte
	// deadline, unless zero, ends the current state. timer fires at timerExpiry, unless that is zero. It is not moved for
	// a later deadline, which is the usual kind.
	deadline, timerExpiry time.Time
	timer                 *time.Timer
}

// run returns when the socket is closed and the calls have ended.
func (c *connection) run(ctx context.Context) {
	c.mutex.Lock()
	c.deadline, c.timer = time.Now().Add(c.config.IdleTimeout), time.AfterFunc(c.config.IdleTimeout, c.enforceDeadline)
	c.settleAndUnlock()
	hasEnded := make(chan struct{})
	defer close(hasEnded)
	defer context.AfterFunc(ctx, func() { c.shutDown(hasEnded) })()

	_ = c.socket.ServeInput(c) // The client may still wait for a response, whatever the error is.
	c.hasInputEnded.Store(true)
	c.mutex.Lock()
	c.isLastRequest, c.held = true, nil
	if c.current != nil && c.current.call != nil {
		c.failFraming(io.ErrUnexpectedEOF)
	}
	c.mutex.Unlock()
	c.calls.Wait()
	c.socket.CloseAfterOutput()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state, c.deadline = afterEnd, time.Time{}
	c.timer.Stop()
}

// shutDown lets the current request finish, or one that arrives within lingerTimeout.
func (c *connection) shutDown(hasEnded <-chan struct{}) {
	c.mutex.Lock()
	c.isLastRequest = true
	if c.state == atHead {
		c.deadline = time.Now().Add(lingerTimeout)
	}
	c.settleAndUnlock()
	select {
	case <-time.After(c.config.GetShutdownTimeout()):
		c.socket.Close()
	case <-hasEnded:
	}
}

// HandleInput implements host.InputHandler.
func (c *connection) HandleInput(data []byte) (isIncomplete bool, err error) {
	c.mutex.Lock()
	defer c.settleAndUnlock()
	c.readInput(data)
	return c.current != nil && !c.isHoldingInput(), nil
}

// settleAndUnlock applies the state to the socket and the timer.
func (c *connection) settleAndUnlock() {
	defer c.mutex.Unlock()
	switch {
	case c.isHoldingInput() && (len(c.held) > 0 || c.state != afterBody):
		c.socket.SetReadLimit(0)
	case c.state == atHead || c.state == afterBody:
		c.socket.SetReadLimit(headReadSize)
	default:
		c.socket.SetReadLimit(host.MaxReadSize)
	}
	if !c.deadline.IsZero() && (c.timerExpiry.IsZero() || c.deadline.Before(c.timerExpiry)) {
		c.timerExpiry = c.deadline
		c.timer.Reset(time.Until(c.deadline))
	}
}

// enforceDeadline takes mutex.
func (c *connection) enforceDeadline() {
	c.mutex.Lock()
	defer c.settleAndUnlock()
	c.timerExpiry = time.Time{}
	switch {
	case c.deadline.IsZero() || time.Until(c.deadline) > 0:
	case c.current != nil:
		c.failFraming(os.ErrDeadlineExceeded)
	default:
		c.closeAfterOutput()
	}
}

// endExchange follows both the end of a request and its response.
func (c *connection) endExchange() {
	c.current, c.state, c.deadline = nil, atHead, time.Now().Add(c.config.IdleTimeout)
	if c.isLastRequest {
		c.closeAfterOutput()
	}
}

func (c *connection) closeAfterOutput() {
	c.state, c.deadline = afterEnd, time.Time{}
	go c.socket.CloseAfterOutput()
}
