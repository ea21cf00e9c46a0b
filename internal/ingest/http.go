package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"path"
	"strconv"
	"sync"
	"time"

	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/connlimit"
)

const (
	tracesPath          = "/v1/traces"
	protobufContentType = "application/x-protobuf"
	jsonContentType     = "application/json"

	// maxDiscardedSize bounds what is read of a failed request's body before its connection is closed.
	maxDiscardedSize  = 4 * otlp.MaxRequestSize
	discardBufferSize = 32 << 10

	// maxSaveTime exceeds the time for a scan plus the timeout of the Appender.
	maxSaveTime = 20 * time.Second
)

func (r *Receiver) serveHTTP(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	table := connlimit.NewTable(r.config.MaxConnections)
	table.RecordExcess = r.recordExcessConnection
	server := &http.Server{
		Handler:     r.newHTTPHandler(),
		ConnContext: r.attachConnection,
		// This includes the wait for a connection's first request, and clients keep unused connections in their pools.
		ReadHeaderTimeout: r.config.IdleTimeout,
		// This bounds the TLS handshake. The handler replaces it for the body.
		ReadTimeout:    r.config.HandshakeTimeout,
		WriteTimeout:   2*r.config.TransferTimeout + maxSaveTime,
		IdleTimeout:    r.config.IdleTimeout,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(r.config.Logger.Handler(), slog.LevelWarn),
		ConnState: func(socket net.Conn, state http.ConnState) {
			switch table.TrackState(socket, state); state {
			case http.StateNew:
				connections.Add(1)
			case http.StateClosed:
				connections.Done()
			}
		},
	}
	// Serve ends first, because it must not call ConnState during connections.Wait.
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	err := server.Serve(listener)
	hasFailed := ctx.Err() == nil
	timeout := grpcserver.GetShutdownTimeout(ctx, r.config.ShutdownTimeout+shutdownResponseTimeout)
	shutdownContext, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		_ = server.Close()
	}
	connections.Wait()
	if hasFailed {
		return fmt.Errorf("serve OTLP/HTTP: %w", err)
	}
	return nil
}

func (r *Receiver) newHTTPHandler() http.Handler {
	handler := http.Handler(http.HandlerFunc(r.handleExport))
	if r.config.WrapHandler != nil {
		handler = r.config.WrapHandler(handler)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// This fails only on a closed connection.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(r.config.TransferTimeout))
		if time.Now().After(getConnection(request).expiresAt) {
			writer.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(writer, request)
	})
}

func (r *Receiver) handleExport(writer http.ResponseWriter, request *http.Request) {
	contentType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
	isJSON := contentType == jsonContentType
	result, err := r.receiveHTTPRequest(request, contentType)
	if err == nil {
		for _, field := range result.appendHeaders(nil) {
			writer.Header()[field.Name] = []string{field.Value}
		}
		writeResponse(writer, http.StatusOK, isJSON, result.encodeResponse(isJSON))
		return
	}
	failure := r.recordFailure(err)
	httpStatus := outcomeTable[failure.outcome].httpStatus
	switch httpStatus {
	case http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", strconv.Itoa(int(RetryDelay.Seconds())))
	case http.StatusMethodNotAllowed:
		writer.Header().Set("Allow", http.MethodPost)
	}
	if failure.IsDenial() {
		writer.Header().Set("WWW-Authenticate", "Bearer")
		if grpcserver.MayRenewCertificate(request.TLS, getConnection(request).connectedAt) {
			writer.Header().Set("Connection", "close")
		}
	}
	if isEviction(failure) {
		writer.Header().Set("Connection", "close") // The interrupted read may have cancelled the connection's context.
	}
	// The response goes out at once, and the rest of the body is read afterwards: many clients read no response
	// until they have written the whole request, and would otherwise see only a reset connection.
	controller := http.NewResponseController(writer)
	_ = controller.EnableFullDuplex()
	writeResponse(writer, httpStatus, isJSON, encodeMessage(failure.GRPCStatus().Proto(), isJSON))
	if controller.Flush() != nil || !discardBody(request.Body) {
		panic(http.ErrAbortHandler) // makes net/http close the connection, whose next request cannot be located
	}
}

