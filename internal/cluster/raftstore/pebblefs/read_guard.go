package pebblefs

import (
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2"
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
}

func (f readGuard) ReadAt(destination []byte, offset int64) (int, error) {
	size, err := f.repeatRead(func() (int, error) { return f.File.ReadAt(destination, offset) })
	if errors.Is(err, io.EOF) && size < len(destination) && IsTableFile(f.name) {
		err = f.disk.reportCorruption(fmt.Errorf("%s ends before offset %d", f.name, offset+int64(len(destination))))
	}
	return size, err
}

func (f readGuard) Read(destination []byte) (int, error) {
	return f.repeatRead(func() (int, error) {
		size, err := f.File.Read(destination)
		if size > 0 && host.IsMediaError(err) {
			err = nil // The next call starts at the bad sector.
		}
		return size, err
	})
}

func (f readGuard) repeatRead(read func() (int, error)) (size int, err error) {
	isLasting, err := f.disk.readErrors.RepeatRead(f.disk.FS, f.disk.getProbeDirectory(), func() (err error) {
		size, err = read()
		return err
	})
	if isLasting {
		err = f.disk.reportCorruption(err)
	}
	return size, err
}

// reportCorruption fails the store. The result does not wrap cause, or Pebble would recognize it and might panic.
func (d *Disk) reportCorruption(cause error) error {
	_ = d.recordFailure(errors.Join(pebble.ErrCorruption, cause))
	return errors.New(cause.Error())
}
