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
}

// segment is a file that holds the bytes [start, end) of a segmentedFile.
type segment struct {
	file       vfs.File
	path       string
	start, end int64
	writeCount int
}

// segmentedFile is an append-only sequence of bytes whose beginning can be deleted. It is never
// synced, and only the process that wrote it reads it.
type segmentedFile struct {
	config   scratchConfig
	segments []segment
	end      int64
}

// write appends data to one segment.
func (f *segmentedFile) write(data []byte) error {
	if f.needsSegment() {
		path := fmt.Sprintf("%s-%d.v1", f.config.prefix, f.end)
		file, err := f.config.disk.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.segments = append(f.segments, segment{file: file, path: path, start: f.end})
	}
	last := &f.segments[len(f.segments)-1]
	f.end += int64(len(data))
	last.end = f.end
	last.writeCount++
	_, err := last.file.Write(data)
	return err
}

// needsSegment limits a segment to a third of the total size, so that the number of open files grows
// only with the logarithm of that size.
func (f *segmentedFile) needsSegment() bool {
	if len(f.segments) == 0 {
		return true
	}
	last := f.segments[len(f.segments)-1]
	return last.writeCount >= minSegmentWrites && 3*(last.end-last.start) >= f.getSize()
}

// read fills data from offset. The range is within one earlier write and has not been deleted.
func (f *segmentedFile) read(data []byte, offset int64) error {
	source := f.segments[slices.IndexFunc(f.segments, func(s segment) bool { return offset < s.end })]
	if count, err := source.file.ReadAt(data, offset-source.start); count < len(data) {
		return fmt.Errorf("read %s: %w", source.path, err)
	}
	return nil
}

// deleteBefore deletes the segments that end at or before offset.
func (f *segmentedFile) deleteBefore(offset int64) error {
	var err error
	for len(f.segments) > 0 && f.segments[0].end <= offset {
		err = errors.Join(err, f.segments[0].file.Close(), f.config.disk.Remove(f.segments[0].path))
		f.segments = slices.Delete(f.segments, 0, 1)
	}
	return err
}

func (f *segmentedFile) getSize() int64 {
	if len(f.segments) == 0 {
		return 0
	}
	return f.end - f.segments[0].start
}
