// Package connlimit bounds the connections of a port, and shares them among client addresses.
package connlimit

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
	"syscall"

	"flowdedup/internal/platform/host"
)

// FitToDescriptors returns maxCount, or 1/divisor of the process's limit on file descriptors if that is less.
// A node that cannot open a file exits.
func FitToDescriptors(maxCount, divisor int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxCount
	}
	return int(min(uint64(maxCount), max(limit.Cur/uint64(divisor), 1)))
}

// Table has the open connections of one port. It is safe for concurrent use.
type Table struct {
	// RecordExcess, unless nil, is called before the table closes a connection. isSurplus is true if its address keeps
	// other connections, and TrustClient was called for none. Set it before the first use.
	RecordExcess func(isSurplus bool)

	maxCount int

	mutex    sync.Mutex
	clients  map[string]*client
	elements map[net.Conn]*list.Element
}

// client has the connections of one address, oldest first.
type client struct {
	list.List
	isTrusted bool
}

// NewTable returns a table for up to maxCount connections.
func NewTable(maxCount int) *Table {
	return &Table{maxCount: maxCount, clients: map[string]*client{}, elements: map[net.Conn]*list.Element{}}
}

// ServeListener calls serve on a new goroutine for each connection that stays open, until ctx ends or listener is
// closed. It then ends the context of those calls, and waits for them.
func (t *Table) ServeListener(ctx context.Context, listener net.Listener, serve func(context.Context, net.Conn)) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	for {
		socket, err := host.AcceptConnection(ctx, listener, func(error) {})
		switch {
		case err != nil && ctx.Err() != nil:
			return nil
		case err != nil:
			return err
		case t.AddConnection(socket):
			connections.Go(func() {
				defer t.RemoveConnection(socket)
				serve(ctx, socket)
			})
		}
	}
}

// AddConnection reports whether socket stays open. If the table is full, it closes the newest connection of the
// address that has the most, which can be socket.
func (t *Table) AddConnection(socket net.Conn) bool {
	excess, isSurplus := t.insertConnection(socket)
	if excess != nil && t.RecordExcess != nil {
		t.RecordExcess(isSurplus)
	}
	if excess != nil {
		_ = host.GetSocket(excess).Close() // The write of a TLS close_notify alert could block.
	}
	return excess != socket
}

// insertConnection returns nil, or the connection that it has removed.
func (t *Table) insertConnection(socket net.Conn) (excess net.Conn, isSurplus bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := getClientAddress(socket)
	if t.clients[address] == nil {
		t.clients[address] = new(client)
	}
	longest := t.clients[address]
	if t.elements[socket] = longest.PushBack(socket); len(t.elements) <= t.maxCount {
		return nil, false
	}
	for _, connections := range t.clients {
		if connections.Len() > longest.Len() {
			longest = connections
		}
	}
	excess = longest.Back().Value.(net.Conn)
	t.deleteConnection(excess)
	return excess, longest.Len() > 0 && !longest.isTrusted
}

// TrustClient records that remoteAddress has sent an authorized request, until its host has no connection.
func (t *Table) TrustClient(remoteAddress string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if address, _, _ := net.SplitHostPort(remoteAddress); t.clients[address] != nil {
		t.clients[address].isTrusted = true
	}
}

// RemoveConnection ignores a socket that is not in the table.
func (t *Table) RemoveConnection(socket net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteConnection(socket)
}

func (t *Table) deleteConnection(socket net.Conn) {
	if element := t.elements[socket]; element != nil {
		address := getClientAddress(socket)
		delete(t.elements, socket)
		if t.clients[address].Remove(element); t.clients[address].Len() == 0 {
			delete(t.clients, address)
		}
	}
}

// TrackState is an http.Server.ConnState.
func (t *Table) TrackState(socket net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		t.AddConnection(socket)
	case http.StateClosed, http.StateHijacked:
		t.RemoveConnection(socket)
	}
}

func getClientAddress(socket net.Conn) string {
	address, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	return address
}
