package materialize

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"flowdedup/internal/host"
	"flowdedup/internal/registry"
	"flowdedup/internal/stream"
)

const (
	// minFetchSpans limits the spans in one fetch, unless a single trace has more or the fetcher's memory
	// budget allows more, at bytesPerSpan.
	minFetchSpans = 32 << 10
	maxFetchSpans = 512 << 10
	bytesPerSpan  = 1 << 10
	// minFetchSize is the size limit of a fetch, in bytes, under the smallest memory budget.
	minFetchSize = 16 << 20
	// An idle fetcher delays a job of at least minGatherTraces by a fraction of a report interval,
	// because the node's other shards are about to submit jobs for the same requests.
	minGatherTraces = 32
	gatherDivisor   = 20
	// The traversals of large groups end further apart than the lookups of claims.
	minLongGatherTraces = 4096
	longGatherDivisor   = 4
)

// fetcher fetches one class of traces for all shards that a node leads, oldest first. Shards then
// share the decompression of each request, and a burst occupies one core of the node at most.
type fetcher struct {
	*Service
	jobs      chan *fetchJob
	spanLimit int
	sizeLimit int
	// pending is in the order of compareItems.
	pending []fetchItem
	// shapes is nil if the traces need no shapes.
	shapes *shapeCache
}

// traceVisitor receives the index of a window and its trace, which is nil if spans were declared lost.
// trace is valid only during the call.
type traceVisitor func(index int, trace *storedTrace)

type fetchJob struct {
	lifetime context.Context
	writer   *registry.Writer
	items    []fetchItem
	visit    traceVisitor
	// remainingCount counts the windows that are not visited. It is zero after an error.
	remainingCount int
	largeIndexes   []int
	result         chan error
}

type fetchItem struct {
	window
	job   *fetchJob
	index int
}

func compareItems(a, b fetchItem) int { return a.getKey().Compare(b.getKey()) }

func newFetcher(service *Service, memoryBudget int64, shapes *shapeCache) *fetcher {
	spanLimit := int(min(max(memoryBudget/bytesPerSpan, minFetchSpans), maxFetchSpans))
	return &fetcher{
		Service: service, jobs: make(chan *fetchJob, service.settings.ShardCount), shapes: shapes, spanLimit: spanLimit,
		sizeLimit: min(2*spanLimit*bytesPerSpan, max(int(service.config.MemoryBudget), minFetchSize)),
	}
}

