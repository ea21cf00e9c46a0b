package host

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix follows the path of a file that WriteFile has not finished.
const TemporarySuffix = ".tmp"

// FileVersion changes when a file is written or replaced. The zero value is unknown.
type FileVersion struct {
	inode           uint64
	size, changedAt int64
}

// ReadFile returns the content of the file at path.
func ReadFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// WriteFile atomically and durably replaces the file at path, whose directory must exist. It may
// modify data.
func WriteFile(disk vfs.FS, path string, data []byte) error {
	if err := WriteTemporaryFile(disk, path, data); err != nil {
		return err
	}
	if err := disk.Rename(path+TemporarySuffix, path); err != nil {
		return err
	}
	return SyncDirectory(disk, disk.PathDir(path))
}

// WriteTemporaryFile is the first step of WriteFile: it writes and syncs path with TemporarySuffix.
func WriteTemporaryFile(disk vfs.FS, path string, data []byte) error {
	file, err := disk.Create(path+TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// CreateDirectory creates path and its missing parents, and syncs their directory entries.
func CreateDirectory(disk vfs.FS, path string) error {
	parent := disk.PathDir(path)
	if _, err := disk.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(disk, parent); err != nil {
		return err
	}
	if err := disk.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(disk, parent)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(disk vfs.FS, path string) error {
	directory, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
