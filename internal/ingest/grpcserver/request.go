package grpcserver

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// prefixSize is the size of a gRPC message's compression flag and length.
const prefixSize = 5

// request is one stream. It implements Caller and Responder.
type request struct {
	// These fields are constant. timeout is the grpc-timeout header, or 0.
	connection *connection
	startedAt  time.Time
	timeout    time.Duration
	streamID   uint32

	// isClosed is true once the response is completely queued, or the client no longer waits for it.
	isClosed atomic.Bool
	// call is nil after the request has failed or was dispatched.
	call Call
	// consumedWindow is the part of the stream's receive window that is not granted again yet.
	consumedWindow uint32
	isComplete     bool
	prefix         [prefixSize]byte
	prefixLength   int
	// missingSize is the number of message bytes to come, once the prefix is complete.
	missingSize int

	// windowDelta is the stream's send window minus connection.initialStreamWindow.
	windowDelta int64
	// blockedData is the part of the response message that waits for a window.
	blockedData []byte
}

// isReceiving reports whether the message is still arriving, or waits for admission. r may be nil.
func (r *request) isReceiving() bool { return r != nil && r.call != nil }

// appendData decodes the next bytes of the stream.
func (r *request) appendData(data []byte) error {
	if r.prefixLength < prefixSize {
		count := copy(r.prefix[r.prefixLength:], data)
		r.prefixLength += count
		if r.prefixLength < prefixSize {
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

// takeCall returns the call, which the caller must dispatch or abort.
func (r *request) takeCall() (call Call) {
	call, r.call = r.call, nil
	return call
}

// finishRequest handles the end of a request's stream.
func (c *connection) finishRequest(request *request) {
	request.isComplete = true
	if request.prefixLength < prefixSize || request.missingSize > 0 {
		c.failRequest(request, status.Error(codes.InvalidArgument, "the message is truncated"))
	} else if !request.call.IsWaiting() {
		c.dispatchRequest(request)
	}
}

func (c *connection) dispatchRequest(request *request) {
	c.calls.Add(1)
	request.takeCall().EndMessage(request)
}

func (c *connection) failRequest(request *request, err error) {
	request.takeCall().Abort()
	c.queueError(request, err)
}

// cancelStream ends a stream in any state, without a response.
func (c *connection) cancelStream(streamID uint32) {
	request := c.findRequest(streamID)
	if request.isReceiving() {
		request.takeCall().Abort()
	}
	if request != nil {
		c.closeStream(request)
	}
}

func (c *connection) closeStream(request *request) {
	request.isClosed.Store(true)
	if index, isFound := c.searchStreams(request.streamID); isFound {
		c.streams = slices.Delete(c.streams, index, index+1)
	}
	if c.isDraining && len(c.streams) == 0 {
		c.scheduleClose(lingerTimeout)
	}
}

// findRequest returns nil unless the stream is open.
func (c *connection) findRequest(streamID uint32) *request {
	if index, isFound := c.searchStreams(streamID); isFound {
		return c.streams[index]
	}
	return nil
}

func (c *connection) searchStreams(streamID uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.streams, streamID, func(request *request, streamID uint32) int {
		return cmp.Compare(request.streamID, streamID)
	})
}
