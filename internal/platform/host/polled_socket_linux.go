package host

import (
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// polledSocket implements socket and readinessWaiter for a descriptor that a poller watches.
type polledSocket struct {
	poller     *poller
	descriptor int

	// mutex is held during system calls, so that no event is missed and no closed descriptor is used.
	mutex            sync.Mutex
	changed          sync.Cond
	reading, writing direction
	// served, unless nil, is read by the workers. isTask gives one of them exclusive use of it, from an event until all
	// input is read. taskReadSize counts that input.
	served           *polledConn
	isTask, isClosed bool
	taskReadSize     int
	// hasNewEvent is true after an event during a task. hasHungUp is true once the peer's FIN or RST has arrived.
	hasNewEvent, hasHungUp bool
	// timer fires at timerExpiry, unless that is zero. It is not moved for a later deadline, which is the usual kind.
	timer       *time.Timer
	timerExpiry time.Time

	localAddress, remoteAddress net.Addr
}

type direction struct {
	deadline  time.Time
	isWaiting bool
}

func (s *polledSocket) initialize(poller *poller, descriptor int, conn net.Conn) {
	s.poller, s.descriptor, s.localAddress, s.remoteAddress = poller, descriptor, conn.LocalAddr(), conn.RemoteAddr()
	s.changed.L = &s.mutex
}

func (s *polledSocket) Control(action func(uintptr)) error {
	return s.runIfOpen(func() error {
		action(uintptr(s.descriptor))
		return nil
	})
}

func (s *polledSocket) Read(tryRead func(uintptr) bool) error {
	return s.repeatUntilDone(&s.reading, tryRead)
}

func (s *polledSocket) Write(tryWrite func(uintptr) bool) error {
	return s.repeatUntilDone(&s.writing, tryWrite)
}

func (s *polledSocket) repeatUntilDone(direction *direction, tryTransfer func(uintptr) bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		switch {
		case s.isClosed:
			return net.ErrClosed
		case !direction.deadline.IsZero() && time.Until(direction.deadline) <= 0:
			return os.ErrDeadlineExceeded
		case tryTransfer(uintptr(s.descriptor)):
			return nil
		}
		s.scheduleWakeup(direction.deadline)
		direction.isWaiting = true
		s.changed.Wait()
		direction.isWaiting = false
	}
}

func (s *polledSocket) reportReadiness(events uint32) {
	s.mutex.Lock()
	s.hasHungUp = s.hasHungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	s.queueRead()
	s.mutex.Unlock()
	s.changed.Broadcast()
}

// startServing hands the reading of conn to the workers.
func (s *polledSocket) startServing(conn *polledConn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.served, s.reading.deadline = conn, time.Time{}
	s.queueRead()
}

// queueRead ensures that a worker reads a served socket after the call. It requires mutex.
func (s *polledSocket) queueRead() {
	switch {
	case s.served == nil:
	case s.isTask:
		s.hasNewEvent = true
	default:
		s.isTask, s.taskReadSize = true, 0
		s.poller.batcher.BeginTask()
		s.poller.readers.AddTask(s.served)
	}
}

// readResult describes one turn of a worker. isIncomplete is that of InputHandler.
type readResult struct {
	size                            int
	isFull, isIncomplete, hasFailed bool
}

// endRead queues the socket again if it may have more input. A read that has not filled its buffer has emptied the
// socket, and further input causes an event. Only the end of the input may then remain unread.
func (s *polledSocket) endRead(result readResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.taskReadSize += result.size
	if !result.hasFailed && (result.isFull || s.hasNewEvent || s.hasHungUp && result.size > 0) {
		s.hasNewEvent = false
		s.poller.readers.AddTask(s.served)
		return
	}
	if result.hasFailed {
		s.served = nil
	}
	if s.taskReadSize >= backlogSize || s.taskReadSize >= partialBacklogSize && result.isIncomplete {
		s.poller.batcher.hasBacklog.Store(true)
	}
	s.isTask = false
	s.poller.batcher.EndTask()
}

// getLastArrival returns when the kernel last received data, to within its tick, or zero after Close.
func (s *polledSocket) getLastArrival() (arrival time.Time) {
	_ = s.runIfOpen(func() error {
		var info unix.TCPInfo
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.SOL_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		arrival = time.Now().Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
		return nil
	})
	return arrival
}

// scheduleWakeup ensures that the waiting goroutines wake no later than deadline.
func (s *polledSocket) scheduleWakeup(deadline time.Time) {
	if deadline.IsZero() || !s.timerExpiry.IsZero() && !deadline.Before(s.timerExpiry) {
		return
	}
	s.stopTimer()
	s.timerExpiry = deadline
	s.timer = time.AfterFunc(time.Until(deadline), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.timerExpiry = time.Time{}
		s.changed.Broadcast()
	})
}

func (s *polledSocket) stopTimer() {
	if s.timer != nil {
		s.timer.Stop()
	}
}

func (s *polledSocket) SetDeadline(deadline time.Time) error {
	return s.setDeadlines(deadline, &s.reading, &s.writing)
}

func (s *polledSocket) SetReadDeadline(deadline time.Time) error {
	return s.setDeadlines(deadline, &s.reading)
}

func (s *polledSocket) SetWriteDeadline(deadline time.Time) error {
	return s.setDeadlines(deadline, &s.writing)
}

func (s *polledSocket) setDeadlines(deadline time.Time, directions ...*direction) error {
	return s.runIfOpen(func() error {
		for _, direction := range directions {
			if direction.deadline = deadline; direction.isWaiting {
				s.changed.Broadcast()
			}
		}
		return nil
	})
}

func (s *polledSocket) CloseWrite() error {
	return s.runIfOpen(func() error { return unix.Shutdown(s.descriptor, unix.SHUT_WR) })
}

func (s *polledSocket) Close() error {
	defer s.poller.removeSocket(s)
	return s.runIfOpen(func() error {
		s.isClosed = true
		s.stopTimer()
		s.queueRead() // The read fails, which ends serveInput.
		s.changed.Broadcast()
		return unix.Close(s.descriptor)
	})
}

func (s *polledSocket) runIfOpen(action func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	return action()
}

func (s *polledSocket) LocalAddr() net.Addr { return s.localAddress }

func (s *polledSocket) RemoteAddr() net.Addr { return s.remoteAddress }
