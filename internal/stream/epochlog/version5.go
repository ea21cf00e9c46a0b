package epochlog

import (
	"iter"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
)

// NewVersion5Block is NewBlock for format version 5, in which a record's ordinal is its index in its own log.
func NewVersion5Block(buffer []byte) Block {
	block := bufferpool.Resize(buffer, blockHeaderSize)
	block[versionOffset] = formatVersion
	return block
}

func newVersion5Cancellation() Block {
	block := make(Block, blockHeaderSize+1)
	block[versionOffset] = cancellationVersion
	return block
}

// GetFirstArrivalOffset requires that s has a record.
func (s *BlockSummary) GetFirstArrivalOffset() int { return s.records[0].arrivalOffset }

// GetLastArrivalOffset requires that s has a record.
func (s *BlockSummary) GetLastArrivalOffset() int { return s.records[len(s.records)-1].arrivalOffset }

// IterateSections yields the runs of each record that has arrivalOffset, in the memory of s.
func (s *BlockSummary) IterateSections(arrivalOffset int, layout summary.Layout) iter.Seq[summary.Section] {
	return func(yield func(summary.Section) bool) {
		for _, record := range s.records {
			section := summary.Section{Runs: s.runs[record.start:record.end], Layout: layout}
			if record.arrivalOffset == arrivalOffset && !yield(section) {
				return
			}
		}
	}
}
