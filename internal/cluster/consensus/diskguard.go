package consensus

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

// diskGuard reports to the store the errors on which Pebble would panic: a failed write of the write-ahead
// log, a missing blob file, and its corrupt footer. After the store has failed it discards the log's writes.
// commitBatch checks the store after each commit, so no discarded write is acknowledged.
type diskGuard struct {
	vfs.FS
	store *store
	// walDirectory holds the write-ahead log and nothing else.
	walDirectory string
}

func (g diskGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// A marker names a new MANIFEST, whose directory entry Pebble has not synced. A power loss could keep only the marker.
	if strings.HasPrefix(g.PathBase(name), "marker.manifest.") {
		if err := host.SyncDirectory(g.FS, g.PathDir(name)); err != nil {
			return nil, err
		}
	}
	file, err := g.openGuarded(name, func() (vfs.File, error) { return g.FS.Create(name, category) })
	switch {
	case err != nil:
		return nil, err
	case strings.HasSuffix(name, ".blob"):
		return &protectedTable{&withholdingFile{File: file, store: g.store}, g.store.createParity(name, category)}, nil
	case isTableFile(name):
		return &protectedTable{file, g.store.createParity(name, category)}, nil
	case isManifestFile(g.PathBase(name)):
		mirror, err := g.FS.Create(name+mirrorExtension, category)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return manifestFile{&mirroredFile{File: file, mirror: mirror}, g.store}, nil
	}
	return file, nil
}

func (g diskGuard) Remove(name string) error {
	if err := g.store.getWithheldError(); err != nil {
		return err
	}
	if strings.HasSuffix(name, walExtension) {
		g.store.removeWALMirror(name)
	}
	err := g.FS.Remove(name)
	// removeOrphanedFiles repeats a removal that fails here.
	if isTableFile(name) {
		_ = g.FS.Remove(name + parityExtension)
	} else if isManifestFile(g.PathBase(name)) {
		_ = g.FS.Remove(name + mirrorExtension)
	}
	return err
}

func (g diskGuard) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openGuarded(name, func() (vfs.File, error) {
		g.store.removeWALMirror(oldName)
		return g.FS.ReuseForWrite(oldName, name, category)
	})
}

func (g diskGuard) OpenDir(name string) (vfs.File, error) {
	directory, err := g.openGuarded(name, func() (vfs.File, error) { return g.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return &withholdingFile{File: directory, store: g.store}, nil
}

func (g diskGuard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".blob") {
		if err := g.checkBlobFooter(name); isCorruption(err) {
			return nil, g.store.reportCorruption(err)
		}
	}
	file, err := g.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readGuard{File: file, store: g.store, name: name}, nil
}

func (g diskGuard) checkBlobFooter(name string) error {
	file, err := g.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(pebble.ErrCorruption, err)
	} else if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return cmp.Or(err, file.Close())
}

func (g diskGuard) Unwrap() vfs.FS { return g.FS }

func (g diskGuard) openGuarded(name string, open func() (vfs.File, error)) (file vfs.File, err error) {
	if !strings.HasPrefix(name, g.walDirectory) {
		return open()
	}
	if g.store.getFailure() == nil {
		if file, err = open(); err == nil {
			if strings.HasSuffix(name, walExtension) {
				file = g.store.addWALMirror(file, name)
			}
			return guardedFile{File: file, store: g.store}, nil
		}
		_ = g.store.recordFailure(err)
	}
	file, err = vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
	return guardedFile{File: file, store: g.store}, err
}

type guardedFile struct {
	vfs.File
	store *store
}

// runGuarded calls operation unless the store has failed. It always returns nil.
func (f guardedFile) runGuarded(operation func() error) error {
	if f.store.getFailure() == nil {
		_ = f.store.recordFailure(operation())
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
	_ = f.store.recordFailure(f.File.Close())
	return nil
}
