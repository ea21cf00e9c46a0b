package grpcserver

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/agentapi"
)

// prefixSize is the size of a gRPC message's compression flag and length.
const prefixSize = 5

// request is a stream whose message is still arriving, or waits for admission.
type request struct {
	// These fields are constant once the call has started. timeout is the grpc-timeout header, or 0.
	streamID   uint32
	connection *connection
	startedAt  time.Time
	timeout    time.Duration

	// call is nil after the request has failed or was dispatched.
	call       Call
	isComplete bool
	// consumedWindow is the part of the stream's window that is not granted again yet.
	consumedWindow uint32
	prefix         [prefixSize]byte
	prefixLength   int
	// missingSize is the number of message bytes to come, once the prefix is complete.
	missingSize int
}

func (c *connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	streamID := frame.StreamID
	if streamID%2 == 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if streamID <= c.lastStreamID {
		if request := c.findRequest(streamID); request != nil {
			c.failRequest(request, status.Error(codes.InvalidArgument, "a gRPC request must not have trailers"))
		}
		return nil
	}
	now := time.Now()
	c.lastStreamID = streamID
	if !c.writer.openStream(streamID) {
		return nil
	}
	request := &request{streamID: streamID, connection: c, startedAt: now}
	var err error
	if request.call, err = c.startCall(frame, request); err != nil {
		c.writer.queueError(streamID, c.statuses.encodeError(err), frame.StreamEnded())
		c.closeStreamWindows(now)
		denial, mayBeDenial := errors.AsType[DenialError](err)
		if mayBeDenial && denial.IsDenial() && MayRenewCertificate(c.tls, c.connectedAt) {
			c.writer.drainStreams(c.config.TransferTimeout)
		}
		return nil
	}
	if request.call.IsWaiting() {
		c.closeStreamWindows(now)
	} else {
		c.openStreamWindow(streamID, now)
	}
	c.requests = append(c.requests, request)
	return nil
}

func (c *connection) startCall(frame *http2.MetaHeadersFrame, request *request) (Call, error) {
	header := Header{Method: frame.PseudoValue("path"), TLS: c.tls, Caller: request, RemoteAddress: c.remoteAddress}
	var contentType string
	for _, field := range frame.RegularFields() {
		switch field.Name {
		case "content-type":
			contentType, _, _ = strings.Cut(field.Value, ";")
		case "grpc-encoding":
			header.Encoding = field.Value
		case agentapi.DeadlineHeader:
			header.ArrivalDeadline = field.Value
		case "grpc-timeout":
			request.timeout = parseTimeout(field.Value)
		case "flowdedup-on-limit":
			header.HasOnLimit = true
		case "authorization":
			header.Authorization = field.Value
		}
	}
	switch {
	case frame.Truncated:
		return nil, status.Errorf(codes.InvalidArgument, "headers exceed the limit of %d bytes", maxHeaderListSize)
	case frame.PseudoValue("method") != http.MethodPost,
		contentType != grpcContentType && contentType != grpcContentType+"+proto":
		return nil, errNotGRPC
	case frame.StreamEnded():
		return nil, status.Error(codes.InvalidArgument, "the request has no message")
	}
	header.Timeout = request.timeout
	return c.handler.StartCall(header)
}

