package query

import (
	"cmp"
	"context"
	"sync"

	"flowdedup/internal/platform/model"
)

const (
	// scanConcurrency is the number of shards that one scan reads at a time, each at most one page ahead.
	scanConcurrency = 16
	// Pages with traces are four times as large.
	traceScanConcurrency = scanConcurrency / 4
)

// scanMode selects the order of a scan and the size of its pages.
type scanMode int

const (
	// unorderedScan visits pages as they arrive, so no shard waits for those before it.
	unorderedScan scanMode = iota
	orderedScan
	orderedTraceScan
)

// pageSource passes the pages of one shard to emit. It runs on a goroutine of its own.
type pageSource[Item any] func(ctx context.Context, shard model.Shard, emit func([]Item) error) error

// convertPages returns a source that applies convert to each page of source, on the goroutine of its shard.
func convertPages[Input, Output any](
	source pageSource[Input], convert func(context.Context, []Input) ([]Output, error),
) pageSource[Output] {
	return func(ctx context.Context, shard model.Shard, emit func([]Output) error) error {
		return source(ctx, shard, func(page []Input) error {
			converted, err := convert(ctx, page)
			if err != nil {
				return err
			}
			return emit(converted)
		})
	}
}

// scanShards passes every item of source to visit, on the calling goroutine.
func scanShards[Item any](
	ctx context.Context, r *reader, mode scanMode, source pageSource[Item], visit func(Item) error,
) error {
	pageSize, concurrency := pageMemory, scanConcurrency
	if mode == orderedTraceScan {
		pageSize, concurrency = tracePageMemory, traceScanConcurrency
	}
	// A scan needs the page that it visits and the next one. It reads further ahead only with spare memory.
	// Reserving for its results too keeps most scans from waiting a second time.
	const resultMemory = 4 << 20
	defer r.freeMemory(2 * pageSize)
	if err := r.retainMemory(ctx, 2*pageSize+resultMemory); err != nil {
		return err
	}
	r.freeMemory(resultMemory)
	r.recordProgress()
	concurrency = 1 + r.account.ReserveSpare(int64(pageSize), concurrency-1)
	defer r.account.Release(int64((concurrency - 1) * pageSize))
	var sources sync.WaitGroup
	defer sources.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Unlike ctx, ended lets a source that has timed out deliver its error, which names the shard.
	ended := make(chan struct{})
	defer close(ended)
	// outputs has the channel of each started shard, which is the same for all in an unorderedScan.
	var outputs []chan shardPage[Item]
	output, shardCount := make(chan shardPage[Item]), r.state.Settings.ShardCount
	for finishedCount := 0; finishedCount < shardCount; {
		for len(outputs) < min(finishedCount+concurrency, shardCount) {
			shard, pages := model.Shard(len(outputs)), output
			sources.Go(func() { sendPages(ctx, shard, source, pages, ended) })
			if outputs = append(outputs, pages); mode != unorderedScan {
				output = make(chan shardPage[Item])
			}
		}
		page := <-outputs[finishedCount]
		for _, item := range page.items {
			r.handler.config.Gate.YieldToRequests()
			if err := cmp.Or(ctx.Err(), visit(item)); err != nil {
				return err
			}
		}
		if r.recordProgress(); page.err != nil {
			return page.err
		} else if page.isLast {
			finishedCount++
		}
	}
	return nil
}

// shardPage has items or, if isLast, the result of the shard's source.
type shardPage[Item any] struct {
	items  []Item
	isLast bool
	err    error
}

func sendPages[Item any](
	ctx context.Context, shard model.Shard, source pageSource[Item], output chan shardPage[Item], ended chan struct{},
) {
	send := func(page shardPage[Item]) error {
		select {
		case output <- page:
			return nil
		case <-ended:
			return errScanDone
		}
	}
	err := source(ctx, shard, func(items []Item) error { return send(shardPage[Item]{items: items}) })
	_ = send(shardPage[Item]{isLast: true, err: err}) // It fails only once the scan has ended.
}
