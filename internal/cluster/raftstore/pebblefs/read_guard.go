package pebblefs

import (
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

// IsTableFile reports whether name is that of a table or a blob file.
func IsTableFile(name string) bool { return path.Ext(name) == ".sst" || path.Ext(name) == ".blob" }

func isManifestFile(name string) bool {
	return strings.HasPrefix(name, "MANIFEST-") && path.Ext(name) == ""
}

// readGuard is a file of Pebble that reports a lasting read error, or a table that ends early, as corruption. Pebble
// would pass either on to a reader, which would retry for ever.
type readGuard struct {
	vfs.File
	disk *Disk
	name string
	// blobFileSize is zero for other files.
	blobFileSize int64
}

func (f readGuard) ReadAt(destination []byte, offset int64) (int, error) {
	size, err := repeatRead(f.disk, func() (int, error) { return f.File.ReadAt(destination, offset) })
	if errors.Is(err, io.EOF) && size < len(destination) && IsTableFile(f.name) {
		err = f.disk.reportCorruption(fmt.Errorf("%s ends before offset %d", f.name, offset+int64(len(destination))))
	}
	if err == nil && f.blobFileSize > offset+int64(size) {
		err = f.verifyBlobBlock(destination, offset)
	}
	return size, err
}

// verifyBlobBlock reports damage before a rewrite panics on it, which checkBlobRewrite cannot prevent without intact
// parity. Apart from the footer, Pebble reads a blob file in whole blocks.
func (f readGuard) verifyBlobBlock(content []byte, offset int64) error {
	handle := block.Handle{Offset: uint64(offset), Length: uint64(len(content) - block.TrailerLen)}
	if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, content, handle); err != nil {
		return f.disk.reportCorruption(fmt.Errorf("%s: %w", f.name, err))
	}
	return nil
}

func (f readGuard) Read(destination []byte) (int, error) {
	return repeatRead(f.disk, func() (int, error) {
		size, err := f.File.Read(destination)
		if size > 0 && host.IsMediaError(err) {
			err = nil // The next call starts at the bad sector.
		}
		return size, err
	})
}

func repeatRead[Result any](d *Disk, read func() (Result, error)) (result Result, err error) {
	isLasting, err := d.readErrors.RepeatRead(d.FS, d.getProbeDirectory(), func() (err error) {
		result, err = read()
		return err
	})
	if isLasting {
		err = d.reportCorruption(err)
	}
	return result, err
}

// reportCorruption fails the store. The result does not wrap cause, or Pebble would recognize it and might panic.
func (d *Disk) reportCorruption(cause error) error {
	_ = d.recordFailure(errors.Join(pebble.ErrCorruption, cause))
	return errors.New(cause.Error())
}