// checkRoute accepts surplus slashes, which exporters produce from an endpoint that ends with one.
func checkRoute(request *http.Request) error {
	switch {
	case path.Clean(request.URL.Path) != tracesPath:
		return &requestError{wrongPath, fmt.Errorf(
			"the path %.100q does not exist: this port receives only traces, at %s", request.URL.Path, tracesPath)}
	case request.Method != http.MethodPost:
		return &requestError{wrongMethod, fmt.Errorf("the method %.20q is not supported: use POST", request.Method)}
	}
	return nil
}

func (r *Receiver) receiveHTTPRequest(request *http.Request, contentType string) (Acknowledgement, error) {
	if err := checkRoute(request); err != nil {
		return Acknowledgement{}, err
	}
	caller, export := &httpCaller{request: request, decision: make(chan error, 1)}, new(export)
	err := r.admitExport(export, &getConnection(request).client, grpcserver.Header{
		Encoding: request.Header.Get("Content-Encoding"), Authorization: request.Header.Get("Authorization"),
		HasOnLimit: request.Header.Get("Flowdedup-On-Limit") != "", RemoteAddress: request.RemoteAddr,
		TLS: request.TLS, Grant: &getConnection(request).grant, Caller: caller,
	})
	if err != nil {
		return Acknowledgement{}, err
	}
	defer export.releaseMemory()
	if export.isJSON = contentType == jsonContentType; !export.isJSON && contentType != protobufContentType {
		return Acknowledgement{}, &requestError{unsupported, fmt.Errorf(
			"the Content-Type %.80q is not supported: use %s or %s", contentType, protobufContentType, jsonContentType)}
	}
	if err := export.setDeclaredSize(request.ContentLength); err != nil {
		return Acknowledgement{}, err
	}
	if export.isWaiting {
		if err := export.resumeExport(<-caller.decision); err != nil {
			return Acknowledgement{}, err
		}
	}
	if err := export.readPayload(request.Body); err != nil {
		return Acknowledgement{}, err
	}
	caller.hasResult = make(chan struct{})
	export.endTransfer(caller)
	<-caller.hasResult
	return caller.result, caller.err
}

func (e *export) readPayload(body io.Reader) error {
	var probe [1]byte
	for {
		var count int
		var readError error
		if size := len(e.payload); size < cap(e.payload) {
			count, readError = body.Read(e.payload[size:cap(e.payload)])
			e.payload = e.payload[:size+count]
			e.memory.recordProgress()
		} else {
			// The buffer grows only if there is another byte.
			count, readError = body.Read(probe[:])
			if err := e.appendPayload(probe[:count]); err != nil {
				return err
			}
		}
		switch {
		case errors.Is(readError, io.EOF):
			return nil
		case errors.Is(readError, io.ErrUnexpectedEOF):
			return errAbandoned
		case readError != nil:
			return cmp.Or(e.memory.getEvictionError(), fmt.Errorf("cannot read the request body: %w", readError))
		}
	}
}

// discardBody reports whether it read body to its end.
func discardBody(body io.Reader) bool {
	buffer := bufferpool.Get(discardBufferSize)
	defer bufferpool.Put(buffer)
	// The struct hides the ReadFrom method of io.Discard, which has a smaller buffer.
	size, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, io.LimitReader(body, maxDiscardedSize), buffer)
	return err == nil && size < maxDiscardedSize
}

func writeResponse(writer http.ResponseWriter, httpStatus int, isJSON bool, body []byte) {
	contentType := protobufContentType
	if isJSON {
		contentType = jsonContentType
	}
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(httpStatus)
	_, _ = writer.Write(body)
}
