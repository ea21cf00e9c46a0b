package node

import (
	"context"
	"net"
	"net/http"
)

// The body of an HTTP/1.0 response ends with its connection, so only a reset tells the client that it is incomplete.
// Proxies such as nginx use that version by default.

// lingerSetter is implemented by the connections of host.NewSystemHost.
type lingerSetter interface {
	net.Conn
	SetLinger(seconds int) error
}

// socketListener keeps the socket that it has accepted last, which the listeners around it hide.
type socketListener struct {
	net.Listener
	lastSocket net.Conn
}

func (l *socketListener) Accept() (connection net.Conn, err error) {
	l.lastSocket, err = l.Listener.Accept()
	return l.lastSocket, err
}

type socketKey struct{}

// addSocket is an http.Server.ConnContext, which the server calls before its next Accept.
func (l *socketListener) addSocket(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, l.lastSocket)
}

// resetIncompleteResponses makes the connection of an HTTP/1.0 request end with a reset unless handler returns, also
// if the process is killed.
func resetIncompleteResponses(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket, isTCP := request.Context().Value(socketKey{}).(lingerSetter)
		if request.ProtoAtLeast(1, 1) || !isTCP {
			handler.ServeHTTP(writer, request)
			return
		}
		// These calls fail only if the connection is closed.
		_ = socket.SetLinger(0)
		isComplete := false
		defer func() {
			if isComplete {
				_ = socket.SetLinger(-1)
			} else {
				_ = socket.Close() // Closing a TLS connection would announce a regular end.
			}
		}()
		if request.TLS == nil {
			handler.ServeHTTP(writer, request)
		} else {
			serveUnaligned(handler, writer, request)
		}
		isComplete = http.NewResponseController(writer).Flush() == nil
	})
}
