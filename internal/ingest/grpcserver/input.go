package grpcserver

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const frameHeaderSize = 9

// inputState is the part of the input that comes next.
type inputState uint8

const (
	atPreface inputState = iota
	atFrameHeader
	// atPayload is for all frames but DATA.
	atPayload
	atPadLength
	inData
)

// frameInput is the position in a connection's input, which can be divided at any byte.
type frameInput struct {
	state         inputState
	header        http2.FrameHeader
	encodedHeader [frameHeaderSize]byte
	// dataSize and paddingSize are the bytes of a DATA frame that have yet to come. request is nil for a closed stream.
	dataSize, paddingSize int
	request               *request
	// unread is the rest of the current input, and partial the start of a part that earlier input has left incomplete.
	unread, partial []byte
}

// takePart returns the next size bytes, or false if they have not all arrived.
func (i *frameInput) takePart(size int) (part []byte, isComplete bool) {
	part = i.takeChunk(size - len(i.partial))
	if len(part) == size {
		return part, true
	}
	i.partial = append(i.partial, part...)
	if len(i.partial) < size {
		return nil, false
	}
	part, i.partial = i.partial, nil
	return part, true
}

func (i *frameInput) takeChunk(maxSize int) []byte {
	chunk := i.unread[:min(maxSize, len(i.unread))]
	i.unread = i.unread[len(chunk):]
	return chunk
}

// readFrames consumes all of data.
func (c *connection) readFrames(data []byte) (err error) {
	c.input.unread = data
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = c.readPart()
	}
	c.input.unread = nil
	return err
}

// readPart returns false if the next part needs more input.
func (c *connection) readPart() (isComplete bool, err error) {
	input := &c.input
	if input.state == inData {
		return c.readData(), nil
	}
	sizes := [...]int{
		atPreface: len(http2.ClientPreface), atFrameHeader: frameHeaderSize, atPayload: int(input.header.Length),
		atPadLength: 1,
	}
	part, isComplete := input.takePart(sizes[input.state])
	switch {
	case !isComplete:
	case input.state == atFrameHeader:
		err = c.beginFrame(part)
	case input.state == atPayload:
		input.state = atFrameHeader
		err = c.handlePayload(input.header, part)
	case input.state == atPadLength:
		input.state, input.paddingSize = inData, int(part[0])
		input.dataSize -= 1 + input.paddingSize
		if input.dataSize < 0 {
			err = errProtocol
		}
	case string(part) == http2.ClientPreface:
		input.state = atFrameHeader
	default:
		err = errProtocol
	}
	return isComplete, err
}

func (c *connection) beginFrame(encoded []byte) error {
	header := http2.FrameHeader{
		Length: binary.BigEndian.Uint32(encoded) >> 8, Type: http2.FrameType(encoded[3]), Flags: http2.Flags(encoded[4]),
		StreamID: binary.BigEndian.Uint32(encoded[5:]) &^ (1 << 31),
	}
	isContinuation, input := header.Type == http2.FrameContinuation, &c.input
	switch {
	case header.Length > maxFrameSize:
		return http2.ConnectionError(http2.ErrCodeFrameSize)
	case !c.hasSettings && header.Type != http2.FrameSettings, header.Type == http2.FramePushPromise,
		isContinuation != (c.continued != nil), isContinuation && header.StreamID != input.header.StreamID:
		return errProtocol
	}
	input.header, input.encodedHeader, input.state = header, [frameHeaderSize]byte(encoded), atPayload
	if header.Type != http2.FrameData {
		return nil
	}
	isPadded := header.Flags.Has(http2.FlagDataPadded)
	if header.StreamID == 0 || header.StreamID > c.lastStreamID || isPadded && header.Length == 0 {
		return errProtocol
	}
	input.state, input.dataSize, input.request = inData, int(header.Length), c.findRequest(header.StreamID)
	if isPadded {
		input.state = atPadLength
	}
	c.grantWindow(0, &c.consumedWindow, header.Length, connectionWindowSize)
	return nil
}

// readData passes the available bytes of a DATA frame to its request, and reports whether the frame has ended.
func (c *connection) readData() bool {
	input, request := &c.input, c.input.request
	chunk := input.takeChunk(input.dataSize)
	input.dataSize -= len(chunk)
	input.paddingSize -= len(input.takeChunk(input.paddingSize))
	// A timeout or a refusal can end the request between any two inputs.
	if request.isReceiving() && len(chunk) > 0 {
		if err := request.appendData(chunk); err != nil {
			c.failRequest(request, err)
		}
	}
	if input.dataSize+input.paddingSize > 0 {
		return false
	}
	input.state, input.request = atFrameHeader, nil
	switch {
	case !request.isReceiving():
	case input.header.Flags.Has(http2.FlagDataEndStream):
		c.finishRequest(request)
	default:
		c.grantWindow(request.streamID, &request.consumedWindow, input.header.Length, streamWindowSize)
	}
	return true
}
