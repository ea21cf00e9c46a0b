package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/host"
)

// Errors of reading an attached row. A RowRecovery returns the second.
var (
	ErrRowUnreadable = errors.New("a stored block is unreadable")
	ErrRowLost       = errors.New("no replica has an intact copy")
)

// RowDigest identifies the value of an attached row.
type RowDigest struct {
	Key      []byte
	Size     int
	Checksum uint64
}

// IsValue reports whether value has the size and the checksum of d.
func (d *RowDigest) IsValue(value []byte) bool {
	return len(value) == d.Size && xxh3.Hash(value) == d.Checksum
}

// NewRowDigest copies key.
func NewRowDigest(key, encodedLocation []byte) (RowDigest, error) {
	location, err := DecodeRowLocation(encodedLocation)
	return RowDigest{Key: slices.Clone(key), Size: location.Size, Checksum: location.checksum}, err
}

// AppendPlaceholder stores a row that reads as damaged, so that it is restored once a copy is reachable.
func (f *RowFiles) AppendPlaceholder(batch *Batch, digest RowDigest) {
	var rows AttachedRows
	rows.AddRow(digest.Key, nil)
	batch.recordError(f.appendRows(batch, rows.data))
	location := RowLocation{FileNumber: f.lastNumber, Size: digest.Size, checksum: digest.Checksum}
	batch.Set(append(MakeGroupKey(RowKeyTag, f.group), digest.Key...), location.encode())
}

// MoveRow appends row, which has only key, if key is still at location. Only the log writer calls it.
func (f *RowFiles) MoveRow(batch *Batch, key, location []byte, row AttachedRows) (isMoved bool) {
	current, err := NewReader(f.store.database, MakeGroupKey(RowKeyTag, f.group), nil).Get(key)
	// Without files, an earlier write of this batch has deleted every row.
	batch.recordError(err)
	if !bytes.Equal(current, location) || len(f.files) == 0 {
		return false
	}
	batch.recordError(f.appendRows(batch, row.data))
	return true
}

// DetectShortFile reports, once for each file, that the file of an encoded RowLocation is missing or ends before it.
func (f *RowFiles) DetectShortFile(encodedLocation []byte) bool {
	location, err := DecodeRowLocation(encodedLocation)
	if err != nil || slices.Contains(f.shortNumbers, location.FileNumber) {
		return false
	}
	info, err := f.store.disk.Stat(f.getPath(location.FileNumber))
	if err == nil && info.Size() >= location.offset+int64(location.Size) {
		return false
	}
	f.shortNumbers = append(f.shortNumbers, location.FileNumber)
	return true
}

// WasTruncated reports whether a file was missing or truncated at the start.
func (f *RowFiles) WasTruncated() bool { return f.hasShortFile }

// DropCachedPages makes the next reads of the file with number reach the disk.
func (f *RowFiles) DropCachedPages(number uint64) {
	host.DropCachedPages(f.store.disk, f.getPath(number))
}

// FinishFiles adds no further row to the existing files, and returns their sizes by number. Only the log writer calls
// it.
func (f *RowFiles) FinishFiles(batch *Batch) map[uint64]int64 {
	batch.recordError(f.finishOutput())
	sizes := map[uint64]int64{}
	for _, file := range f.files {
		sizes[file.Number] = file.Size
	}
	return sizes
}

// MeasureFile returns the size that the file with number has on the disk.
func (f *RowFiles) MeasureFile(number uint64) (int64, error) {
	info, err := f.store.disk.Stat(f.getPath(number))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// ListFileNumbers returns the files of the group that are on the disk, also those that wait for their removal.
func (f *RowFiles) ListFileNumbers() (numbers []uint64, _ error) {
	names, err := f.store.disk.List(f.store.getPath(databaseName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		file := RowFile{Group: f.group}
		if _, err := fmt.Sscanf(name, "%d-%d", new(GroupID), &file.Number); err == nil && name == file.getName() {
			numbers = append(numbers, file.Number)
		}
	}
	return numbers, err
}

// SyncRemovals makes the removal of files durable.
func (f *RowFiles) SyncRemovals() error {
	return host.SyncDirectory(f.store.disk, f.store.getPath(databaseName))
}
