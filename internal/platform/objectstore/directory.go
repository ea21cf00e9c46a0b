package objectstore

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"flowdedup/internal/platform/host"
)

const (
	// maxOperationCount bounds the threads that a hanging network file system can block.
	maxOperationCount = 64
	writeBufferSize   = 256 << 10
	// A write leaves a tenth of the file system free, and as much again up to maxAddedReserve. That exceeds the reserve
	// at which a node on the same file system refuses requests.
	maxAddedReserve = 1 << 30
)

// errMissing is the error of a read of a missing object.
var errMissing = fmt.Errorf("no such object: %w", fs.ErrNotExist)

type directoryStore struct {
	disk  vfs.FS
	root  string
	slots chan struct{}
}

// NewDirectory returns a store of files below root, which its first write creates.
func NewDirectory(disk vfs.FS, root string) host.ObjectStore {
	return &directoryStore{disk: disk, root: root, slots: make(chan struct{}, maxOperationCount)}
}

func (s *directoryStore) GetURL() string { return (&url.URL{Scheme: "file", Path: s.root}).String() }

// runOperation abandons operation when ctx ends, because file operations cannot be cancelled.
func (s *directoryStore) runOperation(ctx context.Context, operation func() error) error {
	result := make(chan error, 1)
	select {
	case s.slots <- struct{}{}:
		go func() {
			result <- operation()
			<-s.slots
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%s is unavailable: %w", s.root, ctx.Err())
	}
}

func (s *directoryStore) PutObject(ctx context.Context, name string, size int64, write func(io.Writer) error) error {
	return s.runOperation(ctx, func() error {
		path := s.disk.PathJoin(s.root, name)
		directory, temporaryPath := s.disk.PathDir(path), path+"."+rand.Text()+host.TemporarySuffix
		if err := host.CreateDirectory(s.disk, directory); err != nil {
			return err
		}
		if err := s.checkSpace(size); err != nil {
			return err
		}
		err := s.writeFile(temporaryPath, write)
		if err == nil {
			err = s.disk.Rename(temporaryPath, path)
		}
		if err != nil {
			_ = s.disk.Remove(temporaryPath) // Otherwise it expires with the object.
			return err
		}
		return host.SyncDirectory(s.disk, directory)
	})
}

func (s *directoryStore) checkSpace(size int64) error {
	usage, err := s.disk.GetDiskUsage(s.root)
	reserve := usage.TotalBytes/10 + min(usage.TotalBytes/10, maxAddedReserve)
	if err != nil || usage.TotalBytes == 0 || usage.AvailBytes >= reserve+uint64(size) {
		return nil // Not every file system reports its usage.
	}
	return fmt.Errorf("%s is unavailable: its file system has %s free, and the archive leaves %s", s.root,
		humanize.IBytes(usage.AvailBytes), humanize.IBytes(reserve))
}

func (s *directoryStore) writeFile(path string, write func(io.Writer) error) error {
	file, err := s.disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Periodic writeback keeps the final sync from delaying those of a log on the same disk.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 4 * writeBufferSize, NoSyncOnClose: true})
	output := bufio.NewWriterSize(file, writeBufferSize)
	if err := write(output); err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(output.Flush(), file.Sync(), file.Close())
}

func (s *directoryStore) ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	data := make([]byte, size)
	err := s.runOperation(ctx, func() error {
		path := s.disk.PathJoin(s.root, name)
		file, err := s.disk.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			if _, err := s.disk.Stat(s.disk.PathDir(path)); errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("read %s: %w", name, host.ErrMissingDirectory)
			}
			return fmt.Errorf("read %s: %w", name, errMissing)
		} else if err != nil {
			return err
		}
		defer file.Close()
		if count, err := file.ReadAt(data, offset); count < size {
			return fmt.Errorf("read %d bytes at offset %d of %s: %w", size, offset, name, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (s *directoryStore) DeleteBefore(ctx context.Context, directory, base string, recordProgress func()) error {
	return s.runOperation(ctx, func() error {
		names, err := s.disk.List(s.disk.PathJoin(s.root, directory))
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("list %s: %w", s.disk.PathJoin(s.root, directory), host.ErrMissingDirectory)
		}
		for _, name := range names {
			if name >= base || ctx.Err() != nil {
				continue
			}
			if failure := s.disk.Remove(s.disk.PathJoin(s.root, directory, name)); !errors.Is(failure, fs.ErrNotExist) {
				err = cmp.Or(err, failure)
			}
			if err == nil {
				recordProgress()
			}
		}
		if err == nil && len(names) > 0 && slices.Max(names) < base {
			_ = s.disk.Remove(s.disk.PathJoin(s.root, directory)) // It fails if a write has begun meanwhile.
		}
		return cmp.Or(err, ctx.Err())
	})
}
