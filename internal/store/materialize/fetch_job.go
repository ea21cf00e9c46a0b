package materialize

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/search"
	"flowdedup/internal/stream"
)

// expansionSize is the size of a buffer for most traces as OTLP.
const expansionSize = 128 << 10

// traceVisitor receives the index of a window and its trace, which is nil if spans were declared lost.
// trace is valid only during the call.
type traceVisitor func(index int, trace *storedTrace)

// fetchJob is one call of storeTraces.
type fetchJob struct {
	lifetime    context.Context
	items       []fetchItem
	newestStart model.Time
	results     chan *fetchResult

	// Only the caller's goroutine changes the remaining fields.
	windows         []window
	writer          *registry.Writer
	visit           traceVisitor
	merger          traceMerger
	compact         compactTrace
	terms           search.TermCollector
	canStoreCompact bool
	largeIndexes    []int
}

// fetchResult is one job's part of a batch.
type fetchResult struct {
	job     *fetchJob
	entries []resultEntry
	// traces is shared by the jobs of the batch. It is valid until the job closes consumed.
	traces   []stream.FetchedTrace
	err      error
	consumed chan struct{}
}

type resultEntry struct{ windowIndex, traceIndex int }

// storeTraces passes each trace of windows, from f, to writer and to visit. It omits the large traces, which would
// delay the other jobs, and returns their indexes for storeLargeTrace.
func (w *worker) storeTraces(
	ctx context.Context, f *fetcher, windows []window, writer *registry.Writer, visit traceVisitor,
) (largeIndexes []int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	job := &fetchJob{
		lifetime: ctx, items: make([]fetchItem, 0, len(windows)), newestStart: getNewestStart(windows),
		results: make(chan *fetchResult), windows: windows, writer: writer, visit: visit,
		merger:          traceMerger{Service: f.Service, needsShape: !f.isForLinks, canJoin: true},
		canStoreCompact: f.canStoreCompactTraces(), terms: search.TermCollector{Recent: w.recentTerms},
	}
	job.compact.expanded = bufferpool.Get(expansionSize)[:0]
	defer bufferpool.Put(job.compact.expanded)
	for index, source := range windows {
		if source.SpanCount > maxBatchedTraceSpans {
			job.largeIndexes = append(job.largeIndexes, index)
		} else {
			job.items = append(job.items, fetchItem{window: source, start: source.Start, job: job, index: index})
		}
	}
	for jobs, remainingCount := f.jobs, len(job.items); remainingCount > 0 && err == nil; jobs = nil {
		select {
		case jobs <- job:
		case result := <-job.results:
			remainingCount -= len(result.entries)
			if err = job.consumeResult(ctx, result); err == nil && remainingCount > 0 {
				err = writer.Flush(ctx)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		cancel()
	}
	return job.largeIndexes, cmp.Or(err, writer.WaitForFlush())
}

// consumeResult stores the traces of result. It never waits for the shard, because other shards wait for the batch.
func (j *fetchJob) consumeResult(ctx context.Context, result *fetchResult) error {
	defer close(result.consumed)
	var collectors sync.WaitGroup
	defer collectors.Wait()
	defer j.merger.spans.Reset()
	if result.err == nil && !j.merger.needsShape && j.canStoreCompact {
		collectors.Go(func() { j.collectTerms(result) })
	}
	for index, entry := range result.entries {
		err := result.err
		if err == nil {
			stored.PrefetchFragments(result.traces[result.entries[min(index+1, len(result.entries)-1)].traceIndex].Fragments)
			err = j.storeTrace(entry.windowIndex, result.traces[entry.traceIndex])
		}
		if errors.Is(err, stream.ErrTooLarge) {
			j.largeIndexes = append(j.largeIndexes, entry.windowIndex)
		} else if err != nil {
			return fmt.Errorf("store trace %s: %w", j.windows[entry.windowIndex].id, err)
		}
		if err := j.writer.StartFlush(ctx); err != nil {
			return err
		}
	}
	return nil
}

// collectTerms adds the search terms of the linked traces of result that are stored unchanged. That takes as long as
// storing them, so it runs concurrently. The indexer reads back any trace that it omits.
func (j *fetchJob) collectTerms(result *fetchResult) {
	terms, trace := search.TermCollector{Recent: j.terms.Recent}, compactTrace{expanded: bufferpool.Get(expansionSize)}
	defer bufferpool.Put(trace.expanded)
	for _, entry := range result.entries {
		if !terms.HasRoom() {
			continue
		}
		j.merger.config.Gate.YieldToRequests()
		source := j.windows[entry.windowIndex]
		if trace.decodeFragments(source.id, result.traces[entry.traceIndex]) != nil || !trace.canStoreUnchanged(source) {
			continue
		}
		if data, err := trace.expandTrace(); err == nil {
			terms.AddTrace(source.getKey(), data)
		}
	}
}

// storeTrace stores the window at index, whose trace was fetched in one chunk, or returns stream.ErrTooLarge.
func (j *fetchJob) storeTrace(index int, fetched stream.FetchedTrace) error {
	source := j.windows[index]
	j.merger.config.Gate.YieldToRequests()
	j.merger.beginTrace(source)
	switch err := j.compact.decodeFragments(source.id, fetched); {
	case err != nil:
		return err
	case j.canStoreCompact && j.compact.canStoreUnchanged(source):
		return j.storeCompactTrace(index)
	case j.compact.size > 2*j.merger.getChunkSize():
		return stream.ErrTooLarge
	}
	fetched, err := j.compact.expandEach(fetched)
	if err != nil {
		return err
	}
	data, err := j.merger.mergeChunk(fetched)
	if err != nil {
		return err
	}
	trace, err := j.merger.finishTrace()
	if err != nil {
		return err
	}
	if trace != nil {
		trace.location = j.writer.PutTrace(source.LinkTargets, data)
		if j.terms.HasRoom() {
			j.terms.AddTrace(source.getKey(), data)
		}
	}
	j.visit(index, trace)
	j.merger.observeChunk(len(data), func() []byte { return data }, true, trace != nil && trace.mayBePartial)
	return nil
}

// storeCompactTrace stores j.compact. It rebuilds a representative once, for the shape, the search and
// Config.ObserveTrace.
func (j *fetchJob) storeCompactTrace(index int) error {
	source, c := j.windows[index], &j.compact
	if j.merger.needsShape {
		data, err := c.expandTrace()
		if err == nil {
			err = j.merger.addToShape(data)
		}
		if err != nil {
			return err
		}
		if j.terms.HasRoom() {
			j.terms.AddTrace(source.getKey(), data)
		}
	}
	j.merger.spans.SpanCount = c.spanCount
	j.merger.fetchedBytes.Add(float64(c.size))
	trace, err := j.merger.finishTrace()
	if err != nil {
		return err
	}
	trace.location = j.writer.PutCompactTrace(source.LinkTargets, source.id, c.fragments)
	j.visit(index, trace)
	j.merger.observeChunk(c.size, func() []byte { data, _ := c.expandTrace(); return data }, true, trace.mayBePartial)
	return nil
}
