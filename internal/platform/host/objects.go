package host

import (
	"context"
	"fmt"
	"io"
	"io/fs"
)

// ErrMissingDirectory is the fs.ErrNotExist of an ObjectStore on a file system, if the whole DIRECTORY is absent.
var ErrMissingDirectory = fmt.Errorf("no such directory: %w", fs.ErrNotExist)

// ObjectStore holds immutable objects that all nodes share. A name has the form DIRECTORY/BASE. Every method returns
// soon after ctx has ended, even if the store hangs.
type ObjectStore interface {
	// GetURL identifies the store. It contains no credential.
	GetURL() string
	// PutObject atomically and durably creates or replaces an object with the size bytes that write produces. write
	// may be called twice, and after an error it may still be running.
	PutObject(ctx context.Context, name string, size int64, write func(io.Writer) error) error
	// ReadRange returns size bytes from offset on, where size is positive. A missing object gives fs.ErrNotExist,
	// and only one that ends before the range gives io.EOF.
	ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error)
	// DeleteBefore deletes the objects of directory whose base names are less than base. It continues after an
	// object that it cannot delete, and returns the first error.
	// Until an error, it calls recordProgress as it proceeds.
	DeleteBefore(ctx context.Context, directory, base string, recordProgress func()) error
}
