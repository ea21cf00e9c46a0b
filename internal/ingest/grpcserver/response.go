package grpcserver

import (
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	grpcContentType = "application/grpc"

	// These are HPACK for ":status: 200" with the content type, and for "grpc-status: 0". Responses use literals without
	// indexing (RFC 7541, section 6.2.2), which need no table and no Huffman coding.
	successHeaders  = "\x88\x0f\x10\x10" + grpcContentType
	successTrailers = "\x00\x0bgrpc-status\x010"
	literalField    = 0x00
	zeroTableSize   = 0x20
)

// frameQueue holds encoded frames.
type frameQueue []byte

// Write implements io.Writer. It never fails, so neither does an http2.Framer with valid arguments that uses it.
func (q *frameQueue) Write(frame []byte) (int, error) {
	*q = append(*q, frame...)
	return len(frame), nil
}

// beginFrame appends a frame header, and returns the argument for the endFrame that follows the payload.
func (q *frameQueue) beginFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32) (start int) {
	start = len(*q)
	*q = binary.BigEndian.AppendUint32(append(*q, 0, 0, 0, byte(frameType), byte(flags)), streamID)
	return start
}

func (q *frameQueue) endFrame(start int) {
	binary.BigEndian.PutUint16((*q)[start+1:], uint16(len(*q)-start-frameHeaderSize))
}

// QueueResponse implements Responder.
func (r *request) QueueResponse(response Response, err error) {
	c := r.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case r.isClosed.Load():
	case err != nil:
		c.queueError(r, err, response.Metadata...)
	default:
		c.queueHeaders(r.streamID, 0, successHeaders, response.Metadata)
		r.prefix[0] = 0
		binary.BigEndian.PutUint32(r.prefix[1:], uint32(len(response.Message)))
		r.blockedData = append(r.prefix[:], response.Message...)
		c.queueData(r)
	}
}

// SendResponse implements Responder.
func (r *request) SendResponse() {
	r.connection.mutex.Lock()
	r.connection.flushAndUnlock()
	r.connection.calls.Done()
}

// queueData queues as much of the request's blockedData as the windows allow, and the trailers after its end.
func (c *connection) queueData(request *request) {
	for len(request.blockedData) > 0 {
		window := min(c.sendWindow, c.initialStreamWindow+request.windowDelta)
		if window <= 0 {
			c.hasBlockedStreams = true
			return
		}
		size := min(int64(len(request.blockedData)), window, maxFrameSize)
		start := c.output.beginFrame(http2.FrameData, 0, request.streamID)
		c.output = append(c.output, request.blockedData[:size]...)
		c.output.endFrame(start)
		request.blockedData = request.blockedData[size:]
		request.windowDelta -= size
		c.sendWindow -= size
	}
	c.queueHeaders(request.streamID, http2.FlagHeadersEndStream, successTrailers, nil)
	c.closeStream(request)
}

// queueError queues a trailers-only response. If the client is still sending, it also asks the client to stop.
func (c *connection) queueError(request *request, err error, metadata ...hpack.HeaderField) {
	fields := append(slices.Clip(c.statuses.encodeError(err)), metadata...)
	c.queueHeaders(request.streamID, http2.FlagHeadersEndStream, "", fields)
	if !request.isComplete {
		_ = c.control.WriteRSTStream(request.streamID, http2.ErrCodeNo)
	}
	c.closeStream(request)
}

// queueHeaders queues encoded and then fields, which must fit in one frame.
func (c *connection) queueHeaders(streamID uint32, flags http2.Flags, encoded string, fields []hpack.HeaderField) {
	start := c.output.beginFrame(http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, streamID)
	if !c.hasSentHeaders {
		c.output, c.hasSentHeaders = append(c.output, zeroTableSize), true
	}
	c.output = append(c.output, encoded...)
	for _, field := range fields {
		c.output = appendHeaderString(appendHeaderString(append(c.output, literalField), field.Name), field.Value)
	}
	c.output.endFrame(start)
}

// appendHeaderString appends a string literal of RFC 7541, section 5.2.
func appendHeaderString(block []byte, text string) []byte {
	const maxPrefix = 1<<7 - 1
	block = append(block, byte(min(len(text), maxPrefix)))
	if len(text) >= maxPrefix {
		block = binary.AppendUvarint(block, uint64(len(text)-maxPrefix))
	}
	return append(block, text...)
}

// growWindow applies a WINDOW_UPDATE frame.
func (c *connection) growWindow(streamID, increment uint32) error {
	var streamWindow int64
	if streamID == 0 {
		c.sendWindow += int64(increment)
	} else if request := c.findRequest(streamID); request != nil {
		request.windowDelta += int64(increment)
		streamWindow = c.initialStreamWindow + request.windowDelta
	}
	if max(c.sendWindow, streamWindow) > math.MaxInt32 {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	c.resumeResponses()
	return nil
}

func (c *connection) resumeResponses() {
	if !c.hasBlockedStreams {
		return
	}
	c.hasBlockedStreams = false
	for _, request := range slices.Clone(c.streams) {
		if len(request.blockedData) > 0 {
			c.queueData(request)
		}
	}
}
