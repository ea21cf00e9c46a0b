package subset

import (
	"slices"
	"unsafe"
)

// Extent is where a Store has put some parts.
type Extent struct {
	Offset   int64
	Checksum uint64
}

// Store keeps the chunks that exceed the memory of an Index. They are valid only in the process that wrote them.
type Store interface {
	WriteParts(parts [][]byte) (Extent, error)
	// ReadParts fills parts, which have the sizes of those that were written.
	ReadParts(extent Extent, parts [][]byte) error
}

// spilledArrays is where the arrays of a chunk are, other than its lifetimes.
type spilledArrays struct {
	store  Store
	extent Extent
	// sizes has the bytes of each result of listParts.
	sizes []int
}

// resizeArray gives array size bytes unless that is negative, and returns its memory.
func resizeArray[Element any](array *[]Element, size int) []byte {
	elementSize := int(unsafe.Sizeof(*new(Element)))
	if size >= 0 {
		*array = slices.Grow((*array)[:0], size/elementSize)[:size/elementSize]
	}
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*array))), len(*array)*elementSize)
}

// listParts returns the memory of the arrays that can be spilled. It first resizes them, unless sizes is nil.
func (c *chunk) listParts(sizes []int) [][]byte {
	if sizes == nil {
		sizes = []int{-1, -1, -1, -1, -1, -1, -1}
	}
	return [][]byte{
		resizeArray(&c.headers, sizes[0]), resizeArray(&c.signatures, sizes[1]), resizeArray(&c.tokens, sizes[2]),
		resizeArray(&c.offsets, sizes[3]), resizeArray(&c.postings, sizes[4]), resizeArray(&c.directory, sizes[5]),
		resizeArray(&c.bitmaps, sizes[6]),
	}
}

// spillArrays returns a chunk that has only the lifetimes of c in memory.
func (c *chunk) spillArrays(store Store) (_ *chunk, err error) {
	spilled, parts := &spilledArrays{store: store}, c.listParts(nil)
	for _, part := range parts {
		spilled.sizes = append(spilled.sizes, len(part))
	}
	spilled.extent, err = store.WriteParts(parts)
	return &chunk{lifetimes: c.lifetimes, expiredCount: c.expiredCount, shift: c.shift, spilled: spilled}, err
}

// loadArrays returns c if it is not spilled, and otherwise buffer with the content of c.
func (c *chunk) loadArrays(buffer *chunk) (*chunk, error) {
	if c.spilled == nil {
		return c, nil
	}
	buffer.lifetimes, buffer.shift = c.lifetimes, c.shift
	return buffer, c.spilled.store.ReadParts(c.spilled.extent, buffer.listParts(c.spilled.sizes))
}

// SpillChunks returns an index whose oldest chunks are in store, so that it has at most maxSize bytes in memory. The
// lifetimes always stay, and so do the newest chunks, which AddContainers can still merge within maxChunkSize bytes.
func (x Index) SpillChunks(store Store, maxSize, maxChunkSize int) (Index, error) {
	chunks, size, unspilledSize := slices.Clone(x.chunks), x.GetMemorySize(), 0
	for _, c := range chunks {
		if c.spilled == nil {
			unspilledSize += c.getMemorySize()
		}
	}
	for index, c := range x.chunks {
		if c.spilled != nil || size <= maxSize || unspilledSize <= maxChunkSize {
			continue
		}
		spilled, err := c.spillArrays(store)
		if err != nil {
			return x, err
		}
		chunks[index], unspilledSize = spilled, unspilledSize-c.getMemorySize()
		size -= c.getMemorySize() - spilled.getMemorySize()
	}
	return Index{chunks: chunks}, nil
}
