package materialize

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/compact"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/counters"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/stream"
)

const (
	// spansPerExample estimates the spans that a trace has in one request.
	spansPerExample = 4
	// maxSpanNameSize is the number of bytes of a span name that a traffic series keeps.
	maxSpanNameSize = 256
)

// namingJob asks runNaming to read the examples of one shard.
type namingJob struct {
	unnamed []counters.Unnamed
	// result has room for the one error.
	result chan error
}

// runTrafficNames names the shard's new traffic counters, until an error occurs. Their examples are mostly in new
// flows, so it starts together with runClaims, and the holders read a request once for both.
func (w *worker) runTrafficNames(ctx context.Context) error {
	for {
		err := w.shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
			return state.UnnamedFrom != 0 && state.UnnamedFrom < state.Progress.Reported
		})
		if err != nil {
			return err
		}
		list := w.shard.ListUnnamedTraffic()
		job := namingJob{unnamed: list.Counters, result: make(chan error, 1)}
		for jobs, isDone := w.namingJobs, false; !isDone; jobs = nil {
			select {
			case jobs <- job:
			case err = <-job.result:
				isDone = true
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err == nil {
			err = w.shard.NameTraffic(ctx, list)
		}
		if err != nil {
			return err
		}
	}
}

// runNaming reads the examples of the shards that this node leads together, because a fragment can have the spans of
// many services.
func (s *Service) runNaming(ctx context.Context) {
	for {
		var jobs []namingJob
		select {
		case job := <-s.namingJobs:
			jobs = gatherJobs(ctx, s, s.namingJobs, job, len(job.unnamed))
		case <-ctx.Done():
			return
		}
		err := s.readExamples(ctx, s.groupExamples(jobs))
		for _, job := range jobs {
			job.result <- err
		}
	}
}

// groupExamples returns the counters of each retained example, the oldest first.
func (s *Service) groupExamples(jobs []namingJob) (groups [][]*counters.Unnamed) {
	var sorted []*counters.Unnamed
	watermark := s.config.Metadata.GetState().GetBodyWatermark()
	for _, job := range jobs {
		for index := range job.unnamed {
			if position := job.unnamed[index].Example.Position; position.Stream != 0 && position.Epoch >= watermark {
				sorted = append(sorted, &job.unnamed[index])
			}
		}
	}
	slices.SortFunc(sorted, func(a, b *counters.Unnamed) int {
		left, right := &a.Example, &b.Example
		if left.Position.Epoch != right.Position.Epoch {
			return cmp.Compare(left.Position.Epoch, right.Position.Epoch)
		}
		if left.TraceID != right.TraceID {
			return left.TraceID.Compare(right.TraceID)
		}
		return cmp.Or(cmp.Compare(left.Position.Stream, right.Position.Stream),
			cmp.Compare(left.Position.Ordinal, right.Position.Ordinal))
	})
	for from, to := 0, 0; from < len(sorted); from = to {
		for to < len(sorted) && sorted[to].Example == sorted[from].Example {
			to++
		}
		groups = append(groups, sorted[from:to])
	}
	return groups
}

// readExamples takes a result of groupExamples. It halves one whose fragments are too large.
func (s *Service) readExamples(ctx context.Context, groups [][]*counters.Unnamed) error {
	locations := make([]stream.TraceLocation, len(groups))
	for index, group := range groups {
		example := &group[0].Example
		locations[index] = stream.TraceLocation{ID: example.TraceID, Positions: []model.Position{example.Position}}
	}
	traces, err := s.config.Streams.FetchCompactTraces(ctx, locations, s.getFetchSizeLimit(spansPerExample*len(groups)))
	if errors.Is(err, stream.ErrTooLarge) && len(groups) > 1 {
		if err := s.readExamples(ctx, groups[:len(groups)/2]); err != nil {
			return err
		}
		return s.readExamples(ctx, groups[len(groups)/2:])
	}
	if errors.Is(err, stream.ErrTooLarge) {
		var release func()
		if release, err = s.reserveChunk(ctx, stream.AnyFragmentSize); err == nil {
			defer release()
			traces, err = s.config.Streams.FetchCompactTraces(ctx, locations, stream.AnyFragmentSize)
		}
	}
	if err != nil {
		return err
	}
	defer stream.ReleaseTraces(traces)
	reader := nameReader{identity: s.config.Metadata.GetState().Identity, spans: map[soughtSpan][2]string{}}
	for index, trace := range traces {
		s.config.Gate.YieldToRequests()
		if err := reader.setNames(groups[index], trace); err != nil {
			s.config.Logger.Warn("cannot read the names of logged spans", "error", err)
		}
	}
	return nil
}

// soughtSpan is a result of counters.Unnamed.GetSoughtSpan.
type soughtSpan struct {
	service summary.ServiceHash
	label   uint64
}

// nameReader keeps its buffers between examples.
type nameReader struct {
	identity  model.IdentityHistory
	trace     compactTrace
	describer otlp.Describer
	// spans has the service and the name of the current example's spans.
	spans map[soughtSpan][2]string
}

// setNames sets the results of the counters whose example is fetched.
func (r *nameReader) setNames(group []*counters.Unnamed, fetched stream.FetchedTrace) (err error) {
	if fetched.IsLost {
		return nil
	}
	defer r.moveNames(group)
	data := fetched.Fragments[0]
	if compact.IsFragment(data) {
		if err := r.trace.decodeFragments(group[0].Example.TraceID, fetched); err != nil {
			return err
		}
		data, err = r.trace.expandTrace()
		if err != nil {
			return err
		}
	}
	service := summary.NewService("")
	return r.describer.VisitSpans(data, r.identity.GetRules(group[0].Example.RulesFrom), func(span *otlp.SpanDescription) {
		if span.Service != service.Name {
			service = summary.NewTruncatedService([]byte(span.Service))
		}
		r.spans[soughtSpan{service.Hash, 0}] = [2]string{service.Name}
		name := span.Operation[:min(len(span.Operation), maxSpanNameSize)]
		r.spans[soughtSpan{service.Hash, span.Label}] = [2]string{service.Name, name}
	})
}

func (r *nameReader) moveNames(group []*counters.Unnamed) {
	const maxClearedLength = 256
	for _, target := range group {
		service, label := target.GetSoughtSpan()
		names, isFound := r.spans[soughtSpan{service, label}]
		target.IsRead, target.IsFound, target.ServiceName, target.SpanName = true, isFound, names[0], strings.Clone(names[1])
	}
	if len(r.spans) > maxClearedLength {
		r.spans = map[soughtSpan][2]string{} // Clearing takes time in proportion to the capacity.
	}
	clear(r.spans)
}
