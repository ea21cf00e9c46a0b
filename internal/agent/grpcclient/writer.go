package grpcclient

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"flowdedup/internal/platform/bufferpool"
)

const (
	prefixSize      = 5
	frameHeaderSize = 9
	// The writer takes message bytes for about writeSize at a time, a frame from each call in turn.
	writeSize = 48 << 10
	// minHeadersSize covers the usual HEADERS frame and the headers of its DATA frames.
	minHeadersSize = 128
	// After a failed write, the reader gets readTimeout to find the responses and the cause, such as a TLS alert.
	readTimeout = 200 * time.Millisecond
	// maxTimeoutValue has the 8 digits that grpc-timeout allows.
	maxTimeoutValue = 99_999_999
)

// output has the frames that are not written yet. An idle one holds no buffer.
type output struct {
	frames      []byte
	framer      *http2.Framer
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
}

func (o *output) initialize() {
	o.framer, o.encoder = http2.NewFramer(o, nil), hpack.NewEncoder(&o.headerBlock)
}

func (o *output) reserveBytes(size int) {
	o.frames = bufferpool.Resize(o.frames, len(o.frames)+size)[:len(o.frames)]
}

// Write implements io.Writer. It never fails, so neither does framer.
func (o *output) Write(data []byte) (int, error) {
	o.frames = bufferpool.Append(o.frames, data)
	return len(data), nil
}

func newCall(request Request) *call {
	size := len(request.Message[0]) + len(request.Message[1])
	c := &call{request: request, unsentSize: prefixSize + size, isDone: make(chan struct{})}
	if request.Encoding != "" {
		c.prefix[0] = 1
	}
	binary.BigEndian.PutUint32(c.prefix[1:], uint32(size))
	c.unsentParts = [...][]byte{c.prefix[:], request.Message[0], request.Message[1]}
	return c
}

func (c *Connection) writeFrames() {
	for range c.hasOutput {
		frames, isClosed := c.takeFrames()
		if isClosed {
			return
		} else if len(frames) == 0 {
			continue
		}
		_, err := c.socket.Write(frames)
		bufferpool.Put(frames)
		if err != nil {
			_ = c.socket.SetReadDeadline(time.Now().Add(readTimeout))
			return
		}
	}
}

// takeFrames returns the queued frames, and as many of the senders' as the windows and writeSize allow.
func (c *Connection) takeFrames() (frames []byte, isClosed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for blockedCount := 0; blockedCount < len(c.senders); {
		if len(c.output.frames) >= writeSize {
			c.hasOutput.NotifyOne()
			break
		}
		sender := c.senders[0]
		c.senders[0], c.senders = nil, c.senders[1:]
		if c.queueCall(sender) {
			blockedCount = 0
		} else {
			blockedCount++
		}
		if sender.unsentSize > 0 {
			c.senders = append(c.senders, sender)
		}
	}
	if c.nextStreamID > maxStreamID {
		c.endCalls(c.nextStreamID, errDraining)
	}
	frames, c.output.frames = c.output.frames, nil
	return frames, c.isClosed
}

// queueCall queues the next frames of sender, and reports whether it has queued data.
func (c *Connection) queueCall(sender *call) bool {
	if sender.streamID == 0 {
		if len(c.streams) >= c.maxStreamCount || c.nextStreamID > maxStreamID {
			return false
		}
		sender.streamID, c.streams[c.nextStreamID] = c.nextStreamID, sender
		c.nextStreamID += 2
		c.output.reserveBytes(min(sender.unsentSize, writeSize) + minHeadersSize)
		c.queueHeaders(sender)
	}
	size := min(sender.unsentSize, maxFrameSize, c.sendWindow, c.initialStreamWindow+sender.windowDelta)
	if size <= 0 {
		return false
	}
	sender.unsentSize -= size
	sender.windowDelta -= size
	c.sendWindow -= size
	// An http2.Framer would copy the data twice, and keep a buffer of a frame's size.
	var flags http2.Flags
	if sender.unsentSize == 0 {
		flags = http2.FlagDataEndStream
	}
	c.output.reserveBytes(frameHeaderSize + size)
	frames := c.output.frames
	frames = append(frames, 0, byte(size>>8), byte(size), byte(http2.FrameData), byte(flags))
	frames = binary.BigEndian.AppendUint32(frames, sender.streamID)
	for index, part := range sender.unsentParts {
		count := min(len(part), size)
		frames, sender.unsentParts[index] = append(frames, part[:count]...), part[count:]
		size -= count
	}
	c.output.frames = frames
	return true
}

func (c *Connection) queueHeaders(sender *call) {
	fields := append(make([]hpack.HeaderField, 0, 12),
		hpack.HeaderField{Name: ":method", Value: "POST"},
		hpack.HeaderField{Name: ":scheme", Value: c.config.Scheme},
		hpack.HeaderField{Name: ":path", Value: sender.request.Method},
		hpack.HeaderField{Name: ":authority", Value: c.config.Authority},
		hpack.HeaderField{Name: "content-type", Value: "application/grpc"},
		hpack.HeaderField{Name: "te", Value: "trailers"})
	if sender.request.Encoding != "" {
		fields = append(fields, hpack.HeaderField{Name: "grpc-encoding", Value: sender.request.Encoding})
	}
	// A sensitive field is not indexed, so the values that differ between calls take no memory in the server's table.
	if !sender.deadline.IsZero() {
		timeout := strconv.FormatInt(min(max(time.Until(sender.deadline).Milliseconds(), 0)+1, maxTimeoutValue), 10) + "m"
		fields = append(fields, hpack.HeaderField{Name: "grpc-timeout", Value: timeout, Sensitive: true})
	}
	for _, header := range sender.request.Headers {
		if header.Value != "" {
			fields = append(fields, hpack.HeaderField{Name: header.Name, Value: header.Value, Sensitive: true})
		}
	}
	o := &c.output
	for _, field := range append(fields, c.config.Headers...) {
		_ = o.encoder.WriteField(field)
	}
	fragment := o.headerBlock.Next(maxFrameSize)
	_ = o.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: sender.streamID, BlockFragment: fragment, EndHeaders: o.headerBlock.Len() == 0,
	})
	for o.headerBlock.Len() > 0 {
		fragment = o.headerBlock.Next(maxFrameSize)
		_ = o.framer.WriteContinuation(sender.streamID, o.headerBlock.Len() == 0, fragment)
	}
	o.headerBlock.Reset()
}
