package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// A pack is a prefix, a CBOR array of segments and then their bytes. Integers are little-endian.
//
//	prefix: checksum of the rest of the prefix and of the array (8) | version (1) | size of the array (4)
const (
	packVersion   = 1
	versionOffset = 8
	prefixSize    = 13
	packPattern   = "%d.pack"
)

// pack is an immutable file with segments of any partitions, so that one sync covers all of them.
type pack struct {
	disk vfs.FS
	path string
	size int64
	// end is the latest end of a segment's range.
	end model.Time
	// intactVersion is the cached content in which the last scrub has found no damage, or zero. The scrub owns it.
	intactVersion host.FileVersion

	// mutex guards file, which the first read opens. Reads hold it shared.
	mutex sync.RWMutex
	file  vfs.File
}

// encodePack returns a pack, in memory from bufferpool, of segments whose bytes are in memory.
func encodePack(segments []*Segment) []byte {
	array := codec.Encode(segments)
	size := prefixSize + len(array)
	for _, segment := range segments {
		size += segment.Size
	}
	data := bufferpool.Get(size)[:versionOffset+1]
	data[versionOffset] = packVersion
	data = append(binary.LittleEndian.AppendUint32(data, uint32(len(array))), array...)
	binary.LittleEndian.PutUint64(data, xxh3.Hash(data[versionOffset:]))
	for _, segment := range segments {
		data = append(data, segment.location.Load().data...)
	}
	return data
}

// readSegments returns the segments of the file, and sets p.size and p.end.
func (p *pack) readSegments() (segments []*Segment, err error) {
	defer p.closeFile()
	info, err := p.disk.Stat(p.path)
	if err != nil {
		return nil, err
	}
	p.size = info.Size()
	header := make([]byte, prefixSize)
	if err := p.readAt(header, 0); err != nil {
		return nil, err
	}
	header = make([]byte, min(prefixSize+int64(binary.LittleEndian.Uint32(header[versionOffset+1:])), p.size))
	if err := p.readAt(header, 0); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint64(header) != xxh3.Hash(header[versionOffset:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in the header of %s", errDamaged, p.path)
	}
	if version := header[versionOffset]; version != packVersion {
		return nil, fmt.Errorf("%s has format version %d, but this build supports version %d", p.path, version, packVersion)
	}
	if err := codec.Decode(header[prefixSize:], &segments); err != nil {
		return nil, fmt.Errorf("%s: %w", p.path, err)
	}
	p.locateSegments(segments, int64(len(header)))
	return segments, nil
}

// locateSegments points segments, whose bytes start at offset, to p, and sets p.end.
func (p *pack) locateSegments(segments []*Segment, offset int64) {
	for _, segment := range segments {
		segment.location.Store(&location{pack: p, offset: offset})
		offset, p.end = offset+int64(segment.Size), max(p.end, segment.Range.To)
	}
}

func (p *pack) readAt(data []byte, offset int64) (err error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for p.file == nil && err == nil {
		p.mutex.RUnlock()
		err = p.openFile()
		p.mutex.RLock()
	}
	if err == nil {
		var count int
		if count, err = p.file.ReadAt(data, offset); count == len(data) {
			return nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	return fmt.Errorf("read %s: %w", p.path, err)
}

func (p *pack) openFile() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file != nil {
		return nil
	}
	file, err := p.disk.Open(p.path)
	if err == nil {
		p.file = file
	}
	return err
}

func (p *pack) closeFile() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file != nil {
		_ = p.file.Close() // The file was only read.
		p.file = nil
	}
}

func (p *pack) deleteFile() error {
	defer p.closeFile()
	if err := p.disk.Remove(p.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
