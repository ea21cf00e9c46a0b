package host

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"flowdedup/internal/platform/workerpool"
)

// poller watches sockets in place of the Go runtime, whose poller cannot be told to ignore them for a while.
//
// The sockets are in the epoll instance inner, inner is the only member of outer, and the runtime watches outer.
// Changing that one membership defers the events of all sockets.
type poller struct {
	batcher     *ReadBatcher
	isDeferring atomic.Bool
	readers     *workerpool.Pool[*polledConn]

	mutex        sync.Mutex
	inner, outer int
	// outerFile is nil until the first connection, and after close.
	outerFile *os.File
	sockets   map[int32]*polledSocket
	events    [128]unix.EpollEvent
}

func newPoller(batcher *ReadBatcher) *poller {
	readers := workerpool.New(runtime.GOMAXPROCS(0), (*polledConn).readInput)
	return &poller{batcher: batcher, readers: readers, sockets: map[int32]*polledSocket{}}
}

// addConnection takes conn over. If the process has no descriptor to spare, the runtime keeps polling it.
func (p *poller) addConnection(conn *net.TCPConn) net.Conn {
	var descriptor int
	raw, err := conn.SyscallConn()
	if err != nil || raw.Control(func(original uintptr) {
		descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	}) != nil || err != nil {
		return wrapConnection(conn)
	}
	polled := new(polledConn)
	polled.socket.initialize(p, descriptor, conn)
	polled.initialize(&polled.socket, &polled.socket)
	if p.addSocket(&polled.socket) != nil {
		_ = unix.Close(descriptor)
		return wrapConnection(conn)
	}
	_ = conn.Close()
	return polled
}

func (p *poller) addSocket(socket *polledSocket) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.outerFile == nil {
		if err := p.openLocked(); err != nil {
			return err
		}
	}
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	event := unix.EpollEvent{Events: events, Fd: int32(socket.descriptor)}
	err := unix.EpollCtl(p.inner, unix.EPOLL_CTL_ADD, socket.descriptor, &event)
	if err == nil {
		p.sockets[event.Fd] = socket
	}
	return err
}

func (p *poller) removeSocket(socket *polledSocket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A new socket may already have the same descriptor.
	if descriptor := int32(socket.descriptor); p.sockets[descriptor] == socket {
		delete(p.sockets, descriptor)
	}
}

func (p *poller) openLocked() (err error) {
	if p.inner, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if p.outer, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return errors.Join(err, unix.Close(p.inner))
	}
	// The runtime polls a file only if it is non-blocking, and a deadline can be set only if it does.
	err = unix.SetNonblock(p.outer, true)
	file := os.NewFile(uintptr(p.outer), "epoll")
	if err = errors.Join(err, file.SetDeadline(time.Time{}), p.updateMembership(unix.EPOLL_CTL_ADD)); err != nil {
		return errors.Join(err, unix.Close(p.inner), file.Close())
	}
	p.outerFile = file
	go func() {
		raw, _ := file.SyscallConn() // It fails only for a nil file.
		_ = raw.Read(func(uintptr) bool {
			if !p.isDeferring.Load() {
				p.wakeReadySockets()
			}
			return false
		})
	}()
	return nil
}

func (p *poller) close() {
	p.mutex.Lock()
	file := p.outerFile
	p.outerFile = nil
	p.mutex.Unlock()
	if file != nil {
		_, _ = file.Close(), unix.Close(p.inner)
	}
}

func (p *poller) setDeferring(isDeferring bool) {
	p.mutex.Lock()
	hasChanged := p.isDeferring.Swap(isDeferring) != isDeferring && p.outerFile != nil
	if hasChanged {
		_ = p.updateMembership(unix.EPOLL_CTL_MOD) // It allocates nothing, so it fails only for invalid arguments.
	}
	p.mutex.Unlock()
	// The kernel reports no new event for outer if inner is still in its ready list from an earlier one.
	if hasChanged && !isDeferring {
		p.wakeReadySockets()
	}
}

func (p *poller) updateMembership(operation int) error {
	var event unix.EpollEvent
	if !p.isDeferring.Load() {
		event.Events = unix.EPOLLIN
	}
	return unix.EpollCtl(p.outer, operation, p.inner, &event)
}

// wakeReadySockets returns the socket that became ready last, or nil.
func (p *poller) wakeReadySockets() (last *polledSocket) {
	p.readers.SetLimit(runtime.GOMAXPROCS(0)) // A node changes it with the load.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for hasMore := p.outerFile != nil; hasMore; {
		// With a timeout of zero, the call neither blocks nor is interrupted.
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
			uintptr(p.inner), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if errno != 0 {
			break
		}
		for _, event := range p.events[:count] {
			if socket := p.sockets[event.Fd]; socket != nil {
				socket.reportReadiness(event.Events)
				last = socket
			}
		}
		hasMore = int(count) == len(p.events)
	}
	return last
}

// startBatch wakes the ready sockets, and estimates when the last input arrived. It returns zero if none did.
func (p *poller) startBatch() (lastArrival time.Time) {
	if socket := p.wakeReadySockets(); socket != nil {
		return socket.getLastArrival()
	}
	return time.Time{}
}
