package pebblefs

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

// The MANIFEST grows, so it has a second copy instead of a parity file.
const mirrorExtension = ".mirror"

// mirroredFile is a new MANIFEST. Its mirror receives only bytes that are durable in the original.
type mirroredFile struct {
	vfs.File
	mirror   vfs.File
	unsynced []byte
}

func (f *mirroredFile) Write(data []byte) (int, error) {
	f.unsynced = append(f.unsynced, data...)
	return f.File.Write(data)
}

func (f *mirroredFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	_, err := f.mirror.Write(f.unsynced)
	f.unsynced = nil
	return errors.Join(err, f.mirror.Sync())
}

func (f *mirroredFile) Close() error { return errors.Join(f.File.Close(), f.mirror.Close()) }

// repairManifests restores each MANIFEST from its mirror. It precedes every open, because Pebble takes a damaged record
// for the end of the file.
func (d *Disk) repairManifests() error {
	names, err := d.List(d.directory)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isManifestFile(name) && err == nil {
			err = d.repairManifest(d.PathJoin(d.directory, name))
		}
	}
	return err
}

func (d *Disk) repairManifest(path string) error {
	mirror, _ := host.ReadFile(d.FS, path+mirrorExtension) // An intact original needs no mirror.
	mirror = getIntactRecords(mirror)
	if len(mirror) == 0 {
		return nil
	}
	var content []byte
	isLasting, err := d.readErrors.RepeatRead(d.FS, d.getProbeDirectory(), func() (err error) {
		content, err = host.ReadFile(d.FS, path)
		return err
	})
	if !isLasting && (err != nil || bytes.HasPrefix(content, mirror)) {
		return err
	}
	d.logger.Warn("restoring a damaged file of the Raft store from its mirror; check the disk", "path", path)
	return host.WriteFile(d.FS, path, slices.Concat(mirror, content[min(len(mirror), len(content)):]))
}

// getIntactRecords returns the prefix of a MANIFEST's content before its first damaged or partial record.
func getIntactRecords(content []byte) []byte {
	records := record.NewReader(bytes.NewReader(content), 0)
	for end := int64(0); ; end = records.Offset() {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return content[:end]
		}
	}
}
