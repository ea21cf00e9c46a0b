package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
)

// A file is deleted with the last of its rows. It takes no more rows once it has 1/rowFilesPerGroup of its group's
// bytes, which bounds both the space of deleted rows and the number of files.
const (
	rowFilesPerGroup = 16
	minRowFileSize   = 64 << 10
	maxRowFileSize   = 64 << 20
)

// RowFile describes an append-only file of attached rows.
type RowFile struct {
	_      struct{} `cbor:",toarray"`
	Group  GroupID
	Number uint64
	// Size is the synced size, to which a crash may have added bytes.
	Size   int64
	MaxKey []byte
}

func (f *RowFile) getName() string {
	return fmt.Sprintf("%d-%d%s", f.Group, f.Number, rowFileExtension)
}

// RowFiles holds the values of one group's attached rows outside Pebble, which has a RowLocation for each. A key has
// only one value, so they belong to no generation: a replica keeps them when it is replaced or installs a snapshot.
type RowFiles struct {
	store *Store
	group GroupID
	// hasShortFile is true if a file was missing or truncated at the start.
	hasShortFile bool

	// The log writer owns these fields. output is nil, or the last of files.
	files      []RowFile
	output     vfs.File
	lastNumber uint64
	// shortNumbers lists the files that DetectShortFile has reported.
	shortNumbers []uint64
	// appendableNumber is the number of output, or zero once a read of that file has failed.
	appendableNumber atomic.Uint64

	mutex sync.Mutex
	// readers counts the running reads that have started since the last call of RemoveFiles.
	readers *sync.WaitGroup
}

// GetRowFiles returns the same value for each call with group.
func (s *Store) GetRowFiles(group GroupID) *RowFiles {
	files, _ := s.rowFiles.LoadOrStore(group, &RowFiles{store: s, group: group, readers: new(sync.WaitGroup)})
	return files.(*RowFiles)
}

func (f *RowFiles) getPath(number uint64) string {
	return f.store.disk.PathJoin(f.store.directory, databaseName, (&RowFile{Group: f.group, Number: number}).getName())
}

