package host

import (
	"net"

	"golang.org/x/sys/unix"
)

// SetReceiveWatermark makes a blocked Read on a TCP connection wait until byteCount bytes have
// arrived. The peer must be certain to send that many. Other connections are left unchanged.
func SetReceiveWatermark(conn net.Conn, byteCount int) {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return
	}
	if raw, err := tcpConn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
		})
	}
}
