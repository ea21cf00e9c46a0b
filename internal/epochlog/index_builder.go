package epochlog

import (
	"fmt"

	"flowdedup/internal/bufferpool"
	"flowdedup/internal/codec"
	"flowdedup/internal/model"
	"flowdedup/internal/otlp"
	"flowdedup/internal/summary"
)

// BlockSummary collects the summaries of one block's records. It does not depend on where the
// block is written. The zero value is empty.
type BlockSummary struct {
	// Offsets in locations and ordinals in runs are relative to the block.
	locations []RecordLocation
	runs      []byte
	services  []summary.Service
}

// AddRecord copies the summaries of the block's next record.
func (s *BlockSummary) AddRecord(location RecordLocation, arrivalOffset int, batch *summary.Batch) {
	start := len(s.runs)
	s.runs = bufferpool.Append(s.runs, batch.Runs)
	for run := range summary.IterateRuns(s.runs[start:], batch.Layout) {
		run.SetRequest(uint32(len(s.locations)), arrivalOffset)
	}
	s.locations = append(s.locations, location)
	s.services = append(s.services, batch.Services...)
}

// IndexBuilder builds the index of one log. The zero value is empty.
type IndexBuilder struct {
	blocks        []indexedBlock
	locations     []byte
	services      []summary.Service
	knownServices map[summary.ServiceHash]bool
}

type indexedBlock struct {
	firstOrdinal uint32
	runs         []byte
}

// AddBlock adds the log's next block, which starts at offset. The builder takes over the memory of
// block.
func (b *IndexBuilder) AddBlock(offset int64, block *BlockSummary) {
	b.blocks = append(b.blocks, indexedBlock{firstOrdinal: uint32(len(b.locations) / locationSize), runs: block.runs})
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
func (b *IndexBuilder) Encode(derivation Derivation, layout summary.Layout) []byte {
	services := codec.Encode(b.services)
	cursors := make([]int, firstPartitionSection+derivation.PartitionCount)
	cursors[locationSection], cursors[serviceSection] = len(b.locations), len(services)
	partitionCursors := cursors[firstPartitionSection:]
	for _, block := range b.blocks {
		for run := range summary.IterateRuns(block.runs, layout) {
			partitionCursors[run.GetTraceID().GetPartition(derivation.PartitionCount)] += len(run)
		}
	}
	// Turn the sections' sizes into their start offsets. Copying advances those to their ends.
	size := derivation.getHeaderSize()
	for section, sectionSize := range cursors {
		cursors[section] = size
		size += sectionSize
	}

	encoded := make([]byte, size, alignUp(int64(size)))
	cursors[locationSection] += copy(encoded[cursors[locationSection]:], b.locations)
	cursors[serviceSection] += copy(encoded[cursors[serviceSection]:], services)
	for _, block := range b.blocks {
		for run := range summary.IterateRuns(block.runs, layout) {
			cursor := &partitionCursors[run.GetTraceID().GetPartition(derivation.PartitionCount)]
			sorted := summary.Run(encoded[*cursor:])
			*cursor += copy(sorted, run)
			sorted.SetRequest(block.firstOrdinal+run.GetOrdinal(), run.GetArrivalOffset())
		}
		bufferpool.Put(block.runs)
	}
	setIndexHeader(encoded, derivation, cursors)
	return encoded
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
			record := decodeRecord(block.getEncodedRecord(location))
			err := record.useRequest(func(request []byte) error {
				_, err := scanner.Scan(request, rules, &batch)
				return err
			})
			if err != nil {
				return fmt.Errorf("scan the record at offset %d of %v: %w", offset+location.Offset, derivation.Key, err)
			}
			blockSummary.AddRecord(location, record.ArrivalOffset, &batch)
		}
		return nil
	})
	if err != nil {
		return err
	}
	builder.AddBlock(blockOffset, &blockSummary)
	return s.WriteIndex(derivation.Key, builder.Encode(derivation, summary.GetLayout(rules)))
}