// appendRows writes the encoded rows to a file, and their locations to batch, which syncs the file before it commits.
func (f *RowFiles) appendRows(batch *Batch, rows []byte) error {
	if f.appendableNumber.Load() != f.lastNumber {
		if err := f.finishOutput(); err != nil {
			return err
		}
	}
	if f.output == nil {
		output, err := f.store.disk.Create(f.getPath(f.lastNumber+1), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.output, f.lastNumber, batch.hasNewRowFile = output, f.lastNumber+1, true
		f.files = append(f.files, RowFile{Group: f.group, Number: f.lastNumber})
		f.appendableNumber.Store(f.lastNumber)
	}
	if !slices.Contains(batch.unsyncedFiles, f) {
		batch.unsyncedFiles = append(batch.unsyncedFiles, f)
	}
	file, prefix := &f.files[len(f.files)-1], MakeGroupKey(RowKeyTag, f.group)
	_, err := VisitRows(rows, func(key, value []byte, endOffset int) {
		location := RowLocation{
			FileNumber: file.Number, offset: file.Size + int64(endOffset-len(value)), Size: len(value),
			checksum: xxh3.Hash(value),
		}
		batch.Set(append(prefix, key...), location.encode())
		if bytes.Compare(key, file.MaxKey) > 0 {
			file.MaxKey = append(file.MaxKey[:0], key...)
		}
	})
	file.Size += int64(len(rows))
	batch.Set(makeRowFileKey(file), codec.Encode(file))
	f.store.rowFileBytes.Add(int64(len(rows)))
	f.store.unmeasuredBytes.Add(int64(len(rows)))
	_, writeError := f.output.Write(rows)
	return errors.Join(err, writeError)
}

// syncOutput makes the appended rows durable, and closes a full file.
func (f *RowFiles) syncOutput() error {
	if f.output == nil {
		return nil
	}
	err := f.output.SyncData()
	if f.files[len(f.files)-1].Size < min(max(sumFileSizes(f.files)/rowFilesPerGroup, minRowFileSize), maxRowFileSize) {
		return err
	}
	return errors.Join(err, f.closeOutput())
}

func sumFileSizes(files []RowFile) (size int64) {
	for _, file := range files {
		size += file.Size
	}
	return size
}

// finishOutput makes the next row start a new file.
func (f *RowFiles) finishOutput() error { return errors.Join(f.syncOutput(), f.closeOutput()) }

func (f *RowFiles) closeOutput() (err error) {
	if f.output != nil {
		f.output, err = nil, f.output.Close()
	}
	return err
}

// DeleteRows deletes the rows below upper, which is unbounded if nil. It returns the files to remove once batch is
// durable.
func (f *RowFiles) DeleteRows(batch *Batch, upper []byte) (obsolete []RowFile) {
	if len(f.files) > 0 {
		batch.DeleteRange((&Reader{prefix: MakeGroupKey(RowKeyTag, f.group)}).getBounds(nil, upper))
	}
	return f.deleteFiles(batch, func(file RowFile) bool { return upper == nil || bytes.Compare(file.MaxKey, upper) < 0 })
}

// DeleteFile is DeleteRows for the file with number, whose rows batch has deleted.
func (f *RowFiles) DeleteFile(batch *Batch, number uint64) (obsolete []RowFile) {
	return f.deleteFiles(batch, func(file RowFile) bool { return file.Number == number })
}

// deleteFiles deletes the descriptions of the files that satisfy isObsolete, and returns them.
func (f *RowFiles) deleteFiles(batch *Batch, isObsolete func(RowFile) bool) (obsolete []RowFile) {
	f.files = slices.DeleteFunc(f.files, func(file RowFile) bool {
		if !isObsolete(file) {
			return false
		}
		batch.Delete(makeRowFileKey(&file))
		if file.Number == f.lastNumber {
			batch.recordError(f.closeOutput())
		}
		obsolete = append(obsolete, file)
		return true
	})
	return obsolete
}

// PinFiles keeps the files of the rows that exist now on the disk, until unpin is called.
func (f *RowFiles) PinFiles() (unpin func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.readers.Add(1)
	return f.readers.Done
}

// RemoveFiles removes a result of DeleteRows after the running reads. Its calls must not overlap.
func (f *RowFiles) RemoveFiles(obsolete []RowFile) {
	f.mutex.Lock()
	readers := f.readers
	f.readers = new(sync.WaitGroup)
	f.mutex.Unlock()
	readers.Wait()
	for _, file := range obsolete {
		if err := f.store.disk.Remove(f.getPath(file.Number)); !errors.Is(err, fs.ErrNotExist) {
			_ = f.store.RecordFailure(err)
		}
	}
	f.store.rowFileBytes.Add(-sumFileSizes(obsolete))
	f.store.measured.NotifyOne()
}

// RowReader reads values from the files of one group. It keeps the last file open until close.
type RowReader struct {
	files      *RowFiles
	file       vfs.File
	fileNumber uint64
	buffer     []byte
}

// NewRowReader returns a reader that the caller must close.
func (f *RowFiles) NewRowReader() *RowReader { return &RowReader{files: f} }

// ReadValue returns the verified value at an encoded RowLocation, which is valid until the next call. Every failure of
// the file is ErrRowUnreadable.
func (r *RowReader) ReadValue(encodedLocation []byte) ([]byte, error) {
	location, err := DecodeRowLocation(encodedLocation)
	if err != nil {
		return nil, err
	}
	if location.FileNumber != r.fileNumber {
		r.Close()
		if r.file, err = r.files.store.disk.Open(r.files.getPath(location.FileNumber)); err == nil {
			r.fileNumber = location.FileNumber
		}
	}
	r.buffer = bufferpool.Resize(r.buffer[:0], location.Size)
	if err == nil && location.Size > 0 {
		_, err = r.file.ReadAt(r.buffer, location.offset)
	}
	if err == nil && xxh3.Hash(r.buffer) != location.checksum {
		err = errors.New("checksum mismatch")
	}
	if err != nil {
		r.files.appendableNumber.CompareAndSwap(location.FileNumber, 0)
		err = fmt.Errorf("%w: %d bytes at offset %d of %s: %w",
			ErrRowUnreadable, location.Size, location.offset, r.files.getPath(location.FileNumber), err)
	}
	return r.buffer, err
}

// Close closes the last file and recycles the buffer.
func (r *RowReader) Close() {
	if r.fileNumber != 0 {
		_ = r.file.Close() // The file is read-only.
	}
	bufferpool.Put(r.buffer)
	*r = RowReader{files: r.files}
}
