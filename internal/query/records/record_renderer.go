package records

import (
	"context"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/query"
	"flowdedup/internal/store/registry"
)

const (
	// renderBatchSize is the size of the traces that one goroutine renders, and jsonExpansion their usual growth.
	renderBatchSize = 256 << 10
	jsonExpansion   = 4
	// maxRenderBatches limits the batches of one response that are being rendered or wait to be written.
	maxRenderBatches = 6
)

// recordRenderer writes records with their traces, in order. It renders those that need no further read on other
// goroutines, because that takes longer than reading or sending them.
type recordRenderer struct {
	*Reader
	output *query.ResponseStream
	// pending has pendingSize bytes of traces, and follows the batches.
	pending     []*registry.Record
	pendingSize int
	batches     []*renderBatch
}

type renderBatch struct {
	output *query.ResponseStream
	result chan error
}

func (r *recordRenderer) addRecord(ctx context.Context, record *registry.Record) error {
	size, isWhole := record.GetPrefetchedSize()
	if !isWhole {
		if err := r.flushRecords(ctx, 0); err != nil {
			return err
		}
		return r.writeRecord(ctx, r.output, record, registry.WithTraces)
	}
	r.pending, r.pendingSize = append(r.pending, record), r.pendingSize+size
	if r.pendingSize < renderBatchSize {
		return nil
	}
	return r.flushRecords(ctx, maxRenderBatches-1)
}

// flushRecords starts a batch for the pending records, and writes all but the last keptCount batches.
func (r *recordRenderer) flushRecords(ctx context.Context, keptCount int) error {
	if len(r.pending) > 0 {
		buffer := bufferpool.Get(jsonExpansion * min(r.pendingSize, renderBatchSize))[:0]
		batch := &renderBatch{output: r.output.NewPart(buffer), result: make(chan error, 1)}
		shared := r.Fork()
		shared.RequestMemory = query.RequestMemory{} // The records are in memory, which the scan has reserved.
		go batch.renderRecords(ctx, shared, r.pending)
		r.batches, r.pending, r.pendingSize = append(r.batches, batch), nil, 0
	}
	for ; len(r.batches) > keptCount; r.batches = r.batches[1:] {
		if err := <-r.batches[0].result; err != nil {
			return err
		}
		if err := r.output.WriteBytes(r.batches[0].output.Buffer); err != nil {
			return err
		}
		bufferpool.Put(r.batches[0].output.Buffer)
	}
	return nil
}

func (b *renderBatch) renderRecords(ctx context.Context, r *Reader, records []*registry.Record) {
	var err error
	for index := 0; index < len(records) && err == nil; index++ {
		err = r.writeRecord(ctx, b.output, records[index], registry.WithTraces)
	}
	b.result <- err
}
