package pebblefs

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/host"
)

// SectorSize is the unit in which a disk fails reads, in bytes.
const SectorSize = 4 << 10

// A read can take many seconds for each of its bad sectors, and the process cannot exit meanwhile. So the reads that
// search for damage have at most maxReadSize bytes, and up to maxReadCount of them overlap.
const (
	maxReadSize  = 32 << 10
	maxReadCount = 16
)

// SyncAndClose takes the results of opening a file.
func SyncAndClose(file vfs.File, openError error) error {
	if openError != nil {
		return openError
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadSkippingBadSectors fills destination from offset on, with zeros for the bytes that are unreadable or absent.
func ReadSkippingBadSectors(file vfs.File, destination []byte, offset int64) {
	pieceSize := maxReadSize
	if len(destination) <= maxReadSize {
		size, err := file.ReadAt(destination, offset)
		if clear(destination[size:]); !host.IsMediaError(err) || len(destination) <= SectorSize {
			return
		}
		pieceSize = SectorSize
	}
	var reads errgroup.Group
	reads.SetLimit(maxReadCount)
	for start := 0; start < len(destination); start += pieceSize {
		reads.Go(func() error {
			ReadSkippingBadSectors(file, destination[start:min(start+pieceSize, len(destination))], offset+int64(start))
			return nil
		})
	}
	_ = reads.Wait() // No read returns an error.
}

// readUntilError fills destination from offset on, and waits for no bad sector after the first.
func readUntilError(file vfs.File, destination []byte, offset int64) (err error) {
	for start := 0; start < len(destination) && err == nil; start += maxReadSize {
		_, err = file.ReadAt(destination[start:min(start+maxReadSize, len(destination))], offset+int64(start))
	}
	return err
}
