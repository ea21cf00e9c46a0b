package materialize

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"flowdedup/internal/host"
	"flowdedup/internal/otlp"
	"flowdedup/internal/registry"
	"flowdedup/internal/stream"
)

const (
	// minFetchSpans limits the spans in one fetch, unless a single trace has more or the fetcher's memory
	// budget allows more, at bytesPerSpan.
	minFetchSpans = 32 << 10
	maxFetchSpans = 512 << 10
	bytesPerSpan  = 1 << 10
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
	// pending is in the order of compareItems.
	pending []fetchItem
	// shapes is for the visitors of the jobs.
	shapes shapeCache
}

// traceVisitor receives the index of a window, its trace and the trace's location. trace is valid only
// during the call. If spans were declared lost, it is nil and nothing was stored.
type traceVisitor func(index int, trace *otlp.Trace, location registry.Location) error

type fetchJob struct {
	lifetime context.Context
	writer   *registry.Writer
	windows  []window
	visit    traceVisitor
	// remainingCount counts the windows that are not visited. It is zero after an error.
	remainingCount int
	result         chan error
}

type fetchItem struct {
	window
	job   *fetchJob
	index int
}

func compareItems(a, b fetchItem) int { return a.getKey().Compare(b.getKey()) }

func newFetcher(service *Service, memoryBudget int64) *fetcher {
	return &fetcher{
		Service: service, jobs: make(chan *fetchJob, service.settings.ShardCount),
		spanLimit: int(min(max(memoryBudget/bytesPerSpan, minFetchSpans), maxFetchSpans)),
	}
}

// storeTraces passes the traces of windows to writer and to visit, on the fetcher's goroutine. After
// an error that goroutine may still use both, so the caller must discard what they reference.
func (f *fetcher) storeTraces(
	ctx context.Context, writer *registry.Writer, windows []window, visit traceVisitor,
) error {
	if len(windows) == 0 {
		return nil
	}
	job := &fetchJob{
		lifetime: ctx, writer: writer, windows: windows, visit: visit,
		remainingCount: len(windows), result: make(chan error, 1),
	}
	for jobs := f.jobs; ; jobs = nil {
		select {
		case jobs <- job:
		case err := <-job.result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f *fetcher) runJobs(ctx context.Context) {
	for ctx.Err() == nil {
		if len(f.pending) == 0 {
			f.pending = nil
			select {
			case job := <-f.jobs:
				if f == f.linkFetcher && len(job.windows) >= minLongGatherTraces {
					_ = host.Sleep(ctx, f.settings.ReportInterval/longGatherDivisor)
				} else if len(job.windows) >= minGatherTraces {
					_ = host.Sleep(ctx, f.settings.ReportInterval/gatherDivisor)
				}
				f.addJob(job)
			case <-ctx.Done():
			}
		}
		for len(f.jobs) > 0 {
			f.addJob(<-f.jobs)
		}
		f.fetchBatch(ctx)
	}
}

func (f *fetcher) addJob(job *fetchJob) {
	for index, source := range job.windows {
		f.pending = append(f.pending, fetchItem{window: source, job: job, index: index})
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
	const maxBytesPerSpan = 2 * bytesPerSpan
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(job *fetchJob) bool { return job.remainingCount == 0 })
	if len(jobs) == 0 {
		return
	}
	results, fetchError := f.config.Streams.FetchTraces(ctx, locations, f.spanLimit*maxBytesPerSpan)
	if middle := len(locations) / 2; errors.Is(fetchError, stream.ErrTooLarge) {
		f.storeBatch(ctx, locations[:middle], items[:middle], jobs)
		f.storeBatch(ctx, locations[middle:], items[middle:], jobs)
		return
	}
	jobErrors := map[*fetchJob]error{}
	for index := 0; index < len(results) && fetchError == nil; index++ {
		trace, err := f.mergeTrace(items[index][0].window, results[index])
		for _, item := range items[index] {
			jobErrors[item.job] = cmp.Or(jobErrors[item.job], err)
			if jobErrors[item.job] == nil && item.job.remainingCount > 0 {
				jobErrors[item.job] = item.job.storeTrace(item.index, trace)
			}
		}
	}
	var flushes sync.WaitGroup
	for _, job := range jobs {
		flushes.Go(func() { job.finishBatch(cmp.Or(fetchError, jobErrors[job])) })
	}
	flushes.Wait()
}

// mergeTrace returns nil if spans are lost. None are if a client's retry has repeated the lost request.
func (s *Service) mergeTrace(source window, fetched stream.FetchedTrace) (*otlp.Trace, error) {
	trace, err := otlp.MergeFragments(fetched.Fragments)
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", source.id, err)
	}
	if fetched.IsLost && trace.SpanCount != source.SpanCount {
		s.lostTraces.Inc()
		return nil, nil
	}
	if trace.SpanCount < source.SpanCount {
		return nil, fmt.Errorf("trace %s has %d spans, expected at least %d", source.id, trace.SpanCount, source.SpanCount)
	}
	s.fetchedBytes.Add(float64(len(trace.Data)))
	return &trace, nil
}

func (j *fetchJob) storeTrace(index int, trace *otlp.Trace) error {
	var location registry.Location
	if j.remainingCount--; trace != nil {
		location = j.writer.PutTrace(trace.LinkTargets, trace.Data)
	}
	return j.visit(index, trace, location)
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
