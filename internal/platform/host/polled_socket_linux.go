package host

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// polledConn is a connection of a ReadBatcher.
type polledConn struct {
	*tcpConn
	socket *polledSocket
}

func (c *polledConn) Read(buffer []byte) (int, error) {
	count, err := c.tcpConn.Read(buffer)
	if c.socket.taskReadSize.Add(int64(count)) >= backlogSize {
		c.socket.poller.batcher.hasBacklog.Store(true)
	}
	return count, err
}

// polledSocket implements socket and readinessWaiter for a descriptor that a poller watches.
type polledSocket struct {
	poller     *poller
	descriptor int
	// taskReadSize counts the bytes read since an event last woke the reader.
	taskReadSize atomic.Int64

	// mutex is held during system calls, so that no event is missed and no closed descriptor is used.
	mutex            sync.Mutex
	changed          sync.Cond
	reading, writing direction
	// isTask is true from the event that wakes the reader until a goroutine waits again.
	isTask, isClosed bool
	// timer fires at timerExpiry, unless that is zero. It is not moved for a later deadline, which is the usual kind.
	timer       *time.Timer
	timerExpiry time.Time

	localAddress, remoteAddress net.Addr
}

type direction struct {
	deadline  time.Time
	isWaiting bool
}

func newPolledSocket(poller *poller, descriptor int, conn net.Conn) *polledSocket {
	s := &polledSocket{
		poller: poller, descriptor: descriptor, localAddress: conn.LocalAddr(), remoteAddress: conn.RemoteAddr(),
	}
	s.changed.L = &s.mutex
	return s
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
		s.endTask()
		direction.isWaiting = true
		s.changed.Wait()
		direction.isWaiting = false
	}
}

func (s *polledSocket) reportReadiness() {
	s.mutex.Lock()
	if s.reading.isWaiting && !s.isTask && !s.isClosed {
		s.isTask = true
		s.taskReadSize.Store(0)
		s.poller.batcher.BeginTask()
	}
	s.mutex.Unlock()
	s.changed.Broadcast()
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

func (s *polledSocket) endTask() {
	if s.isTask {
		s.isTask = false
		s.poller.batcher.EndTask()
	}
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
		s.endTask()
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
