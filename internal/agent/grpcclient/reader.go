package grpcclient

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	readBufferSize = 1 << 10
	// maxQueuedSize bounds the acknowledgements for a server that sends but does not read.
	maxQueuedSize = 1 << 20
)

// httpStatusCodes is the constant table of gRPC's "HTTP to gRPC Status Code Mapping", and 413, by which a proxy
// limits the size of a request.
var httpStatusCodes = map[string]codes.Code{
	"400": codes.Internal, "401": codes.Unauthenticated, "403": codes.PermissionDenied, "404": codes.Unimplemented,
	"429": codes.Unavailable, "502": codes.Unavailable, "503": codes.Unavailable, "504": codes.Unavailable,
	"413": codes.ResourceExhausted,
}

func (c *Connection) readFrames() {
	framer := http2.NewFramer(nil, bufio.NewReaderSize(c.socket, readBufferSize))
	framer.SetMaxReadFrameSize(maxFrameSize)
	framer.SetReuseFrames()
	framer.MaxHeaderListSize, framer.ReadMetaHeaders = maxHeaderListSize, hpack.NewDecoder(headerTableSize, nil)
	for {
		frame, err := framer.ReadFrame()
		if err == nil {
			err = c.handleFrame(frame)
		}
		if err != nil {
			c.closeWithCause(fmt.Errorf("the connection has failed: %w", err))
			return
		}
	}
}

func (c *Connection) handleFrame(frame http2.Frame) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending, queuedSize := c.streams[frame.Header().StreamID], len(c.output.frames)
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		err = c.applySettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = c.output.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		c.endCalls(frame.LastStreamID, errDraining)
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindow += int(frame.Increment)
		} else if pending != nil {
			pending.windowDelta += int(frame.Increment)
		}
	case *http2.DataFrame:
		c.consumedWindow += frame.Length
		if c.consumedWindow >= connectionWindowSize/2 {
			_ = c.output.framer.WriteWindowUpdate(0, c.consumedWindow)
			c.consumedWindow = 0
		}
	}
	if pending != nil {
		c.handleStreamFrame(pending, frame)
	}
	if len(c.output.frames) > queuedSize || len(c.senders) > 0 {
		c.hasOutput.NotifyOne()
	}
	if len(c.output.frames) > maxQueuedSize {
		return errors.New("the server does not read")
	}
	return err
}

func (c *Connection) applySettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	_ = c.output.framer.WriteSettingsAck()
	return frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.initialStreamWindow = int(setting.Val)
		case http2.SettingMaxConcurrentStreams:
			c.maxStreamCount = int(setting.Val)
		case http2.SettingHeaderTableSize:
			c.output.encoder.SetMaxDynamicTableSize(setting.Val)
		default: // No frame exceeds the default size.
		}
		return setting.Valid()
	})
}

func (c *Connection) handleStreamFrame(pending *call, frame http2.Frame) {
	response, hasEnded := &pending.response, false
	switch frame := frame.(type) {
	case *http2.RSTStreamFrame:
		response.IsUnsent = frame.ErrCode == http2.ErrCodeRefusedStream
		c.finishCall(pending, status.Errorf(codes.Unavailable, "the server has reset the stream with %s", frame.ErrCode))
		return
	case *http2.MetaHeadersFrame:
		response.Fields, hasEnded = append(response.Fields, frame.Fields...), frame.StreamEnded()
	case *http2.DataFrame:
		response.Message, hasEnded = append(response.Message, frame.Data()...), frame.StreamEnded()
	}
	switch {
	case len(response.Message)+len(response.Fields) >= maxResponseSize:
		c.resetCall(pending, status.Errorf(codes.Internal, "the response exceeds %d bytes", maxResponseSize))
	case hasEnded && pending.unsentSize > 0:
		c.resetCall(pending, response.decodeResult())
	case hasEnded:
		c.finishCall(pending, response.decodeResult())
	}
}

// decodeResult returns the status of a complete response, and removes the prefix of its message.
func (r *Response) decodeResult() error {
	code, err := strconv.ParseUint(r.GetField("grpc-status"), 10, 31)
	switch message := r.Message; {
	case err != nil:
		fallback, isKnown := httpStatusCodes[r.GetField(":status")]
		if !isKnown {
			fallback = codes.Unknown
		}
		return status.Errorf(fallback, "the response has the HTTP status %.10q and no gRPC status", r.GetField(":status"))
	case code != uint64(codes.OK):
		return r.decodeFailure(int32(code))
	case len(message) < prefixSize || int(binary.BigEndian.Uint32(message[1:])) != len(message)-prefixSize:
		return status.Error(codes.Internal, "the response is not one message")
	}
	r.Message, r.IsCompressed = r.Message[prefixSize:], r.Message[0] != 0
	return nil
}

func (r *Response) decodeFailure(code int32) error {
	var failure statuspb.Status
	details, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(r.GetField("grpc-status-details-bin"), "="))
	if err != nil || proto.Unmarshal(details, &failure) != nil {
		failure.Reset()
	}
	message, err := url.PathUnescape(r.GetField("grpc-message"))
	if err != nil {
		message = r.GetField("grpc-message")
	}
	failure.Code, failure.Message = code, strings.ToValidUTF8(message, "?")
	return status.ErrorProto(&failure)
}
