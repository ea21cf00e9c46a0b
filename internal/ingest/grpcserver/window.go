package grpcserver

import (
	"time"

	"golang.org/x/net/http2"
)

// grantWindow adds size to *consumed, and returns that to the client once it reaches half of windowSize.
func (c *connection) grantWindow(streamID uint32, consumed *uint32, size, windowSize uint32) {
	if *consumed += size; *consumed >= windowSize/2 {
		c.queueWindowUpdate(streamID, *consumed)
		*consumed = 0
	}
}

// reduceStreamWindow follows a refusal.
func (c *connection) reduceStreamWindow(now time.Time) {
	if c.lastRefusal.IsZero() {
		c.queueInitialWindow(reducedWindowSize)
		// The setting also shrinks the windows of open streams (RFC 9113, section 6.9.2).
		for _, request := range c.requests {
			c.queueWindowUpdate(request.streamID, streamWindowSize-reducedWindowSize)
		}
	}
	c.lastRefusal = now
}

// grantFullWindow ensures that a stream whose call has started gets a window of streamWindowSize.
func (c *connection) grantFullWindow(streamID uint32, now time.Time) {
	switch {
	case c.lastRefusal.IsZero():
	case now.Sub(c.lastRefusal) < reducedWindowPeriod:
		c.queueWindowUpdate(streamID, streamWindowSize-reducedWindowSize)
	default:
		c.lastRefusal = time.Time{}
		c.queueInitialWindow(streamWindowSize)
	}
}

func (c *connection) queueWindowUpdate(streamID, increment uint32) {
	c.writer.queueFrame(func(f *http2.Framer) error { return f.WriteWindowUpdate(streamID, increment) })
}

func (c *connection) queueInitialWindow(size uint32) {
	c.writer.queueFrame(func(f *http2.Framer) error {
		return f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size})
	})
}
