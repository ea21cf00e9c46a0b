package pebblefs

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/host"
)

// SectorSize is the unit in which a disk fails reads, in bytes.
const SectorSize = 4 << 10

// maxSectorReadCount bounds the concurrent reads of single sectors, each of which can take many seconds to fail.
const maxSectorReadCount = 16

// SyncAndClose takes the results of opening a file.
func SyncAndClose(file vfs.File, openError error) error {
	if openError != nil {
		return openError
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadSkippingBadSectors fills destination from offset on, with zeros for the bytes that are unreadable or absent.
func ReadSkippingBadSectors(file vfs.File, destination []byte, offset int64) {
	size, err := file.ReadAt(destination, offset)
	clear(destination[size:])
	if host.IsMediaError(err) && len(destination) > SectorSize {
		var reads errgroup.Group
		reads.SetLimit(maxSectorReadCount)
		for start := 0; start < len(destination); start += SectorSize {
			reads.Go(func() error {
				ReadSkippingBadSectors(file, destination[start:min(start+SectorSize, len(destination))], offset+int64(start))
				return nil
			})
		}
		_ = reads.Wait() // No read returns an error.
	}
}
