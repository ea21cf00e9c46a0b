package segment

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/platform/bloom"
	"flowdedup/internal/platform/bufferpool"
)

const (
	// pageSize is the size in bytes at which a page takes no further prefix. A lookup decompresses and walks one page.
	pageSize = 8 << 10
	// maxFilterKeys is the number of prefixes in each filter but the last.
	maxFilterKeys = 8 << 10
	hashSize      = 8
)

// Builder encodes one segment. Its memory does not depend on the size of the segment.
type Builder struct {
	segment    Segment
	prefixSize int
	emitRow    func(key, value []byte)
	// lastPrefix is empty before the first entry.
	lastPrefix []byte
	// page and the prefixes' hashes for the next filter are in pooled buffers.
	page, hashes []byte
}

// NewBuilder returns a Builder that passes its rows to emitRow, which must copy them.
func NewBuilder(id []byte, prefixSize int, emitRow func(key, value []byte)) *Builder {
	page := bufferpool.Get(2 * pageSize)[:0]
	return &Builder{segment: Segment{ID: id}, prefixSize: prefixSize, emitRow: emitRow, page: page}
}

// GetID returns the ID of the segment.
func (b *Builder) GetID() []byte { return b.segment.ID }

// AddEntry copies an entry, whose key must be greater than that of the previous one.
func (b *Builder) AddEntry(key, value []byte) {
	if prefix := key[:b.prefixSize]; !bytes.Equal(prefix, b.lastPrefix) {
		if len(b.page) >= pageSize {
			b.segment.HasFilter = true
			b.emitPage()
		}
		if len(b.hashes) >= maxFilterKeys*hashSize {
			b.segment.HasFilter = true
			b.emitFilter()
		}
		b.lastPrefix, b.hashes = append(b.lastPrefix[:0], prefix...), bufferpool.Resize(b.hashes, len(b.hashes)+hashSize)
		binary.LittleEndian.PutUint64(b.hashes[len(b.hashes)-hashSize:], xxh3.Hash(prefix))
	}
	b.page = protowire.AppendBytes(protowire.AppendBytes(b.page, key), value)
	b.segment.EntryCount++
}

// Finish emits the remaining rows. A segment without entries has none, and must not be added to a table.
func (b *Builder) Finish() Segment {
	if b.segment.EntryCount > 0 {
		b.lastPrefix = getMaxPrefix(b.prefixSize)
		if b.emitPage(); b.segment.HasFilter {
			b.emitFilter()
		}
	}
	bufferpool.Put(b.page)
	bufferpool.Put(b.hashes)
	b.page, b.hashes = nil, nil
	return b.segment
}

func (b *Builder) getRowKey(kind rowKind) []byte {
	return slices.Concat(b.segment.ID, []byte{byte(kind)}, b.lastPrefix)
}

func (b *Builder) emitPage() {
	compressed := s2.Encode(bufferpool.Get(s2.MaxEncodedLen(len(b.page))), b.page)
	b.emitRow(b.getRowKey(pageRow), compressed)
	bufferpool.Put(compressed)
	b.segment.Size, b.page = b.segment.Size+len(b.page), b.page[:0]
}

func (b *Builder) emitFilter() {
	filter := bloom.NewFilter(len(b.hashes) / hashSize)
	for hash := range slices.Chunk(b.hashes, hashSize) {
		filter.AddHash(binary.LittleEndian.Uint64(hash))
	}
	b.emitRow(b.getRowKey(filterRow), filter)
	b.hashes = b.hashes[:0]
}
