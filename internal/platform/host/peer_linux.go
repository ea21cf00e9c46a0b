package host

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IsClosedByPeer implements MonitoredConn.
func (c *tcpConn) IsClosedByPeer() bool {
	var isClosed bool
	err := c.waiter.Control(func(descriptor uintptr) {
		event, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}, unix.Timespec{}
		// With a ready descriptor, the call is not interrupted.
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&event)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		isClosed = event.Revents != 0
	})
	return isClosed || err != nil
}

// SetPeerTimeout implements MonitoredConn. Keepalive probes start after half of timeout, and TCP_USER_TIMEOUT bounds
// both them and retransmissions.
func (c *tcpConn) SetPeerTimeout(timeout time.Duration) (err error) {
	controlError := c.waiter.Control(func(descriptor uintptr) {
		socket := int(descriptor)
		err = errors.Join(
			unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
			unix.SetsockoptInt(socket, unix.SOL_TCP, unix.TCP_KEEPIDLE, max(int(timeout/2/time.Second), 1)),
			unix.SetsockoptInt(socket, unix.SOL_TCP, unix.TCP_KEEPINTVL, 1),
			unix.SetsockoptInt(socket, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())))
	})
	return errors.Join(err, controlError)
}