// readData consumes a DATA frame. Unlike http2.Framer, it does not copy the payload to a buffer of its own.
func (c *connection) readData(header http2.FrameHeader) error {
	if header.StreamID == 0 || header.StreamID > c.lastStreamID {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	dataSize, paddingSize, err := c.readPadLength(header)
	if err != nil {
		return err
	}
	c.grantWindow(0, &c.consumedWindow, header.Length, connectionWindowSize)
	request := c.findRequest(header.StreamID)
	if request == nil {
		return c.input.discardBytes(dataSize + paddingSize)
	}
	// Any read can fail the request with a timeout or a refusal.
	for dataSize > 0 && request.call != nil {
		c.input.expectedSize = max(dataSize, request.missingSize)
		chunk, err := c.input.readChunk(dataSize)
		if err != nil {
			return err
		}
		dataSize -= len(chunk)
		if err := request.appendData(chunk); err != nil {
			c.failRequest(request, err)
		}
	}
	if err := c.input.discardBytes(dataSize + paddingSize); err != nil || request.call == nil {
		return err
	}
	if header.Flags.Has(http2.FlagDataEndStream) {
		c.finishRequest(request)
	} else {
		c.grantWindow(request.streamID, &request.consumedWindow, header.Length, streamWindowSize)
	}
	return nil
}

func (c *connection) readPadLength(header http2.FrameHeader) (dataSize, paddingSize int, err error) {
	if !header.Flags.Has(http2.FlagDataPadded) {
		return int(header.Length), 0, nil
	}
	if header.Length > 0 {
		chunk, err := c.input.readChunk(1)
		if err != nil {
			return 0, 0, err
		}
		paddingSize = int(chunk[0])
	}
	if dataSize = int(header.Length) - 1 - paddingSize; dataSize < 0 {
		return 0, 0, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return dataSize, paddingSize, nil
}

// appendData decodes the next bytes of the stream. It ignores them if the request has failed.
func (r *request) appendData(data []byte) error {
	if r.call == nil {
		return nil
	}
	if r.prefixLength < prefixSize {
		count := copy(r.prefix[r.prefixLength:], data)
		if r.prefixLength += count; r.prefixLength < prefixSize {
			return nil
		}
		if r.prefix[0] > 1 {
			return status.Errorf(codes.InvalidArgument, "the message has the invalid compression flag %d", r.prefix[0])
		}
		data, r.missingSize = data[count:], int(binary.BigEndian.Uint32(r.prefix[1:]))
		if err := r.call.BeginMessage(r.missingSize, r.prefix[0] == 1); err != nil {
			return err
		}
	}
	if len(data) > r.missingSize {
		return status.Error(codes.InvalidArgument, "the request has data after its message")
	}
	r.missingSize -= len(data)
	return r.call.AppendData(data)
}

// finishRequest handles the end of a request's stream.
func (c *connection) finishRequest(request *request) {
	if request.prefixLength < prefixSize || request.missingSize > 0 {
		c.abortRequest(request)
		err := status.Error(codes.InvalidArgument, "the message is truncated")
		c.writer.queueError(request.streamID, c.statuses.encodeError(err), true)
		return
	}
	request.isComplete = true
	if !request.call.IsWaiting() {
		c.dispatchRequest(request)
	}
}

func (c *connection) dispatchRequest(request *request) {
	call := c.removeRequest(request)
	call.EndMessage()
	c.calls.Go(func() {
		if response, err := call.Finish(); err != nil {
			c.writer.queueError(request.streamID, c.statuses.encodeError(err), true)
		} else {
			c.writer.queueResponse(request.streamID, response)
		}
		c.writer.flushFrames()
	})
}

func (c *connection) failRequest(request *request, err error) {
	c.abortRequest(request)
	c.writer.queueError(request.streamID, c.statuses.encodeError(err), request.isComplete)
}

// cancelStream ends a stream in any state, without a response.
func (c *connection) cancelStream(streamID uint32) {
	if request := c.findRequest(streamID); request != nil {
		c.abortRequest(request)
	}
	c.writer.cancelStream(streamID)
}

func (c *connection) abortRequest(request *request) {
	c.removeRequest(request).Abort()
}

func (c *connection) findRequest(streamID uint32) *request {
	index, isFound := slices.BinarySearchFunc(c.requests, streamID, func(request *request, streamID uint32) int {
		return cmp.Compare(request.streamID, streamID)
	})
	if !isFound {
		return nil
	}
	return c.requests[index]
}

// removeRequest returns the request's call, which the caller must finish or abort.
func (c *connection) removeRequest(request *request) (call Call) {
	index := slices.Index(c.requests, request)
	c.requests = slices.Delete(c.requests, index, index+1)
	call, request.call = request.call, nil
	return call
}
