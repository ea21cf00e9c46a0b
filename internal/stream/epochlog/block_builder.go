package epochlog

import (
	"slices"
	"sync"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
)

// BlockBuilder lets concurrent requests copy themselves into one block. Only Reservation.Fill may run concurrently with
// its methods. Block and Summary are complete after WaitForRecords.
type BlockBuilder struct {
	Block   Block
	Summary BlockSummary
	// unfilled counts the reservations that have not been filled.
	unfilled sync.WaitGroup
}

// Reservation is the memory of one request in a BlockBuilder.
type Reservation struct {
	builder       *BlockBuilder
	record        Record
	batch         *summary.Batch
	encoded, runs []byte
}

// ReserveRecord adds a request without copying it. dictionary is that of its otlp.Payload. The caller must call Fill
// without blocking.
func (b *BlockBuilder) ReserveRecord(record Record, batch *summary.Batch, dictionary *otlp.Dictionary) Reservation {
	start, size := len(b.Block), recordHeaderSize+len(record.Payload)
	if start+size > cap(b.Block) || len(b.Summary.runs)+len(batch.Runs) > cap(b.Summary.runs) {
		b.unfilled.Wait() // The memory moves.
	}
	b.unfilled.Add(1)
	b.Block = bufferpool.Resize(b.Block, start+size)
	runs := b.Summary.addPendingRecord(record.ArrivalOffset, batch, dictionary)
	return Reservation{builder: b, record: record, batch: batch, encoded: b.Block[start:], runs: runs}
}

// Fill copies the request.
func (r Reservation) Fill() {
	encodeRecord(r.encoded, r.record)
	copy(r.runs, r.batch.Runs)
	r.builder.unfilled.Done()
}

// WaitForRecords returns once every reservation is filled.
func (b *BlockBuilder) WaitForRecords() {
	b.unfilled.Wait()
	b.Summary.locations = slices.AppendSeq(make([]RecordLocation, 0, len(b.Summary.records)), b.Block.iterateRecords)
}
