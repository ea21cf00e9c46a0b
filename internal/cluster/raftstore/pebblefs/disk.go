package pebblefs

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

// Disk is the vfs.FS of the database in one directory. It reports the errors on which Pebble would panic: a failed
// write of the write-ahead log, and a missing or corrupt blob file.
type Disk struct {
	vfs.FS
	directory string
	logger    *slog.Logger
	// recordFailure records cause unless it is nil, and returns the first recorded failure.
	recordFailure func(cause error) error

	readErrors    host.ReadErrorTracker
	walMirrors    walMirrors
	withheldError atomic.Pointer[error]
	// rewrittenBlobPath is the input of the latest rewrite.
	rewrittenBlobPath atomic.Pointer[string]
}

// New returns the file system for the database in directory. recordFailure must keep the first cause that is not nil,
// and return it from then on.
func New(disk vfs.FS, directory string, logger *slog.Logger, recordFailure func(cause error) error) *Disk {
	return &Disk{FS: disk, directory: directory, logger: logger, recordFailure: recordFailure}
}

// GetWALDirectory returns the directory that holds the write-ahead log and nothing else.
func (d *Disk) GetWALDirectory() string { return d.PathJoin(d.directory, "wal") }

// getProbeDirectory returns where to test whether the disk accepts writes. The database may be read-only.
func (d *Disk) getProbeDirectory() string { return d.PathDir(d.directory) }

func (d *Disk) isWorking() bool { return d.recordFailure(nil) == nil }

// RepairLogs restores the MANIFEST and the write-ahead log from their mirrors. It must precede every open.
func (d *Disk) RepairLogs() error {
	if err := d.repairManifests(); err != nil {
		return err
	}
	return d.repairWAL()
}

// IsCorruption reports whether err means that a file's content is damaged.
func IsCorruption(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrCorruption)
}

// Create implements vfs.FS. It also creates the file's parity or mirror.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// A marker names a new MANIFEST, whose directory entry Pebble has not synced. A power loss could keep only the marker.
	if strings.HasPrefix(d.PathBase(name), "marker.manifest.") {
		if err := host.SyncDirectory(d.FS, d.PathDir(name)); err != nil {
			return nil, err
		}
	}
	if category == blobRewriteCategory {
		if err := d.checkBlobRewrite(); err != nil {
			return nil, err
		}
	}
	file, err := d.openGuarded(name, func() (vfs.File, error) { return d.FS.Create(name, category) })
	switch {
	case err != nil:
		return nil, err
	case strings.HasSuffix(name, ".blob"):
		return &protectedTable{&withholdingFile{File: file, disk: d}, d.createParity(name, category)}, nil
	case IsTableFile(name):
		return &protectedTable{file, d.createParity(name, category)}, nil
	case isManifestFile(d.PathBase(name)):
		mirror, err := d.FS.Create(name+mirrorExtension, category)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return manifestFile{&mirroredFile{File: file, mirror: mirror}, d}, nil
	}
	return file, nil
}

// Remove implements vfs.FS. It also removes the file's parity or mirror.
func (d *Disk) Remove(name string) error {
	if err := d.GetWithheldError(); err != nil {
		return err
	}
	if strings.HasSuffix(name, walExtension) {
		d.removeWALMirror(name)
	}
	err := d.FS.Remove(name)
	// removeOrphanedFiles repeats a removal that fails here.
	if IsTableFile(name) {
		_ = d.FS.Remove(name + ParityExtension)
	} else if isManifestFile(d.PathBase(name)) {
		_ = d.FS.Remove(name + mirrorExtension)
	}
	return err
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openGuarded(name, func() (vfs.File, error) {
		d.removeWALMirror(oldName)
		return d.FS.ReuseForWrite(oldName, name, category)
	})
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) {
	directory, err := d.openGuarded(name, func() (vfs.File, error) { return d.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return &withholdingFile{File: directory, disk: d}, nil
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := repeatRead(d, func() (vfs.File, error) { return d.FS.Open(name, options...) })
	guard, isBlobFile := readGuard{File: file, disk: d, name: name}, strings.HasSuffix(name, ".blob")
	if err == nil && isBlobFile {
		if guard.blobFileSize, err = checkBlobFooter(guard); err != nil {
			_ = file.Close() // The file is read-only.
		}
	}
	switch {
	case err == nil:
		return guard, nil
	case isBlobFile && (IsCorruption(err) || errors.Is(err, fs.ErrNotExist)):
		return nil, d.reportCorruption(err)
	default:
		return nil, err
	}
}

func checkBlobFooter(file vfs.File) (fileSize int64, err error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0, err
	}
	_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	return readable.Size(), err
}

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }

func (d *Disk) openGuarded(name string, open func() (vfs.File, error)) (file vfs.File, err error) {
	if !strings.HasPrefix(name, d.GetWALDirectory()) {
		return open()
	}
	if d.isWorking() {
		if file, err = open(); err == nil {
			if strings.HasSuffix(name, walExtension) {
				file = d.addWALMirror(file, name)
			}
			return guardedFile{File: file, disk: d}, nil
		}
		_ = d.recordFailure(err)
	}
	file, err = vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
	return guardedFile{File: file, disk: d}, err
}

type guardedFile struct {
	vfs.File
	disk *Disk
}

// runGuarded calls operation unless the store has failed. It always returns nil.
func (f guardedFile) runGuarded(operation func() error) error {
	if f.disk.isWorking() {
		_ = f.disk.recordFailure(operation())
	}
	return nil
}

func (f guardedFile) Write(data []byte) (int, error) {
	return len(data), f.runGuarded(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f guardedFile) Sync() error { return f.runGuarded(f.File.Sync) }

func (f guardedFile) SyncData() error { return f.runGuarded(f.File.SyncData) }

func (f guardedFile) Close() error {
	_ = f.disk.recordFailure(f.File.Close())
	return nil
}
