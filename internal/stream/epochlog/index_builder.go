package epochlog

import (
	"fmt"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
	"flowdedup/internal/platform/priority"
)

// BlockSummary collects the summaries of one block's records. It does not depend on where the
// block is written. The zero value is empty.
type BlockSummary struct {
	// Offsets in locations are relative to the block.
	locations []RecordLocation
	records   []recordSummary
	runs      []byte
	services  []summary.Service
}

// recordSummary describes a record whose runs are BlockSummary.runs[start:end].
type recordSummary struct{ start, end, arrivalOffset int }

// AddRecord copies the summaries of the block's next record.
func (s *BlockSummary) AddRecord(location RecordLocation, arrivalOffset int, batch *summary.Batch) {
	s.locations = append(s.locations, location)
	s.records = append(s.records, recordSummary{len(s.runs), len(s.runs) + len(batch.Runs), arrivalOffset})
	s.runs = bufferpool.Append(s.runs, batch.Runs)
	s.services = append(s.services, batch.Services...)
}

// IndexBuilder builds the index of one log. The zero value is empty.
type IndexBuilder struct {
	// records is indexed by ordinal. Its runs are in buffers.
	records       []indexedRecord
	buffers       [][]byte
	runsSize      int
	locations     []byte
	services      []summary.Service
	knownServices map[summary.ServiceHash]bool
}

type indexedRecord struct {
	runs          []byte
	arrivalOffset int
}

// runLocation locates a run in IndexBuilder.records.
type runLocation struct{ ordinal, start, end uint32 }

// AddBlock adds the log's next block, which starts at offset. The builder takes over the memory of
// block.
func (b *IndexBuilder) AddBlock(offset int64, block *BlockSummary) {
	b.buffers, b.runsSize = append(b.buffers, block.runs), b.runsSize+len(block.runs)
	for _, record := range block.records {
		b.records = append(b.records, indexedRecord{block.runs[record.start:record.end], record.arrivalOffset})
	}
	for _, location := range block.locations {
		location.Offset += offset
		b.locations = appendLocation(b.locations, location)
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

// Encode sorts the runs by partition, keeping their order within each, and returns the index file.
// The builder cannot be used afterwards.
func (b *IndexBuilder) Encode(derivation Derivation, layout summary.Layout, gate *priority.Gate) []byte {
	services, headerSize := codec.Encode(b.services), derivation.getHeaderSize()
	maxSize := alignUp(int64(headerSize + len(b.locations) + len(services) + b.runsSize))
	writer := summary.SectionWriter{Output: make([]byte, headerSize, maxSize)}
	sectionEnds := make([]int, 0, firstPartitionSection+derivation.PartitionCount)
	for _, section := range [...][]byte{locationSection: b.locations, serviceSection: services} {
		writer.Output = append(writer.Output, section...)
		sectionEnds = append(sectionEnds, len(writer.Output))
	}
	appendRun := (*summary.SectionWriter).AppendRun
	if derivation.IsVersion3 {
		appendRun = (*summary.SectionWriter).AppendVersion3Run
	}
	for _, locations := range b.partitionRuns(derivation.PartitionCount, layout, gate) {
		gate.YieldToCommits()
		writer.BeginSection()
		for index, location := range locations {
			ahead := locations[min(index+prefetch.Distance, len(locations)-1)]
			summary.Run(b.records[ahead.ordinal].runs[ahead.start:]).Prefetch()
			record := &b.records[location.ordinal]
			appendRun(&writer, record.runs[location.start:location.end]).SetRequest(location.ordinal, record.arrivalOffset)
		}
		sectionEnds = append(sectionEnds, len(writer.Output))
	}
	for _, buffer := range b.buffers {
		bufferpool.Put(buffer)
	}
	setIndexHeader(writer.Output, derivation, sectionEnds)
	return writer.Output
}

// partitionRuns returns the locations of each partition's runs, in order.
func (b *IndexBuilder) partitionRuns(partitionCount int, layout summary.Layout, gate *priority.Gate) [][]runLocation {
	// A partition's list grows beyond its initial capacity only if its runs are unusually many or small.
	const smallRunSize = 64
	capacity := b.runsSize / smallRunSize / partitionCount
	partitions, storage := make([][]runLocation, partitionCount), make([]runLocation, capacity*partitionCount)
	for index := range partitions {
		partitions[index] = storage[index*capacity:][:0:capacity]
	}
	for ordinal, record := range b.records {
		gate.YieldToCommits()
		for start, run := range (summary.Section{Runs: record.runs, Layout: layout}).IterateRuns() {
			locations := &partitions[run.GetTraceID().GetPartition(partitionCount)]
			*locations = append(*locations, runLocation{uint32(ordinal), uint32(start), uint32(start + len(run))})
		}
	}
	return partitions
}

// DeriveIndex scans a log under rules and writes its index.
func (s *Store) DeriveIndex(derivation Derivation, rules model.EpochRules, scanner *otlp.Scanner) error {
	var builder IndexBuilder
	var batch summary.Batch
	// A block is added only once the next one is known not to cancel it.
	var blockSummary BlockSummary
	var blockOffset int64
	err := s.visitBlocks(derivation.Key, 0, derivation.LogSize, func(offset int64, block Block) error {
		if !block.isCancellation() {
			builder.AddBlock(blockOffset, &blockSummary)
		}
		blockSummary, blockOffset = BlockSummary{}, offset
		for location := range block.iterateRecords {
			s.gate.YieldToCommits()
			record := decodeRecord(block.getEncodedRecord(location))
			err := record.useRequest(func(request []byte) error { return scanner.ScanLogged(request, rules, &batch) })
			if err != nil {
				return fmt.Errorf("scan the record at offset %d of %v: %w", offset+location.Offset, derivation.Key, err)
			}
			blockSummary.AddRecord(location, record.ArrivalOffset, &batch)
		}
		return nil
	})
	if err == nil {
		// An index shows that its log is durable, but a killed process may have left the log unsynced.
		err = s.syncLog(derivation.Key)
	}
	if err != nil {
		return err
	}
	builder.AddBlock(blockOffset, &blockSummary)
	return s.WriteIndex(derivation.Key, builder.Encode(derivation, summary.GetLayout(rules), s.gate))
}
