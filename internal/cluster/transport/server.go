package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/callstack"
	"flowdedup/internal/platform/connlimit"
	"flowdedup/internal/platform/host"
)

const (
	// maxCallsPerConnection bounds the running handlers. Further requests wait in the socket.
	maxCallsPerConnection = 1024
	maxIdleWorkers        = 4
	// maxUnusedConnections bounds the connections that have not delivered a request yet.
	maxUnusedConnections = 4096
)

// handler is a registered Method. The zero value stands for an unknown one.
type handler struct {
	run                                        func(ctx context.Context, request *frame) (*frame, error)
	isBulk, isCancellable, allowsRemovedCaller bool
}

func (t *Transport) registerHandler(name string, id uint32, added handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.findHandler(id).run != nil {
		panic(fmt.Sprintf("ID of method %q is already registered", name))
	}
	handlers := maps.Clone(*t.handlers.Load())
	handlers[id] = added
	t.handlers.Store(&handlers)
}

func (t *Transport) findHandler(id uint32) handler { return (*t.handlers.Load())[id] }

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
		method := t.findHandler(request.method)
		if method.isBulk {
			conn.gate.Store(t.gate)
		}
		if request.method == cancelMethodID {
			cancellable.cancelCall(request.callID)
			continue
		}
		if request.method == identifyMethodID {
			if callerContext, err = attachCaller(ctx, request); err != nil {
				return
			}
			continue
		}
		slots <- struct{}{}
		handlerContext := callerContext
		if method.isCancellable {
			handlerContext = cancellable.addCall(callerContext, request.callID)
		}
		calls.Add(1)
		t.startTask(func() {
			defer calls.Done()
			t.sendResponse(conn, request, t.answerRequest(handlerContext, request))
			if method.isCancellable {
				cancellable.cancelCall(request.callID)
			}
			<-slots
		})
	}
}

// startTask runs task on a goroutine that has run an earlier one, if any is idle. Growing the stack of a new one costs
// as much as the rest of a small call's dispatch.
func (t *Transport) startTask(task func()) {
	select {
	case t.idleWorkers <- task:
	default:
		go t.runWorker(task)
	}
}

func (t *Transport) runWorker(task func()) {
	callstack.Grow()
	for task != nil {
		task()
		task = t.waitForTask()
	}
}

// waitForTask returns nil if enough other workers are idle, and after Close.
func (t *Transport) waitForTask() func() {
	defer t.idleWorkerCount.Add(-1)
	if t.idleWorkerCount.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case task := <-t.idleWorkers:
		return task
	case <-t.lifetime.Done():
		return nil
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

func (t *Transport) sendResponse(conn *frameConn, request, response *frame) {
	response.version, response.callID = request.version, request.callID
	if err := conn.writeResponse(t.completeFrame(response)); err != nil {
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
	handle := t.findHandler(request.method).run
	if handle == nil {
		return nil, errors.New("method is not available on this node")
	}
	if request.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, request.timeout)
		defer cancel()
	}
	return handle(ctx, request)
}
