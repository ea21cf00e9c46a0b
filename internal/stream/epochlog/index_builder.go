package epochlog

import (
	"encoding/binary"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/prefetch"
)

// BlockSummary collects the summaries of one block's records. It does not depend on where the
// block is written. The zero value is empty.
type BlockSummary struct {
	// firstOrdinal is the block's sequence number if isSequenced, and otherwise zero.
	firstOrdinal int
	isSequenced  bool
	// Offsets in locations are relative to the block.
	locations []RecordLocation
	records   []recordSummary
	runs      []byte
	services  []summary.Service
}

// recordSummary describes a record whose runs are BlockSummary.runs[start:end].
type recordSummary struct {
	start, end, arrivalOffset int
	dictionary                *otlp.Dictionary
}

// NewBlockSummary returns an empty summary for the records of block.
func NewBlockSummary(block Block) BlockSummary {
	if !block.IsSequenced() {
		return BlockSummary{}
	}
	return BlockSummary{firstOrdinal: int(binary.LittleEndian.Uint32(block[blockHeaderSize:])), isSequenced: true}
}

// maxReusedSize bounds the bytes of runs for which one large request makes later blocks and epochs keep room.
const maxReusedSize = 8 << 20

// SummarySize counts the content of a BlockSummary.
type SummarySize struct{ runsSize, recordCount, serviceCount int }

// ReserveMemory gives an empty summary room for about expected.
func (s *BlockSummary) ReserveMemory(expected SummarySize) {
	s.runs = bufferpool.Get(min(expected.runsSize, maxReusedSize))[:0]
	s.records = make([]recordSummary, 0, expected.recordCount*5/4)
	s.services = make([]summary.Service, 0, expected.serviceCount*5/4)
}

// GetSize returns the size of the content.
func (s *BlockSummary) GetSize() SummarySize {
	return SummarySize{len(s.runs), len(s.records), len(s.services)}
}

// AddRecord copies the summaries of the block's next record. dictionary is that of its otlp.Payload.
func (s *BlockSummary) AddRecord(
	location RecordLocation, arrivalOffset int, batch *summary.Batch, dictionary *otlp.Dictionary,
) {
	s.locations = append(s.locations, location)
	copy(s.addPendingRecord(arrivalOffset, batch, dictionary), batch.Runs)
}

// addPendingRecord is AddRecord without the location. It returns the memory for the runs instead of copying them.
func (s *BlockSummary) addPendingRecord(arrivalOffset int, batch *summary.Batch, dictionary *otlp.Dictionary) []byte {
	start := len(s.runs)
	s.runs = bufferpool.Resize(s.runs, start+len(batch.Runs))
	s.records = append(s.records, recordSummary{start, len(s.runs), arrivalOffset, dictionary})
	s.services = append(s.services, batch.Services...)
	return s.runs[start:]
}

// IndexBuilder builds the index of one log. The zero value is empty.
type IndexBuilder struct {
	// IsKept, unless nil, tells the partitions whose runs Store.TrimIndex keeps. They share no memory with the others.
	IsKept []bool

	// records is indexed by ordinal. Its runs are in buffers.
	records                []indexedRecord
	buffers                [][]byte
	runsSize               int
	locations, definitions []byte
	services               []summary.Service
	knownServices          map[summary.ServiceHash]bool
}

type indexedRecord struct {
	runs          []byte
	arrivalOffset int
	isSequenced   bool
}

// runLocation locates a run in IndexBuilder.records.
type runLocation struct{ ordinal, start, end uint32 }

// AddBlock adds the log's next block, which starts at offset. The builder takes over the memory of
// block.
func (b *IndexBuilder) AddBlock(offset int64, block *BlockSummary, definitions []DefinitionRecord) {
	for _, record := range definitions {
		record.location.Offset += offset
		b.definitions = append(appendLocation(b.definitions, record.location), record.listing...)
	}
	b.buffers, b.runsSize = append(b.buffers, block.runs), b.runsSize+len(block.runs)
	for index, record := range block.records {
		location := block.locations[index]
		location.Offset += offset
		// The ordinals of blocks that are not in this log have no runs. They share the next location, so offsets ascend.
		for len(b.records) < block.firstOrdinal {
			b.addRecord(indexedRecord{}, location)
		}
		b.addRecord(indexedRecord{block.runs[record.start:record.end], record.arrivalOffset, block.isSequenced}, location)
	}
	if b.knownServices == nil {
		b.knownServices = map[summary.ServiceHash]bool{}
	}
	for _, service := range block.services {
		if !b.knownServices[service.Hash] {
			b.knownServices[service.Hash] = true
			b.services = append(b.services, service)
		}
	}
}

