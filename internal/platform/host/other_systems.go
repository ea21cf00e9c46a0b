//go:build !linux

package host

import (
	"net"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var mediaErrors = []syscall.Errno{syscall.EIO, syscall.EBADMSG}

// EnableDirectIO has an effect on Linux only.
func EnableDirectIO(vfs.File) {}

// DropCachedPages has an effect on Linux only.
func DropCachedPages(vfs.FS, string) {}

// GetCachedVersion returns zero except on Linux.
func GetCachedVersion(vfs.FS, string) FileVersion { return FileVersion{} }

func getInodeCounts(vfs.File) InodeCounts { return InodeCounts{} }

func wrapConnection(conn *net.TCPConn) net.Conn { return conn }

// poller leaves all connections to the Go runtime.
type poller struct{}

func newPoller(*ReadBatcher) *poller { return new(poller) }

func (*poller) addConnection(conn *net.TCPConn) net.Conn { return conn }
func (*poller) setDeferring(bool)                        {}
func (*poller) startBatch() time.Time                    { return time.Time{} }
func (*poller) close()                                   {}
