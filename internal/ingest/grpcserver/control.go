package grpcserver

import (
	"bytes"
	"errors"
	"time"

	"golang.org/x/net/http2"
)

// grpc-go sends a PING with this payload after each response, unless one is outstanding, to size its receive window.
// Responses never fill that window, and the PING has no timeout, so a delayed acknowledgement saves one read and one
// write per request (journal/grpc-receiver.md).
const (
	bandwidthProbePayload = "\x02\x04\x10\x10\x09\x0e\x07\x07"
	bandwidthProbeDelay   = 10 * time.Second
)

// controlFramer has the http2.Framer for the frames that carry no request and no response.
type controlFramer struct {
	*http2.Framer
	input bytes.Reader
}

func (f *controlFramer) decodeFrame(encodedHeader, payload []byte) (http2.Frame, error) {
	defer f.input.Reset(nil)
	f.input.Reset(encodedHeader)
	header, _ := http2.ReadFrameHeader(&f.input) // It fails only for too short an input.
	f.input.Reset(payload)
	return f.ReadFrameForHeader(header)
}

// handlePayload takes any frame but DATA.
func (c *connection) handlePayload(header http2.FrameHeader, payload []byte) error {
	if header.Type == http2.FrameHeaders || header.Type == http2.FrameContinuation {
		return c.handleHeaderFragment(header, payload)
	}
	frame, err := c.control.decodeFrame(c.input.encodedHeader[:], payload)
	if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		c.cancelStream(header.StreamID)
		_ = c.control.WriteRSTStream(header.StreamID, streamError.Code)
		return nil
	}
	switch frame := frame.(type) {
	case *http2.RSTStreamFrame:
		c.cancelStream(frame.StreamID)
	case *http2.WindowUpdateFrame:
		return c.growWindow(frame.StreamID, frame.Increment)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			c.acknowledgePing(frame.Data)
		}
	}
	return err
}

// handleSettings needs only the window size: responses use no dynamic HPACK table and frames of the default size.
func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	c.hasSettings = true
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			c.initialStreamWindow = int64(setting.Val)
		}
		return setting.Valid()
	})
	if err == nil {
		_ = c.control.WriteSettingsAck()
		c.resumeResponses()
	}
	return err
}

func (c *connection) acknowledgePing(payload [8]byte) {
	switch {
	case string(payload[:]) != bandwidthProbePayload:
		_ = c.control.WritePing(true, payload)
	case c.probeTimer != nil:
		isPreviousPending := c.probeTimer.Reset(bandwidthProbeDelay)
		if isPreviousPending { // RFC 9113, section 6.7, requires an acknowledgement for each PING.
			_ = c.control.WritePing(true, payload)
		}
	default:
		c.probeTimer = time.AfterFunc(bandwidthProbeDelay, func() {
			c.mutex.Lock()
			defer c.flushAndUnlock()
			_ = c.control.WritePing(true, payload)
		})
	}
}
