package materialize

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/platform/hashsort"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

const (
	// A batch has up to one span for each bytesPerSpan of the memory budget, unless a single trace has more, because
	// larger ones share more requests. maxScheduledFetchSpans limits a batch of claims that are on schedule.
	maxScheduledFetchSpans = 32 << 10
	maxFetchSpans          = 512 << 10
	bytesPerSpan           = 1 << 10
	// maxConcurrentBatches limits the batches of a backlog that are in memory, under the largest memory budget.
	maxConcurrentBatches = 2
	// timePerTrace is the approximate time in which one core of a busy node stores a trace.
	timePerTrace = 50 * time.Microsecond
	// An idle fetcher delays a job of at least minSharedTraces by up to a fraction of a report interval, because the
	// node's other shards are about to submit jobs for the same requests.
	minSharedTraces = 16
	gatherDivisor   = 20
)

// fetcher fetches one class of traces for all shards that a node leads, oldest first, so that the shards share the
// read of each request. While it is on schedule, it occupies one core of the node at most. A backlog gets
// a core for each shard, and its next batch is fetched meanwhile if the memory budget allows.
type fetcher struct {
	*Service
	jobs      chan *fetchJob
	spanLimit int
	// A batch of a backlog takes one of the slotCount slots, and any other batch takes all.
	slots     *semaphore.Weighted
	slotCount int64
	// pending is in the order of compareItems.
	pending    []fetchItem
	isForLinks bool
}

type fetchItem struct {
	window
	// start is window.Start, which would cost a cache miss in each comparison.
	start model.Time
	job   *fetchJob
	index int
}

func compareItems(a, b fetchItem) int {
	if a.start != b.start {
		return cmp.Compare(a.start, b.start)
	}
	return a.id.Compare(b.id)
}

func newFetcher(service *Service, isForLinks bool) *fetcher {
	spanLimit := int(min(service.config.MemoryBudget/bytesPerSpan, maxFetchSpans))
	slotCount := min(max(service.config.MemoryBudget/(2*maxScheduledFetchSpans*bytesPerSpan), 1), maxConcurrentBatches)
	return &fetcher{
		Service: service, jobs: make(chan *fetchJob, service.settings.ShardCount), isForLinks: isForLinks,
		spanLimit: spanLimit, slots: semaphore.NewWeighted(slotCount), slotCount: slotCount,
	}
}

func (f *fetcher) runJobs(ctx context.Context) {
	var batches sync.WaitGroup
	defer batches.Wait()
	for {
		if len(f.pending) == 0 {
			f.pending = nil
			select {
			case job := <-f.jobs:
				f.addJobs(gatherJobs(ctx, f.Service, f.jobs, job, len(job.items)))
			case <-ctx.Done():
				return
			}
		}
		isBehind, weight := f.isBehind(), f.slotCount
		if isBehind {
			weight = 1
		}
		if f.slots.Acquire(ctx, weight) != nil {
			return
		}
		f.addJobs(nil)
		items := f.takeBatch(isBehind)
		batches.Go(func() {
			defer f.slots.Release(weight)
			f.fetchBatch(ctx, items, isBehind)
		})
	}
}

// isBehind reports whether the oldest job's successor is due, or more is pending than one core stores before then.
func (f *fetcher) isBehind() bool {
	dueAt := f.pending[0].job.newestStart.Add(f.settings.Window + f.settings.ReportInterval)
	return f.config.Metadata.GetTime().Add(time.Duration(len(f.pending))*timePerTrace) > dueAt
}

// gatherJobs returns first, which has traceCount traces, and the jobs that the node's other shards submit soon after
// it.
func gatherJobs[Job any](ctx context.Context, s *Service, submitted <-chan Job, first Job, traceCount int) []Job {
	timer := time.NewTimer(s.settings.ReportInterval / gatherDivisor)
	defer timer.Stop()
	jobs := []Job{first}
	for len(submitted) > 0 || traceCount >= minSharedTraces && len(jobs) < int(s.ledShardCount.Load()) {
		select {
		case job := <-submitted:
			jobs = append(jobs, job)
		case <-timer.C:
			return jobs
		case <-ctx.Done():
			return jobs
		}
	}
	return jobs
}

