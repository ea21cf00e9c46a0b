package host

import (
	"net"
	"time"
)

// MonitoredConn is a connection that can report the state of its peer without reading.
type MonitoredConn interface {
	// IsClosedByPeer reports whether the peer's FIN or RST has arrived, even if unread data precedes it.
	IsClosedByPeer() bool
	// SetPeerTimeout resets the connection once the peer has been unreachable for timeout, even if it is idle.
	SetPeerTimeout(timeout time.Duration) error
}

// GetMonitoredConn returns the MonitoredConn that carries conn, or nil if the system provides none.
func GetMonitoredConn(conn net.Conn) MonitoredConn {
	monitored, _ := GetSocket(conn).(MonitoredConn)
	return monitored
}
