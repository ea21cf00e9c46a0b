package ingest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/frame"
)

// grpcCall adapts an export to grpcserver.Call, and implements resultWriter.
type grpcCall struct {
	export
	responder grpcserver.Responder
	hasFailed bool
	// metadata has room for the headers of a node's response.
	metadata [1]hpack.HeaderField
}

func (r *Receiver) serveGRPC(ctx context.Context, listener net.Listener) error {
	err := grpcserver.Serve(ctx, listener, grpcserver.Config{
		NewHandler:       r.newHandler,
		AcceptEncoding:   supportedEncodings,
		Connections:      r.grpcConnections,
		HandshakeTimeout: r.config.HandshakeTimeout,
		TransferTimeout:  r.config.TransferTimeout,
		ShutdownTimeout:  r.config.ShutdownTimeout + shutdownResponseTimeout,
	})
	if err != nil {
		return fmt.Errorf("serve OTLP/gRPC: %w", err)
	}
	return nil
}

// grpcHandler implements grpcserver.Handler.
type grpcHandler struct {
	*Receiver
	client    admission.Client
	isTrusted bool
	// getQuota is nil if the Receiver takes no frames.
	getQuota func() frame.Quota
}

func (r *Receiver) newHandler() grpcserver.Handler {
	handler := &grpcHandler{Receiver: r}
	if r.config.Frames != nil {
		handler.getQuota = sync.OnceValue(r.config.Frames.NewQuota)
	}
	return handler
}

func (r *grpcHandler) StartCall(header grpcserver.Header) (grpcserver.Call, error) {
	if header.Method == agentapi.TopologyMethod && r.config.Directory != nil {
		return r.startTopologyCall(header)
	}
	isFrame := header.Method == agentapi.FrameMethod && r.getQuota != nil
	if header.Method != otlp.ExportMethod && !isFrame {
		cause := fmt.Errorf("method %.100q is not supported: the only method is %s", header.Method, otlp.ExportMethod)
		return nil, r.recordFailure(&requestError{unsupported, cause})
	}
	call := new(grpcCall)
	if err := r.admitExport(&call.export, &r.client, header); err != nil {
		return nil, r.recordFailure(err)
	}
	if !r.isTrusted {
		r.isTrusted = true
		r.grpcConnections.TrustClient(header.RemoteAddress)
	}
	if header.Replay != "" {
		if err := call.admitReplay(header.Replay); err != nil {
			return nil, r.recordFailure(err)
		}
	}
	call.frame = frameCall{getQuota: r.getQuota, isEncoded: isFrame}
	return call, nil
}

func (c *grpcCall) IsWaiting() bool { return c.isWaiting }

func (c *grpcCall) Resume(refusal error) error { return c.convertError(c.resumeExport(refusal)) }

func (c *grpcCall) BeginMessage(size int, isCompressed bool) error {
	switch {
	case !isCompressed:
		c.compression = otlp.None
	case c.frame.isEncoded:
		return c.convertError(errors.New("the message is compressed, but a frame must not be"))
	case c.compression == otlp.None:
		return c.convertError(errors.New("the message is compressed, but the grpc-encoding header names no compression"))
	}
	return c.convertError(c.setDeclaredSize(int64(size)))
}

func (c *grpcCall) AppendData(data []byte) error { return c.convertError(c.appendPayload(data)) }

func (c *grpcCall) EndMessage(responder grpcserver.Responder) {
	c.responder = responder
	c.endTransfer(c)
}

func (c *grpcCall) queueResult(result Acknowledgement, err error) {
	message := result.encodeResponse(false)
	if c.frame.receipt != nil {
		message = append(protowire.AppendBytes(nil, c.frame.receipt), message...)
	}
	err = c.convertError(err)
	c.releaseMemory()
	metadata := result.appendHeaders(c.metadata[:0])
	if err == nil {
		metadata = c.addAgentHeaders(metadata)
	}
	c.responder.QueueResponse(grpcserver.Response{Metadata: metadata, Message: message}, err)
}

func (c *grpcCall) sendResult() { c.responder.SendResponse() }

func (c *grpcCall) Abort() {
	switch {
	case c.hasFailed:
	case c.isWaiting, c.declaredSize > 0 && len(c.payload) == c.declaredSize:
		c.receiver.counters.requests[abandoned].Add(1)
	default:
		c.receiver.counters.requests[incomplete].Add(1)
	}
	c.releaseMemory()
}

func (c *grpcCall) convertError(err error) error {
	if err == nil {
		return nil
	}
	c.hasFailed = true
	return c.receiver.recordFailure(err)
}
