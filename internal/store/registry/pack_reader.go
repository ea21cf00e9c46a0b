package registry

import (
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/compact"
	"flowdedup/internal/platform/model"
)

// visitBlocks calls visit with each block of ids, decompressed into buffer if that is large enough.
func (s *packSnapshot) visitBlocks(ids []blockID, buffer []byte, visit func(index int, block []byte)) {
	if s.countRows(len(ids)); s.err != nil {
		return
	}
	keys, foundCount := make([][]byte, len(ids)), 0
	for index, id := range ids {
		keys[index] = id.getKey()
	}
	s.recordError(s.reader.VisitAttachedRows(keys, func(index int, compressed []byte) {
		block, err := s2.Decode(buffer, compressed)
		s.recordError(err)
		visit(index, block)
		foundCount++
	}))
	if foundCount < len(ids) {
		s.recordError(errMalformed)
	}
}

// blockPart is a part of a result, and starts at offset in a block.
type blockPart struct {
	offset      int
	destination []byte
}

// packRead is a set of ranges to copy out of packs.
type packRead struct {
	ids   []blockID
	parts map[blockID][]blockPart
	// entries has the destination of each entry of a compact trace.
	entries map[entryLocation][]byte
}

func (r *packRead) addRange(pack packID, offset int, destination []byte) {
	for len(destination) > 0 {
		id, size := blockID{pack: pack, index: offset / blockSize}, min(len(destination), blockSize-offset%blockSize)
		if r.parts == nil {
			r.parts = map[blockID][]blockPart{}
		}
		if r.parts[id] == nil {
			r.ids = append(r.ids, id)
		}
		r.parts[id] = append(r.parts[id], blockPart{offset: offset % blockSize, destination: destination[:size]})
		destination, offset = destination[size:], offset+size
	}
}

// addData adds the ranges that fill destination with the data of location from start on.
func (r *packRead) addData(location Location, references *decoder, start int, destination []byte) {
	addPiece := func(offset, size int) {
		skippedSize := min(start, size)
		size = min(size-skippedSize, len(destination))
		r.addRange(location.pack, offset+skippedSize, destination[:size])
		start, destination = start-skippedSize, destination[size:]
	}
	storedOffset := location.getReferencesOffset() + location.referencesSize
	for references.hasMore() {
		next := references.readReference()
		addPiece(storedOffset, next.gap)
		addPiece(next.offset, next.size)
		storedOffset += next.gap
	}
	addPiece(storedOffset, start+len(destination))
}

// readDataList returns the data of locations.
func (s *packSnapshot) readDataList(locations []Location) [][]byte {
	return s.readData(locations, 0, math.MaxInt)
}

// readPart returns up to maxInlineTraceSize bytes of the data of location from start on, and the size of all data.
// It applies no erasure, which the stored.Trace that reads the parts must do.
func (s *packSnapshot) readPart(location Location, start int) (part []byte, totalSize int) {
	location = s.resolveLocations([]Location{location})[0]
	part = s.readData([]Location{location}, start, maxInlineTraceSize)[0]
	if !location.isCompact {
		return part, location.size
	}
	return part[min(start, len(part)):min(start+maxInlineTraceSize, len(part))], len(part)
}

// readData returns up to maxSize bytes of the data of each of locations, from start on. A compact trace is whole.
// With a maxSize of math.MaxInt, a trace lacks what the erasures have yet to remove from the shard.
func (s *packSnapshot) readData(locations []Location, start, maxSize int) [][]byte {
	var expander otlp.Expander
	results := make([][]byte, len(locations))
	for index, stored := range s.readStoredData(locations, start, maxSize) {
		results[index] = stored.data
		if stored.fragments != nil {
			results[index] = s.expandTrace(&expander, nil, &stored)
		}
	}
	return results
}

// storedData is the content of a Location: data, or the ID and the fragments of a compact trace.
type storedData struct {
	data      []byte
	id        model.TraceID
	fragments []compact.Fragment
}

// readStoredData is readData without expanding compact traces.
func (s *packSnapshot) readStoredData(locations []Location, start, maxSize int) []storedData {
	var referenceRead, dataRead packRead
	locations = s.resolveLocations(locations)
	references, results := make([]decoder, len(locations)), make([]storedData, len(locations))
	for index, location := range locations {
		references[index].data = make([]byte, location.referencesSize)
		referenceRead.addRange(location.pack, location.getReferencesOffset(), references[index].data)
	}
	s.copyRanges(referenceRead)
	for index, location := range locations {
		if result := &results[index]; location.isCompact {
			result.id, result.fragments = dataRead.addEntries(location, &references[index])
		} else {
			result.data = make([]byte, max(min(location.size-start, maxSize), 0))
			dataRead.addData(location, &references[index], start, result.data)
		}
		s.recordError(references[index].err)
	}
	s.copyRanges(dataRead)
	if s.erasures != nil && maxSize == math.MaxInt {
		var expander otlp.Expander
		for index := range results {
			s.eraseContent(&expander, s.erasures, locations[index].start, &results[index])
		}
	}
	return results
}

// copyRanges reads each block once, through one iterator and into one buffer, because scattered locations need a block
// of their own for a few hundred bytes each.
func (s *packSnapshot) copyRanges(read packRead) {
	if len(read.ids) == 0 {
		return
	}
	s.visitBlocks(read.ids, make([]byte, blockSize), func(index int, block []byte) {
		s.copyParts(read.parts[read.ids[index]], block)
	})
}

func (s *packSnapshot) copyParts(parts []blockPart, block []byte) {
	for _, part := range parts {
		if copy(part.destination, block[min(part.offset, len(block)):]) < len(part.destination) {
			s.recordError(errMalformed)
		}
	}
}

// ListLinkTargets returns the targets of the links of the traces at a prefix of locations. The prefix ends once it has
// targetLimit targets.
func (s *packSnapshot) ListLinkTargets(locations []Location, targetLimit int) (lists [][]model.TraceID) {
	var read packRead
	encoded := make([][]byte, 0, len(locations))
	for _, location := range s.resolveLocations(locations) {
		encoded = append(encoded, make([]byte, location.linkCount*idSize))
		read.addRange(location.pack, location.offset, encoded[len(encoded)-1])
		if targetLimit -= location.linkCount; targetLimit <= 0 {
			break
		}
	}
	s.copyRanges(read)
	lists = make([][]model.TraceID, len(encoded))
	for index, data := range encoded {
		for target := range slices.Chunk(data, idSize) {
			lists[index] = append(lists[index], model.TraceID(target))
		}
	}
	return lists
}
