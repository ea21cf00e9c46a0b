package ingest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/platform/callstack"
)

// An uncompressed request of up to maxInlineSize is scanned on its connection's goroutine, which has it in the CPU's
// cache. Others can take long and get their own goroutine, so that one connection can use several cores.
const maxInlineSize = 512 << 10

// maxInlineDelay is the longest that a connection's goroutine is expected to wait for a scan.
const maxInlineDelay = 10 * time.Millisecond

// grpcCall adapts an export to grpcserver.Call.
type grpcCall struct {
	*export
	isSubmitted, hasFailed bool
}

func (r *Receiver) serveGRPC(ctx context.Context, listener net.Listener) error {
	err := grpcserver.Serve(ctx, listener, grpcserver.Config{
		NewHandler:       r.newHandler,
		AcceptEncoding:   supportedEncodings,
		MaxConnections:   r.config.MaxConnections,
		RecordExcess:     r.recordExcessConnection,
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
	client admission.Client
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
	export, err := r.admitExport(&r.client, header)
	if err != nil {
		return nil, r.recordFailure(err)
	}
	export.frame = frameCall{getQuota: r.getQuota, isEncoded: isFrame}
	return &grpcCall{export: export}, nil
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

func (c *grpcCall) EndMessage() {
	c.endTransfer()
	// A connection that waited behind other scans would keep its backlog in the socket, where admission cannot see it.
	hasBacklog := c.receiver.config.Gate.GetScanDelay() > maxInlineDelay
	mayBlock := hasBacklog || c.clockUncertainty > 0
	if c.isSubmitted = c.compression == otlp.None && len(c.payload) <= maxInlineSize && !mayBlock; c.isSubmitted {
		c.submitRequest()
	}
}

func (c *grpcCall) Finish() (grpcserver.Response, error) {
	defer c.releaseMemory()
	if !c.isSubmitted {
		callstack.Grow()
		c.submitRequest()
	}
	result, err := c.waitForResult()
	message := result.encodeResponse(false)
	if c.frame.receipt != nil {
		message = append(protowire.AppendBytes(nil, c.frame.receipt), message...)
	}
	return grpcserver.Response{Metadata: c.addLeaveHeader(result.listHeaders()), Message: message}, c.convertError(err)
}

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