// addJobs adds the items of jobs and of the queued jobs to pending.
func (f *fetcher) addJobs(jobs []*fetchJob) {
	for len(f.jobs) > 0 {
		jobs = append(jobs, <-f.jobs)
	}
	for _, job := range jobs {
		f.pending = append(f.pending, job.items...)
	}
	if len(jobs) > 0 {
		hashsort.Sort(f.pending, func(item *fetchItem) uint64 { return uint64(item.start) }, compareItems)
	}
}

// takeBatch removes the oldest items from pending and returns them.
func (f *fetcher) takeBatch(isBehind bool) (items []fetchItem) {
	count, spanLimit := 0, min(f.spanLimit, maxScheduledFetchSpans)
	if isBehind || f.isForLinks {
		spanLimit = f.spanLimit
	}
	for spanCount := 0; spanCount < spanLimit && count < len(f.pending); count++ {
		if isNewTrace(f.pending, count) {
			spanCount += f.pending[count].SpanCount
		}
	}
	items, f.pending = f.pending[:count], f.pending[count:]
	return items
}

// isNewTrace reports whether the item at index is the first of its trace, which several shards may need.
func isNewTrace(items []fetchItem, index int) bool {
	return index == 0 || compareItems(items[index-1], items[index]) != 0
}

// fetchBatch fetches the traces of items, and returns when their jobs have consumed them. The size of a trace is
// unknown until it is fetched, so it halves a batch of large spans until each part fits in memory.
func (f *fetcher) fetchBatch(ctx context.Context, items []fetchItem, isParallel bool) {
	items = slices.DeleteFunc(items, func(item fetchItem) bool { return item.job.lifetime.Err() != nil })
	if len(items) == 0 {
		return
	}
	locations, traceIndexes := make([]stream.TraceLocation, 0, len(items)), make([]int, len(items))
	for index, item := range items {
		if isNewTrace(items, index) {
			locations = append(locations, stream.TraceLocation{ID: item.id, Positions: item.Positions})
		}
		traceIndexes[index] = len(locations) - 1
	}
	traces, err := f.config.Streams.FetchCompactTraces(ctx, locations, f.getSizeLimit(items))
	if errors.Is(err, stream.ErrTooLarge) && len(locations) > 1 {
		middle := slices.Index(traceIndexes, len(locations)/2)
		f.fetchBatch(ctx, items[:middle], isParallel)
		f.fetchBatch(ctx, items[middle:], isParallel)
		return
	}
	defer stream.ReleaseTraces(traces)
	var results []*fetchResult
	resultsByJob := map[*fetchJob]*fetchResult{}
	for index, item := range items {
		result := resultsByJob[item.job]
		if result == nil {
			result = &fetchResult{job: item.job, traces: traces, err: err, consumed: make(chan struct{})}
			resultsByJob[item.job], results = result, append(results, result)
		}
		result.entries = append(result.entries, resultEntry{windowIndex: item.index, traceIndex: traceIndexes[index]})
	}
	deliverResults(results, isParallel)
}

// getSizeLimit returns the size limit for fetching items. The largest trace does not raise it, so that one which
// would delay the others is stored apart.
func (f *fetcher) getSizeLimit(items []fetchItem) int {
	spanCount, maxSpanCount := 0, 0
	for _, item := range items {
		spanCount, maxSpanCount = spanCount+item.SpanCount, max(maxSpanCount, item.SpanCount)
	}
	return f.getFetchSizeLimit(spanCount - maxSpanCount)
}

func (s *Service) getFetchSizeLimit(spanCount int) int {
	return min(2*max(spanCount, maxScheduledFetchSpans)*bytesPerSpan, int(s.config.MemoryBudget))
}

func deliverResults(results []*fetchResult, isParallel bool) {
	var deliveries errgroup.Group
	if !isParallel {
		deliveries.SetLimit(1)
	}
	for _, result := range results {
		deliveries.Go(func() error {
			select {
			case result.job.results <- result:
				<-result.consumed
			case <-result.job.lifetime.Done():
			}
			return nil
		})
	}
	_ = deliveries.Wait() // No delivery fails.
}
