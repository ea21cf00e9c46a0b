package assembly

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minSegmentWrites is the number of writes after which a new segment may start.
const minSegmentWrites = 32

// scratchConfig says where and when an engine writes its scratch files.
type scratchConfig struct {
	disk vfs.FS
	// prefix is the start of each file's path.
	prefix string
	// A block ends once it has blockSize bytes.
	blockSize int
	// reportError receives the errors of writes and deletions, which lose no data.
	reportError func(error)
}

// segment is a file that holds the bytes [start, end) of a segmentedFile.
type segment struct {
	file       vfs.File
	path       string
	start, end int64
	writeCount int
	// hasFailed is true if the file may have the bytes of a failed write after end.
	hasFailed bool
}

// segmentedFile is an append-only sequence of bytes whose beginning can be deleted. It is never
// synced, and only the process that wrote it reads it.
type segmentedFile struct {
	config   scratchConfig
	segments []segment
	end      int64
}

// appendBytes appends data to one segment. After an error, the content is unchanged.
func (f *segmentedFile) appendBytes(data []byte) error {
	if f.needsSegment() {
		path := fmt.Sprintf("%s-%d.v2", f.config.prefix, f.end)
		file, err := f.config.disk.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.segments = append(f.segments, segment{file: file, path: path, start: f.end, end: f.end})
	}
	last := &f.segments[len(f.segments)-1]
	if _, err := last.file.Write(data); err != nil {
		if last.hasFailed = true; last.writeCount == 0 {
			f.deleteSegment(len(f.segments) - 1)
		}
		return err
	}
	f.end += int64(len(data))
	last.end = f.end
	last.writeCount++
	return nil
}

// needsSegment limits a segment to a third of the total size, so that the number of open files grows
// only with the logarithm of that size.
func (f *segmentedFile) needsSegment() bool {
	if len(f.segments) == 0 {
		return true
	}
	last := f.segments[len(f.segments)-1]
	return last.hasFailed || last.writeCount >= minSegmentWrites && 3*(last.end-last.start) >= f.getSize()
}

// readAt fills data from offset. The range is within one earlier write and has not been deleted.
func (f *segmentedFile) readAt(data []byte, offset int64) error {
	source := f.segments[slices.IndexFunc(f.segments, func(s segment) bool { return offset < s.end })]
	if count, err := source.file.ReadAt(data, offset-source.start); count < len(data) {
		return fmt.Errorf("read %s: %w", source.path, err)
	}
	return nil
}

// deleteBefore deletes the segments that end at or before offset.
func (f *segmentedFile) deleteBefore(offset int64) {
	for len(f.segments) > 0 && f.segments[0].end <= offset {
		f.deleteSegment(0)
	}
}

func (f *segmentedFile) deleteSegment(index int) {
	if err := errors.Join(f.segments[index].file.Close(), f.config.disk.Remove(f.segments[index].path)); err != nil {
		f.config.reportError(err)
	}
	f.segments = slices.Delete(f.segments, index, index+1)
}

func (f *segmentedFile) getSize() int64 {
	if len(f.segments) == 0 {
		return 0
	}
	return f.end - f.segments[0].start
}
