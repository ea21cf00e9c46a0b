package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/callstack"
	"flowdedup/internal/platform/connlimit"
	"flowdedup/internal/platform/host"
)

const (
	// maxCallsPerConnection bounds the running handlers. Further requests wait in the socket.
	maxCallsPerConnection = 1024
	responseWriteTimeout  = time.Minute
	// maxUnusedConnections bounds the connections that have not delivered a request yet.
	maxUnusedConnections = 4096
)

type handler func(ctx context.Context, request *frame) (*frame, error)

func (t *Transport) registerHandler(name string, id uint32, handle handler) {
	if _, isDuplicate := t.handlers.LoadOrStore(id, handle); isDuplicate {
		panic(fmt.Sprintf("ID of method %q is already registered", name))
	}
}

// Serve accepts calls on listener until Close, then closes listener and waits for the running
// handlers. Handlers may be registered while it runs.
func (t *Transport) Serve(listener net.Listener) {
	context.AfterFunc(t.lifetime, func() { _ = listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	connections.Go(t.serveLocalCalls)
	unused := connlimit.NewTable(connlimit.FitToDescriptors(maxUnusedConnections, 16))
	logError := func(err error) { t.logger.Warn("cannot accept a peer connection", "error", err) }
	for {
		conn, err := host.AcceptConnection(t.lifetime, listener, logError)
		if err != nil {
			return
		}
		if unused.AddConnection(conn) {
			connections.Go(func() { t.serveConnection(conn, sync.OnceFunc(func() { unused.RemoveConnection(conn) })) })
		}
	}
}

// serveConnection calls afterRead after each read of a request, also if that fails.
func (t *Transport) serveConnection(accepted net.Conn, afterRead func()) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, fail := context.WithCancelCause(t.lifetime)
	defer fail(nil)
	conn := newFrameConn(ctx, fail, accepted)
	slots := make(chan struct{}, maxCallsPerConnection)
	var cancellable cancellableCalls
	callerContext := ctx
	for {
		request, err := conn.readFrame()
		if afterRead(); err != nil {
			if errors.Is(err, errProtocolVersion) {
				t.logger.Warn("rejected a peer connection", "peer", conn.conn.RemoteAddr(), "error", err)
			}
			return
		}
		if _, isBulk := t.bulkMethods.Load(request.method); isBulk {
			conn.gate.Store(t.gate)
		}
		if request.method == cancelMethodID {
			cancellable.cancelCall(request.callID)
			continue
		}
		if request.method == identifyMethod.getID() {
			if callerContext, err = attachCaller(ctx, request); err != nil {
				return
			}
			continue
		}
		slots <- struct{}{}
		handlerContext := callerContext
		_, isCancellable := t.cancellableMethods.Load(request.method)
		if isCancellable {
			handlerContext = cancellable.addCall(callerContext, request.callID)
		}
		calls.Go(func() {
			callstack.Grow()
			t.sendResponse(ctx, conn, request, t.answerRequest(handlerContext, request))
			if isCancellable {
				cancellable.cancelCall(request.callID)
			}
			<-slots
		})
	}
}

// answerRequest runs the handler of request and returns its response or its error as a frame.
func (t *Transport) answerRequest(ctx context.Context, request *frame) *frame {
	response, err := t.runHandler(ctx, request)
	bufferpool.Put(request.attachment.Data)
	if err == nil {
		err = checkMessageSize(len(response.body) + response.getAttachmentSize())
	}
	if err != nil {
		return &frame{status: statusError, body: []byte(err.Error())}
	}
	return response
}

func (t *Transport) sendResponse(ctx context.Context, conn *frameConn, request, response *frame) {
	response.version, response.callID = request.version, request.callID
	ctx, cancel := context.WithTimeout(ctx, responseWriteTimeout)
	defer cancel()
	if err := t.sendFrame(ctx, conn, response); err != nil {
		conn.fail(err)
	}
	for _, part := range response.attachment.Parts {
		bufferpool.Put(part)
	}
}

func (t *Transport) runHandler(ctx context.Context, request *frame) (*frame, error) {
	if own := t.clusterID.Load(); own != 0 && request.clusterID != 0 && own != request.clusterID {
		return nil, fmt.Errorf("%s %016x, this node to cluster %016x", clusterMismatchText, request.clusterID, own)
	}
	if err := cmp.Or(t.checkRelease(request), t.checkAddressee(request), t.checkCaller(ctx, request.method)); err != nil {
		return nil, err
	}
	registered, _ := t.handlers.Load(request.method)
	handle, ok := registered.(handler)
	if !ok {
		return nil, errors.New("method is not available on this node")
	}
	if request.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, request.timeout)
		defer cancel()
	}
	return handle(ctx, request)
}
