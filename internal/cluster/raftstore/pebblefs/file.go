package pebblefs

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

// SectorSize is the unit in which a disk fails reads, in bytes.
const SectorSize = 4 << 10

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
		for sector := range slices.Chunk(destination, SectorSize) {
			ReadSkippingBadSectors(file, sector, offset)
			offset += SectorSize
		}
	}
}
