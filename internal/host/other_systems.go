//go:build !linux

package host

import (
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetReceiveWatermark has an effect on Linux only.
func SetReceiveWatermark(net.Conn, int) {}

// EnableDirectIO has an effect on Linux only.
func EnableDirectIO(vfs.File) {}
