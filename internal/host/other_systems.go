//go:build !linux

package host

import (
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// EnableDirectIO has an effect on Linux only.
func EnableDirectIO(vfs.File) {}

func wrapConnection(conn *net.TCPConn) net.Conn { return conn }
