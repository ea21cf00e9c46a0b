package host

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix follows the path of a file that WriteFile has not finished.
const TemporarySuffix = ".tmp"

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
	temporaryPath := path + TemporarySuffix
	file, err := disk.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(disk, disk.PathDir(path))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(disk vfs.FS, path string) error {
	directory, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
