//go:build !linux

package host

import "github.com/cockroachdb/pebble/v2/vfs"

// EnableDirectIO has an effect on Linux only.
func EnableDirectIO(vfs.File) {}
