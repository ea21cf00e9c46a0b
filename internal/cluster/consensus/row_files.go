package consensus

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

// rowFile describes an append-only file of attached rows.
type rowFile struct {
	_      struct{} `cbor:",toarray"`
	Group  GroupID
	Number uint64
	// Size is the synced size, to which a crash may have added bytes.
	Size   int64
	MaxKey []byte
}

func (f *rowFile) getName() string {
	return fmt.Sprintf("%d-%d%s", f.Group, f.Number, rowFileExtension)
}

// rowFiles holds the values of one group's attached rows outside Pebble, which has a rowLocation for each. A key has
// only one value, so they belong to no generation: a replica keeps them when it is replaced or installs a snapshot.
type rowFiles struct {
	store *store
	group GroupID
	// hasShortFile is true if a file was missing or truncated at the start.
	hasShortFile bool

	// The log writer owns these fields. output is nil, or the last of files.
	files      []rowFile
	output     vfs.File
	lastNumber uint64
	// shortNumbers lists the files that detectShortFile has reported.
	shortNumbers []uint64
	// appendableNumber is the number of output, or zero once a read of that file has failed.
	appendableNumber atomic.Uint64

	mutex sync.Mutex
	// readers counts the running reads that have started since the last call of removeFiles.
	readers *sync.WaitGroup
}

func (s *store) getRowFiles(group GroupID) *rowFiles {
	files, _ := s.rowFiles.LoadOrStore(group, &rowFiles{store: s, group: group, readers: new(sync.WaitGroup)})
	return files.(*rowFiles)
}

func (f *rowFiles) getPath(number uint64) string {
	return f.store.disk.PathJoin(f.store.directory, databaseName, (&rowFile{Group: f.group, Number: number}).getName())
}

// appendRows writes the encoded rows to a file, and their locations to batch, which syncs the file before it commits.
func (f *rowFiles) appendRows(batch *Batch, rows []byte) error {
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
		f.files = append(f.files, rowFile{Group: f.group, Number: f.lastNumber})
		f.appendableNumber.Store(f.lastNumber)
	}
	if !slices.Contains(batch.unsyncedFiles, f) {
		batch.unsyncedFiles = append(batch.unsyncedFiles, f)
	}
	file, prefix := &f.files[len(f.files)-1], makeGroupKey(rowKeyTag, f.group)
	_, err := visitRows(rows, func(key, value []byte, endOffset int) {
		location := rowLocation{
			fileNumber: file.Number, offset: file.Size + int64(endOffset-len(value)), size: len(value),
			checksum: xxh3.Hash(value),
		}
		if batch.Set(append(prefix, key...), location.encode()); bytes.Compare(key, file.MaxKey) > 0 {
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
func (f *rowFiles) syncOutput() error {
	if f.output == nil {
		return nil
	}
	err := f.output.SyncData()
	if f.files[len(f.files)-1].Size < min(max(sumFileSizes(f.files)/rowFilesPerGroup, minRowFileSize), maxRowFileSize) {
		return err
	}
	return errors.Join(err, f.closeOutput())
}

// detectShortFile reports, once for each file, that the file of an encoded rowLocation is missing or ends before it.
func (f *rowFiles) detectShortFile(encodedLocation []byte) bool {
	location, err := decodeRowLocation(encodedLocation)
	if err != nil || slices.Contains(f.shortNumbers, location.fileNumber) {
		return false
	}
	info, err := f.store.disk.Stat(f.getPath(location.fileNumber))
	if err == nil && info.Size() >= location.offset+int64(location.size) {
		return false
	}
	f.shortNumbers = append(f.shortNumbers, location.fileNumber)
	return true
}

func sumFileSizes(files []rowFile) (size int64) {
	for _, file := range files {
		size += file.Size
	}
	return size
}

// finishOutput makes the next row start a new file.
func (f *rowFiles) finishOutput() error { return errors.Join(f.syncOutput(), f.closeOutput()) }

func (f *rowFiles) closeOutput() (err error) {
	if f.output != nil {
		f.output, err = nil, f.output.Close()
	}
	return err
}

// deleteRows deletes the rows below upper, which is unbounded if nil. It returns the files to remove once batch is
// durable.
func (f *rowFiles) deleteRows(batch *Batch, upper []byte) (obsolete []rowFile) {
	if len(f.files) > 0 {
		batch.DeleteRange((&Reader{prefix: makeGroupKey(rowKeyTag, f.group)}).getBounds(nil, upper))
	}
	return f.deleteFiles(batch, func(file rowFile) bool { return upper == nil || bytes.Compare(file.MaxKey, upper) < 0 })
}

// deleteFiles deletes the descriptions of the files that satisfy isObsolete, and returns them.
func (f *rowFiles) deleteFiles(batch *Batch, isObsolete func(rowFile) bool) (obsolete []rowFile) {
	f.files = slices.DeleteFunc(f.files, func(file rowFile) bool {
		if !isObsolete(file) {
			return false
		}
		if batch.Delete(makeRowFileKey(&file)); file.Number == f.lastNumber {
			batch.recordError(f.closeOutput())
		}
		obsolete = append(obsolete, file)
		return true
	})
	return obsolete
}

// pinFiles keeps the files of the rows that exist now on the disk, until unpin is called.
func (f *rowFiles) pinFiles() (unpin func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.readers.Add(1)
	return f.readers.Done
}

// removeFiles removes a result of deleteRows after the running reads. Its calls must not overlap.
func (f *rowFiles) removeFiles(obsolete []rowFile) {
	f.mutex.Lock()
	readers := f.readers
	f.readers = new(sync.WaitGroup)
	f.mutex.Unlock()
	readers.Wait()
	for _, file := range obsolete {
		if err := f.store.disk.Remove(f.getPath(file.Number)); !errors.Is(err, fs.ErrNotExist) {
			_ = f.store.recordFailure(err)
		}
	}
	f.store.rowFileBytes.Add(-sumFileSizes(obsolete))
	f.store.space.measured.NotifyOne()
}

// rowReader reads values from the files of one group. It keeps the last file open until close.
type rowReader struct {
	files      *rowFiles
	file       vfs.File
	fileNumber uint64
	buffer     []byte
}

// readValue returns the verified value at an encoded rowLocation, which is valid until the next call. Every failure of
// the file is errRowUnreadable.
func (r *rowReader) readValue(encodedLocation []byte) ([]byte, error) {
	location, err := decodeRowLocation(encodedLocation)
	if err != nil {
		return nil, err
	}
	if location.fileNumber != r.fileNumber {
		r.close()
		if r.file, err = r.files.store.disk.Open(r.files.getPath(location.fileNumber)); err == nil {
			r.fileNumber = location.fileNumber
		}
	}
	if r.buffer = bufferpool.Resize(r.buffer[:0], location.size); err == nil && location.size > 0 {
		_, err = r.file.ReadAt(r.buffer, location.offset)
	}
	if err == nil && xxh3.Hash(r.buffer) != location.checksum {
		err = errors.New("checksum mismatch")
	}
	if err != nil {
		r.files.appendableNumber.CompareAndSwap(location.fileNumber, 0)
		err = fmt.Errorf("%w: %d bytes at offset %d of %s: %w",
			errRowUnreadable, location.size, location.offset, r.files.getPath(location.fileNumber), err)
	}
	return r.buffer, err
}

func (r *rowReader) close() {
	if r.fileNumber != 0 {
		_ = r.file.Close() // The file is read-only.
	}
	bufferpool.Put(r.buffer)
	*r = rowReader{files: r.files}
}
