package registry

import (
	"math/rand/v2"
	"slices"

	"github.com/klauspost/compress/s2"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const (
	// blockSize is the uncompressed size of every block of a pack but the last.
	blockSize = 32 << 10
	// maxCachedBlockBytes limits the decompressed blocks that one Snapshot keeps.
	maxCachedBlockBytes = 4 << 20
)

// packID identifies a pack: an immutable byte sequence that one Writer stores in compressed blocks.
type packID struct {
	// time is at or after the start of every trace in the pack. Retention deletes packs by it.
	time model.Time
	// number is random, so writers that race never write the same row.
	number uint64
}

type blockID struct {
	pack  packID
	index int
}

func (id blockID) getKey() key {
	return newKey(blockTable).addTime(id.pack.time).addInteger(id.pack.number).addInteger(uint64(id.index))
}

// Location is the part of a pack that holds linkCount link targets followed by size bytes of data.
type Location struct {
	pack                    packID
	offset, linkCount, size int
}

func (l Location) getDataOffset() int { return l.offset + l.linkCount*idSize }

func appendLocation(data key, location Location) key {
	data = data.addTime(location.pack.time).addInteger(location.pack.number)
	return appendVarints(data, uint64(location.offset), uint64(location.linkCount), uint64(location.size))
}

func (d *decoder) readLocation() Location {
	return Location{
		pack:   packID{time: d.readTime(), number: d.readInteger()},
		offset: int(d.readVarint()), linkCount: int(d.readVarint()), size: int(d.readVarint()),
	}
}

// StoredTrace is a trace with the location of its link targets and its TracesData.
type StoredTrace struct {
	model.TraceKey
	Location Location
}

// The encoded sizes of a StoredTrace.
const (
	minStoredTraceSize     = traceKeySize + 2*integerSize + 3
	typicalStoredTraceSize = minStoredTraceSize + 5
)

// StoredTraces is a list with a packed encoding.
type StoredTraces []StoredTrace

// MarshalBinary encodes the key and the location of each trace.
func (t StoredTraces) MarshalBinary() (data []byte, err error) {
	data = make([]byte, 0, typicalStoredTraceSize*len(t))
	for _, trace := range t {
		data = appendLocation(key(data).addTrace(trace.TraceKey), trace.Location)
	}
	return data, nil
}

// UnmarshalBinary appends the traces that MarshalBinary encoded.
func (t *StoredTraces) UnmarshalBinary(data []byte) error {
	packed := decoder{data: data}
	for *t = slices.Grow(*t, len(data)/minStoredTraceSize); packed.hasMore(); {
		*t = append(*t, packed.readStoredTrace())
	}
	return packed.err
}

func (d *decoder) readStoredTrace() StoredTrace {
	return StoredTrace{TraceKey: d.readTrace(), Location: d.readLocation()}
}

func (t StoredTraces) listKeys() []model.TraceKey {
	keys := make([]model.TraceKey, len(t))
	for index, trace := range t {
		keys[index] = trace.TraceKey
	}
	return keys
}

// blockBuffer collects the blocks of a Writer's packs. Their keys are unique, and nothing refers to them before the
// Writer's last command, so they are attached rows.
type blockBuffer struct {
	full    []consensus.AttachedRows
	current consensus.AttachedRows
}

func (b *blockBuffer) addBlock(id blockID, compressed []byte) {
	// The margin for the key and the sizes keeps the rows within a pooled buffer of maxRowsSize.
	const margin = 64
	if b.current.GetSize()+len(compressed)+margin > maxRowsSize {
		b.full, b.current = append(b.full, b.current), consensus.AttachedRows{}
	}
	b.current.AddRow(id.getKey(), compressed)
}

// packWriter cuts a pack into blocks.
type packWriter struct {
	blocks *blockBuffer
	// block identifies pending.
	block   blockID
	pending []byte
}

func newPackWriter(blocks *blockBuffer, time model.Time) packWriter {
	return packWriter{blocks: blocks, block: blockID{pack: packID{time: time, number: rand.Uint64()}}}
}

func (p *packWriter) writeContent(linkTargets []model.TraceID, data []byte) Location {
	offset := p.block.index*blockSize + len(p.pending)
	for index := range linkTargets {
		p.writeBytes(linkTargets[index][:])
	}
	p.writeBytes(data)
	return Location{pack: p.block.pack, offset: offset, linkCount: len(linkTargets), size: len(data)}
}

func (p *packWriter) writeBytes(data []byte) {
	for len(data) > 0 {
		size := min(len(data), blockSize-len(p.pending))
		if p.pending, data = bufferpool.Append(p.pending, data[:size]), data[size:]; len(p.pending) == blockSize {
			p.finishBlock()
		}
	}
}

func (p *packWriter) finishBlock() {
	if len(p.pending) > 0 {
		compressed := s2.Encode(bufferpool.Get(s2.MaxEncodedLen(len(p.pending))), p.pending)
		p.blocks.addBlock(p.block, compressed)
		bufferpool.Put(compressed)
		bufferpool.Put(p.pending)
		p.pending = nil
		p.block.index++
	}
}

// readBlock returns a decompressed block, or nil if it does not exist.
func (s *Snapshot) readBlock(id blockID) []byte {
	if block := s.cache.blocks[id]; block != nil {
		return block
	}
	compressed := s.getRow(id.getKey())
	if compressed == nil {
		return nil
	}
	block, err := s2.Decode(nil, compressed)
	s.recordError(err)
	if s.cache.blocks == nil || s.cache.blockBytes >= maxCachedBlockBytes {
		s.cache.blocks, s.cache.blockBytes = map[blockID][]byte{}, 0
	}
	s.cache.blocks[id] = block
	s.cache.blockBytes += len(block)
	return block
}

// readPack returns size bytes of pack, starting at offset.
func (s *Snapshot) readPack(pack packID, offset, size int) []byte {
	data := make([]byte, size)
	for unread := data; len(unread) > 0; {
		block := s.readBlock(blockID{pack: pack, index: offset / blockSize})
		if len(block) <= offset%blockSize {
			s.recordError(errMalformed)
			return nil
		}
		copiedSize := copy(unread, block[offset%blockSize:])
		unread, offset = unread[copiedSize:], offset+copiedSize
	}
	return data
}

// blockPart is the part of a location's data that starts at offset in a block.
type blockPart struct {
	offset      int
	destination []byte
}

// readDataList returns the data of locations. It reads each block once, through one iterator and into
// one buffer, because scattered locations need a block of their own for a few hundred bytes each.
func (s *Snapshot) readDataList(locations []Location) [][]byte {
	results, parts := make([][]byte, len(locations)), map[blockID][]blockPart{}
	var ids []blockID
	for index, location := range locations {
		results[index] = make([]byte, location.size)
		for unread, offset := results[index], location.getDataOffset(); len(unread) > 0; {
			id, size := blockID{pack: location.pack, index: offset / blockSize}, min(len(unread), blockSize-offset%blockSize)
			if parts[id] == nil {
				ids = append(ids, id)
			}
			parts[id] = append(parts[id], blockPart{offset: offset % blockSize, destination: unread[:size]})
			unread, offset = unread[size:], offset+size
		}
	}
	buffer, foundCount := make([]byte, blockSize), 0
	s.visitRows(len(ids), func(index int) key { return ids[index].getKey() }, func(index int, compressed []byte) {
		block, err := s2.Decode(buffer, compressed)
		s.recordError(err)
		for _, part := range parts[ids[index]] {
			if copy(part.destination, block[min(part.offset, len(block)):]) < len(part.destination) {
				s.recordError(errMalformed)
			}
		}
		foundCount++
	})
	if foundCount < len(ids) {
		s.recordError(errMalformed)
	}
	return results
}

// ListLinkTargets returns the targets of the links of the trace at location.
func (s *Snapshot) ListLinkTargets(location Location) (targets []model.TraceID) {
	for target := range slices.Chunk(s.readPack(location.pack, location.offset, location.linkCount*idSize), idSize) {
		targets = append(targets, model.TraceID(target))
	}
	return targets
}

// listInlineParts returns getInlinePart for a prefix of t, and their total size. It stops once the size of the
// whole traces reaches maxPageSize.
func (t StoredTraces) listInlineParts() (parts []Location, inlineSize int) {
	for index, size := 0, 0; index < len(t) && size < maxPageSize; index++ {
		part := t[index].Location.getInlinePart()
		parts, size, inlineSize = append(parts, part), size+t[index].Location.size, inlineSize+part.size
	}
	return parts, inlineSize
}