// storeTraces passes the traces of windows to writer and to visit, on the fetcher's goroutine. After
// an error that goroutine may still use both, so the caller must discard what they reference. It omits
// the large traces, which would delay the other jobs, and returns their indexes for storeLargeTrace.
func (f *fetcher) storeTraces(
	ctx context.Context, writer *registry.Writer, windows []window, visit traceVisitor,
) (largeIndexes []int, err error) {
	job := &fetchJob{lifetime: ctx, writer: writer, visit: visit, result: make(chan error, 1)}
	for index, source := range windows {
		if source.SpanCount > maxBatchedTraceSpans {
			job.largeIndexes = append(job.largeIndexes, index)
		} else {
			job.items = append(job.items, fetchItem{window: source, job: job, index: index})
		}
	}
	if job.remainingCount = len(job.items); job.remainingCount == 0 {
		return job.largeIndexes, nil
	}
	for jobs := f.jobs; ; jobs = nil {
		select {
		case jobs <- job:
		case err := <-job.result:
			return job.largeIndexes, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (f *fetcher) runJobs(ctx context.Context) {
	for ctx.Err() == nil {
		if len(f.pending) == 0 {
			f.pending = nil
			select {
			case job := <-f.jobs:
				if f == f.linkFetcher && len(job.items) >= minLongGatherTraces {
					_ = host.Sleep(ctx, f.settings.ReportInterval/longGatherDivisor)
				} else if len(job.items) >= minGatherTraces {
					_ = host.Sleep(ctx, f.settings.ReportInterval/gatherDivisor)
				}
				f.addJobs(job)
			case <-ctx.Done():
			}
		}
		if len(f.jobs) > 0 {
			f.addJobs(<-f.jobs)
		}
		f.fetchBatch(ctx)
	}
}

// addJobs adds the items of first and of the queued jobs to pending.
func (f *fetcher) addJobs(first *fetchJob) {
	f.pending = append(f.pending, first.items...)
	for len(f.jobs) > 0 {
		f.pending = append(f.pending, (<-f.jobs).items...)
	}
	slices.SortFunc(f.pending, compareItems)
}

// takeBatch removes the oldest items from pending. It returns their distinct traces, each with its items.
func (f *fetcher) takeBatch() (locations []stream.TraceLocation, items [][]fetchItem, jobs []*fetchJob) {
	for spanCount := 0; spanCount < f.spanLimit && len(f.pending) > 0; f.pending = f.pending[1:] {
		item := f.pending[0]
		if item.job.remainingCount == 0 || item.job.lifetime.Err() != nil {
			continue
		}
		if len(items) == 0 || compareItems(item, items[len(items)-1][0]) != 0 {
			locations = append(locations, stream.TraceLocation{ID: item.id, Positions: item.Positions})
			items, spanCount = append(items, nil), spanCount+item.SpanCount
		}
		items[len(items)-1] = append(items[len(items)-1], item)
		if !slices.Contains(jobs, item.job) {
			jobs = append(jobs, item.job)
		}
	}
	return locations, items, jobs
}

func (f *fetcher) fetchBatch(ctx context.Context) {
	locations, items, jobs := f.takeBatch()
	f.storeBatch(ctx, locations, items, jobs)
}

// storeBatch fetches and stores a result of takeBatch. The size of a trace is unknown until it is fetched, so
// it halves a batch of large spans until each part fits in memory.
func (f *fetcher) storeBatch(
	ctx context.Context, locations []stream.TraceLocation, items [][]fetchItem, jobs []*fetchJob,
) {
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(job *fetchJob) bool { return job.remainingCount == 0 })
	if len(jobs) == 0 {
		return
	}
	results, err := f.config.Streams.FetchTraces(ctx, locations, f.sizeLimit)
	if middle := len(locations) / 2; errors.Is(err, stream.ErrTooLarge) && middle > 0 {
		f.storeBatch(ctx, locations[:middle], items[:middle], jobs)
		f.storeBatch(ctx, locations[middle:], items[middle:], jobs)
		return
	} else if errors.Is(err, stream.ErrTooLarge) {
		err = nil
		for item := range takeItems(items[0]) {
			item.job.largeIndexes = append(item.job.largeIndexes, item.index)
		}
	}
	jobErrors, merger := map[*fetchJob]error{}, &traceMerger{Service: f.Service, shapes: f.shapes}
	for index := 0; index < len(results) && err == nil; index++ {
		if err := merger.storeTrace(items[index], results[index]); err != nil {
			for _, item := range items[index] {
				jobErrors[item.job] = err
			}
		}
	}
	stream.ReleaseTraces(results)
	var flushes sync.WaitGroup
	for _, job := range jobs {
		flushes.Go(func() { job.finishBatch(cmp.Or(err, jobErrors[job])) })
	}
	flushes.Wait()
}

// storeTrace passes a trace that was fetched in one chunk to the jobs of its items.
func (m *traceMerger) storeTrace(items []fetchItem, fetched stream.FetchedTrace) error {
	m.config.Gate.YieldToRequests()
	m.beginTrace(items[0].window)
	data, err := m.mergeChunk(fetched)
	if err != nil {
		return err
	}
	trace, err := m.finishTrace()
	if err != nil {
		return err
	}
	for item := range takeItems(items) {
		if trace != nil {
			trace.location = item.job.writer.PutTrace(item.LinkTargets, data)
		}
		item.job.visit(item.index, trace)
	}
	return nil
}

// takeItems yields the items whose jobs have not failed, and counts them as visited.
func takeItems(items []fetchItem) iter.Seq[fetchItem] {
	return func(yield func(fetchItem) bool) {
		for _, item := range items {
			if item.job.remainingCount == 0 {
				continue
			}
			if item.job.remainingCount--; !yield(item) {
				return
			}
		}
	}
}

// finishBatch delivers the job's result if it is complete or has failed with err. Otherwise it
// flushes the writer.
func (j *fetchJob) finishBatch(err error) {
	if err == nil && j.remainingCount > 0 {
		err = j.writer.Flush(j.lifetime)
	}
	if err != nil || j.remainingCount == 0 {
		j.remainingCount = 0
		j.result <- err
	}
}
