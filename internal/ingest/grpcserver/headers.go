package grpcserver

import (
	"errors"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxHeaderBlockSize bounds the encoded headers that fail only their request, instead of the connection.
const maxHeaderBlockSize = 2 * maxHeaderListSize

// headerBlock is the content of a HEADERS frame and its CONTINUATION frames.
type headerBlock struct {
	data       []byte
	endsStream bool
}

func (c *connection) handleHeaderFragment(header http2.FrameHeader, payload []byte) error {
	var block headerBlock
	isValid := header.StreamID%2 == 1
	if c.continued != nil {
		block = headerBlock{append(c.continued.data, payload...), c.continued.endsStream}
	} else if isValid {
		block.endsStream = header.Flags.Has(http2.FlagHeadersEndStream)
		block.data, isValid = getHeaderFragment(header.Flags, payload)
	}
	switch {
	case !isValid || len(block.data) > maxHeaderBlockSize:
		return errProtocol
	case header.Flags.Has(http2.FlagHeadersEndHeaders):
		c.continued = nil
		return c.handleHeaders(header.StreamID, block)
	case c.continued == nil:
		c.continued = &headerBlock{append([]byte(nil), block.data...), block.endsStream}
	default:
		*c.continued = block
	}
	return nil
}

// getHeaderFragment removes the padding and the priority from the payload of a HEADERS frame.
func getHeaderFragment(flags http2.Flags, payload []byte) (fragment []byte, isValid bool) {
	const prioritySize = 5
	start, end := 0, len(payload)
	if flags.Has(http2.FlagHeadersPadded) {
		if len(payload) == 0 {
			return nil, false
		}
		start, end = 1, end-int(payload[0])
	}
	if flags.Has(http2.FlagHeadersPriority) {
		start += prioritySize
	}
	if start > end {
		return nil, false
	}
	return payload[start:end], true
}

func (c *connection) handleHeaders(streamID uint32, block headerBlock) error {
	fields, err := c.fields.decodeBlock(block.data)
	if err != nil {
		return err
	}
	if streamID <= c.lastStreamID {
		if request := c.findRequest(streamID); request.isReceiving() {
			c.failRequest(request, status.Error(codes.InvalidArgument, "a gRPC request must not have trailers"))
		}
		return nil
	}
	c.lastStreamID = streamID
	if c.isDraining || len(c.streams) >= maxConcurrentStreams {
		_ = c.control.WriteRSTStream(streamID, http2.ErrCodeRefusedStream) // The client may safely repeat the request.
		return nil
	}
	c.lastAcceptedID = streamID
	c.openStream(&request{
		streamID: streamID, connection: c, startedAt: time.Now(), timeout: fields.timeout, isComplete: block.endsStream,
	}, &fields)
	return nil
}

func (c *connection) openStream(request *request, fields *requestFields) {
	call, err := c.startCall(request, fields)
	if err != nil {
		c.queueError(request, err)
		c.closeStreamWindows(request.startedAt)
		denial, mayBeDenial := errors.AsType[DenialError](err)
		if mayBeDenial && denial.IsDenial() && MayRenewCertificate(c.tls, c.connectedAt) {
			c.drainStreams(c.config.TransferTimeout)
		}
		return
	}
	if call.IsWaiting() {
		c.closeStreamWindows(request.startedAt)
	} else {
		c.openStreamWindow(request.streamID, request.startedAt)
	}
	request.call = call
	c.streams = append(c.streams, request)
}

func (c *connection) startCall(request *request, fields *requestFields) (Call, error) {
	switch {
	case fields.size > maxHeaderListSize:
		return nil, status.Errorf(codes.InvalidArgument, "headers exceed the limit of %d bytes", maxHeaderListSize)
	case !fields.isGRPC():
		return nil, errNotGRPC
	case request.isComplete:
		return nil, status.Error(codes.InvalidArgument, "the request has no message")
	}
	return c.handler.StartCall(Header{
		Method: fields.path, Encoding: fields.encoding, Timeout: fields.timeout, Mask: fields.mask,
		Authorization: fields.authorization, ArrivalDeadline: fields.deadline, Replay: fields.replay,
		HasOnLimit: fields.hasOnLimit, RemoteAddress: c.remoteAddress, TLS: c.tls, Grant: &c.grant, Caller: request,
	})
}