func (b *IndexBuilder) addRecord(record indexedRecord, location RecordLocation) {
	b.records, b.locations = append(b.records, record), appendLocation(b.locations, location)
}

// indexWorkspace holds the buffers that BuildIndex reuses, so that it clears no memory and writes to the processor's
// cache.
type indexWorkspace struct {
	// partitions holds the locations of each partition's runs, in order.
	partitions [][]runLocation
	// writer has the sections that end at sectionEnds.
	writer      summary.SectionWriter
	sectionEnds []int
}

// maxPrefetchSize bounds the part of a request's runs that is loaded while those of the previous one are read.
const maxPrefetchSize = 64 << 10

// indexChunkSize is the size from which consecutive sections get an allocation of their own.
const indexChunkSize = 256 << 10

var indexWorkspaces bufferpool.Objects[indexWorkspace]

// indexChunk is the memory, from bufferpool.GetFitted, of the sections of consecutive partitions.
type indexChunk struct {
	data           []byte
	firstPartition int
}

// BuildIndex sorts the runs of b by partition, keeping their order within each, and returns the index in memory. b
// cannot be used afterwards. It calls yield to share the processor.
func (s *Store) BuildIndex(b *IndexBuilder, derivation Derivation, layout summary.Layout, yield func()) Index {
	locations := slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(b.records))), b.locations, b.definitions)
	sections := make([][]byte, firstPartitionSection, firstPartitionSection+derivation.PartitionCount)
	sections[locationSection], sections[serviceSection] = locations, codec.Encode(b.services)
	index := s.newMemoryIndex(derivation, indexVersion, sections)
	index.isKept = b.IsKept
	work := indexWorkspaces.Get()
	defer func() {
		if cap(work.writer.Output) <= maxReusedSize {
			indexWorkspaces.Put(work)
		}
	}()
	work.partitionRuns(b.records, derivation.PartitionCount, layout, yield)
	for partition, locations := range work.partitions {
		yield()
		hasOtherLifetime := b.IsKept != nil && partition > 0 && b.IsKept[partition] != b.IsKept[partition-1]
		if hasOtherLifetime || len(work.writer.Output) >= indexChunkSize {
			work.flushSections(&index)
		}
		work.writer.BeginSection()
		for position, location := range locations {
			ahead := locations[min(position+prefetch.Distance, len(locations)-1)]
			summary.Run(b.records[ahead.ordinal].runs[ahead.start:]).Prefetch()
			record := &b.records[location.ordinal]
			run := work.writer.AppendRun(record.runs[location.start:location.end])
			run.SetRequest(location.ordinal, record.arrivalOffset)
			if record.isSequenced {
				run.MarkSequenced()
			}
		}
		work.sectionEnds = append(work.sectionEnds, len(work.writer.Output))
	}
	for _, buffer := range b.buffers {
		bufferpool.Put(buffer)
	}
	work.flushSections(&index)
	return index
}

// flushSections moves the content of w.writer to the end of the sections of index.
func (w *indexWorkspace) flushSections(index *Index) {
	chunk, start := bufferpool.GetFitted(len(w.writer.Output)), 0
	copy(chunk, w.writer.Output)
	index.chunks = append(index.chunks, indexChunk{chunk, len(index.sections) - firstPartitionSection})
	for _, end := range w.sectionEnds {
		index.sections, start = append(index.sections, chunk[start:end]), end
	}
	w.writer, w.sectionEnds = summary.SectionWriter{Output: w.writer.Output[:0]}, w.sectionEnds[:0]
}

// partitionRuns sets w.partitions.
func (w *indexWorkspace) partitionRuns(
	records []indexedRecord, partitionCount int, layout summary.Layout, yield func(),
) {
	w.partitions = slices.Grow(w.partitions[:0], partitionCount)[:partitionCount]
	for index := range w.partitions {
		w.partitions[index] = w.partitions[index][:0]
	}
	for ordinal, record := range records {
		yield()
		next := records[min(ordinal+1, len(records)-1)].runs
		prefetch.LoadBytes(next, min(len(next), maxPrefetchSize))
		for start, run := range (summary.Section{Runs: record.runs, Layout: layout}).IterateRuns() {
			locations := &w.partitions[run.GetTraceID().GetPartition(partitionCount)]
			*locations = append(*locations, runLocation{uint32(ordinal), uint32(start), uint32(start + len(run))})
		}
	}
}
