package query

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"flowdedup/internal/platform/model"
)

const (
	// ScanConcurrency is the number of shards that one scan reads at a time, each at most one page ahead.
	ScanConcurrency = 16
	// TraceScanConcurrency is lower, because pages with traces are four times as large.
	TraceScanConcurrency = ScanConcurrency / 4
)

// ErrScanDone ends a scan early without failing it.
var ErrScanDone = errors.New("scan ended early")

// scanMode selects the order of a scan and the size of its pages.
type scanMode int

const (
	// UnorderedScan visits pages as they arrive, so no shard waits for those before it.
	UnorderedScan scanMode = iota
	// OrderedScan visits the shards in order.
	OrderedScan
	// OrderedTraceScan is an OrderedScan of pages with traces.
	OrderedTraceScan
)

// PageSource passes the pages of one shard to emit. It runs on a goroutine of its own.
type PageSource[Item any] func(ctx context.Context, shard model.Shard, emit func([]Item) error) error

// ConvertPages returns a source that applies convert to each page of source, on the goroutine of its shard.
func ConvertPages[Input, Output any](
	source PageSource[Input], convert func(context.Context, []Input) ([]Output, error),
) PageSource[Output] {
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

// ScanShards passes every item of source to visit, on the calling goroutine.
func ScanShards[Item any](
	ctx context.Context, r *Request, mode scanMode, source PageSource[Item], visit func(Item) error,
) error {
	pageSize, concurrency := PageMemory, ScanConcurrency
	if mode == OrderedTraceScan {
		pageSize, concurrency = TracePageMemory, TraceScanConcurrency
	}
	// A scan needs the page that it visits and the next one. It reads further ahead only with spare memory.
	// Reserving for its results too keeps most scans from waiting a second time.
	const resultMemory = 4 << 20
	defer r.FreeMemory(2 * pageSize)
	if err := r.RetainMemory(ctx, 2*pageSize+resultMemory); err != nil {
		return err
	}
	r.FreeMemory(resultMemory)
	r.RecordProgress()
	concurrency = 1 + r.account.ReserveSpare(int64(pageSize), concurrency-1)
	defer r.account.Release(int64((concurrency - 1) * pageSize))
	var sources sync.WaitGroup
	defer sources.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Unlike ctx, ended lets a source that has timed out deliver its error, which names the shard.
	ended := make(chan struct{})
	defer close(ended)
	// outputs has the channel of each started shard, which is the same for all in an UnorderedScan.
	var outputs []chan shardPage[Item]
	output, shardCount := make(chan shardPage[Item]), r.State.Settings.ShardCount
	for finishedCount := 0; finishedCount < shardCount; {
		for len(outputs) < min(finishedCount+concurrency, shardCount) {
			shard, pages := model.Shard(len(outputs)), output
			sources.Go(func() { sendPages(ctx, shard, source, pages, ended) })
			outputs = append(outputs, pages)
			if mode != UnorderedScan {
				output = make(chan shardPage[Item])
			}
		}
		page := <-outputs[finishedCount]
		for _, item := range page.items {
			r.Gate.YieldToRequests()
			if err := cmp.Or(ctx.Err(), visit(item)); err != nil {
				return err
			}
		}
		r.RecordProgress()
		if page.err != nil {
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
	ctx context.Context, shard model.Shard, source PageSource[Item], output chan shardPage[Item], ended chan struct{},
) {
	send := func(page shardPage[Item]) error {
		select {
		case output <- page:
			return nil
		case <-ended:
			return ErrScanDone
		}
	}
	err := source(ctx, shard, func(items []Item) error { return send(shardPage[Item]{items: items}) })
	_ = send(shardPage[Item]{isLast: true, err: err}) // It fails only once the scan has ended.
}
