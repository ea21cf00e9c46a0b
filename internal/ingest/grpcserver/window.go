package grpcserver

import (
	"time"

	"golang.org/x/net/http2"
)

// For closedWindowPeriod after a call was refused or had to wait, a stream has no window until its call is admitted.
// The other messages then stay with the client, and an admitted one waits for one more round trip.
const closedWindowPeriod = 5 * time.Second

// grantWindow adds size to *consumed, and returns that to the client once it reaches half of windowSize.
func (c *connection) grantWindow(streamID uint32, consumed *uint32, size, windowSize uint32) {
	*consumed += size
	if *consumed >= windowSize/2 {
		c.queueWindowUpdate(streamID, *consumed)
		*consumed = 0
	}
}

// closeStreamWindows withholds the messages of waiting calls and of new streams.
func (c *connection) closeStreamWindows(now time.Time) {
	if c.windowClosedAt.IsZero() {
		c.queueInitialWindow(0)
		// The setting also shrinks the windows of open streams (RFC 9113, section 6.9.2).
		for _, request := range c.streams {
			if request.isReceiving() {
				c.queueWindowUpdate(request.streamID, streamWindowSize)
			}
		}
	}
	c.windowClosedAt = now
}

// openStreamWindow ensures that the stream of an admitted call has a window of streamWindowSize.
func (c *connection) openStreamWindow(streamID uint32, now time.Time) {
	switch {
	case c.windowClosedAt.IsZero():
	case now.Sub(c.windowClosedAt) < closedWindowPeriod:
		c.queueWindowUpdate(streamID, streamWindowSize)
	default:
		c.windowClosedAt = time.Time{}
		c.queueInitialWindow(streamWindowSize)
	}
}

// EndWait implements Caller. Calls that are decided together share one write.
func (r *request) EndWait(refusal error) {
	c := r.connection
	c.resumeCount.Add(1)
	c.calls.Go(func() {
		c.mutex.Lock()
		c.resumeRequest(r, refusal)
		if c.resumeCount.Add(-1) == 0 {
			c.flushAndUnlock()
		} else {
			c.mutex.Unlock()
		}
	})
}

func (c *connection) resumeRequest(request *request, refusal error) {
	if !request.isReceiving() {
		return
	}
	if err := request.call.Resume(refusal); err != nil {
		c.failRequest(request, err)
	} else if request.isComplete {
		c.dispatchRequest(request)
	} else {
		c.openStreamWindow(request.streamID, time.Now())
	}
}

func (c *connection) queueWindowUpdate(streamID, increment uint32) {
	_ = c.control.WriteWindowUpdate(streamID, increment)
}

func (c *connection) queueInitialWindow(size uint32) {
	_ = c.control.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size})
}
