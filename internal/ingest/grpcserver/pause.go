package grpcserver

import "time"

const (
	// pausedReadSize is the expected input after a pause: the starts of several requests.
	pausedReadSize = 7 * reducedWindowSize
	// The input counts as empty after emptyInputTimeout. A short read does not show that: TLS returns one record a call.
	emptyInputTimeout = 5 * time.Millisecond
)

// schedulePause follows a refusal.
func (c *connection) schedulePause() {
	if pause := c.handler.GetReadPause(); pause > 0 {
		c.pauseEnd, c.input.expectedSize = time.Now().Add(pause), max(c.input.expectedSize, pausedReadSize)
	}
}

// readOrPause does nothing unless a pause is due and no message is arriving. It then reads the remaining input, so that
// one write can answer all of it. If there is none, it sends the answers, pauses and returns 0.
func (c *connection) readOrPause(buffer []byte) (count int) {
	if len(c.requests) > 0 {
		c.pauseEnd = time.Time{}
	}
	if c.pauseEnd.IsZero() || c.writer.getQueuedSize() > maxFrameSize {
		return 0
	}
	// An error other than the timeout recurs on the next read.
	_ = c.socket.SetReadDeadline(time.Now().Add(emptyInputTimeout))
	if count, _ = c.socket.Read(buffer); count == 0 {
		c.writer.flushFrames()
		time.Sleep(time.Until(c.pauseEnd))
		c.pauseEnd = time.Time{}
	}
	return count
}
