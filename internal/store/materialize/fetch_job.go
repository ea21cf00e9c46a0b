package materialize

import (
	"context"
	"errors"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/stream"
)

// traceVisitor receives the index of a window and its trace, which is nil if spans were declared lost.
// trace is valid only during the call.
type traceVisitor func(index int, trace *storedTrace)

// fetchJob is one call of storeTraces.
type fetchJob struct {
	lifetime    context.Context
	items       []fetchItem
	newestStart model.Time
	results     chan *fetchResult

	// Only the caller's goroutine uses the remaining fields.
	windows      []window
	writer       *registry.Writer
	visit        traceVisitor
	merger       traceMerger
	largeIndexes []int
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

// storeTraces passes each trace of windows to writer and to visit. It omits the large traces, which would delay
// the other jobs, and returns their indexes for storeLargeTrace.
func (f *fetcher) storeTraces(
	ctx context.Context, windows []window, writer *registry.Writer, visit traceVisitor,
) (largeIndexes []int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	job := &fetchJob{
		lifetime: ctx, items: make([]fetchItem, 0, len(windows)), newestStart: getNewestStart(windows),
		results: make(chan *fetchResult), windows: windows, writer: writer, visit: visit,
		merger: traceMerger{Service: f.Service, needsShape: !f.isForLinks, canJoin: true},
	}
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
			if err = job.consumeResult(result); err == nil && remainingCount > 0 {
				err = writer.Flush(ctx)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return job.largeIndexes, err
}

func (j *fetchJob) consumeResult(result *fetchResult) error {
	defer close(result.consumed)
	for index, entry := range result.entries {
		err := result.err
		if errors.Is(err, stream.ErrTooLarge) {
			j.largeIndexes, err = append(j.largeIndexes, entry.windowIndex), nil
		} else if err == nil {
			otlp.PrefetchFragments(result.traces[result.entries[min(index+1, len(result.entries)-1)].traceIndex].Fragments)
			err = j.storeTrace(entry.windowIndex, result.traces[entry.traceIndex])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// storeTrace stores the window at index, whose trace was fetched in one chunk.
func (j *fetchJob) storeTrace(index int, fetched stream.FetchedTrace) error {
	j.merger.config.Gate.YieldToRequests()
	j.merger.beginTrace(j.windows[index])
	data, err := j.merger.mergeChunk(fetched)
	if err != nil {
		return err
	}
	trace, err := j.merger.finishTrace()
	if err != nil {
		return err
	}
	if trace != nil {
		trace.location = j.writer.PutTrace(j.windows[index].LinkTargets, data)
	}
	j.visit(index, trace)
	j.merger.observeChunk(data, true, trace != nil && trace.mayBePartial)
	return nil
}
