package verify

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"flowdedup/internal/testkit/loadgen"
)

// archiveSampleSize is about the number of traces that are read from the archive. As many with late spans are added.
const archiveSampleSize = 100

// archiveSample holds traces to read from the archive. It is safe for concurrent use.
type archiveSample struct {
	mutex     sync.Mutex
	traces    []sampledTrace
	lateCount int
}

type sampledTrace struct {
	number loadgen.TraceNumber
	outcome
	// requiredLate and allowedLate bound the late spans, and arrivals covers every delivery.
	requiredLate, allowedLate loadgen.SpanSet
	arrivals                  Range
}

// apiArchive is the field archive of GET /api/v1/status.
type apiArchive struct {
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	Missed []struct {
		From time.Time `json:"from"`
		To   time.Time `json:"to"`
	} `json:"missed"`
}

// isComplete reports whether the archive claims to have all of arrivals.
func (a *apiArchive) isComplete(arrivals Range) bool {
	for _, missed := range a.Missed {
		if missed.From.UnixMilli() <= arrivals.Max && arrivals.Min < missed.To.UnixMilli() {
			return false
		}
	}
	return arrivals.Min >= a.From.UnixMilli()
}

// sampleTrace may add a trace, whose deliveries are sorted, to v.archiveSample.
func (v *verifier) sampleTrace(trace loadgen.TraceNumber, deliveries []delivery, result *outcome) {
	const usualSpanCount = 10
	stride := loadgen.TraceNumber(v.ledger.Totals.AcknowledgedSpans/usualSpanCount/archiveSampleSize | 1)
	if len(result.windows) == 0 || trace%stride != 0 && result.lateSpans.Min == 0 {
		return
	}
	sample := &v.archiveSample
	sample.mutex.Lock()
	defer sample.mutex.Unlock()
	if trace%stride != 0 {
		if sample.lateCount++; sample.lateCount > archiveSampleSize {
			return
		}
	}
	sampled := sampledTrace{number: trace, outcome: *result, arrivals: deliveries[0].arrival}
	sampled.windows = slices.Clone(result.windows)
	isExact := !slices.ContainsFunc(deliveries, func(d delivery) bool { return !d.isAcknowledged })
	for _, current := range deliveries {
		sampled.arrivals.Max = max(sampled.arrivals.Max, current.arrival.Max)
		isLate := current.isAcknowledged && !slices.ContainsFunc(result.windows, func(w window) bool {
			return Range{w.opening.Min, w.opening.Max + v.timing.window - 1}.containsValue(current.arrival.Min)
		})
		if isLate {
			sampled.requiredLate |= current.spans
		}
		if isLate || !isExact && current.arrival.Max >= result.windows[0].opening.Min+v.timing.window {
			sampled.allowedLate |= current.spans
		}
	}
	sample.traces = append(sample.traces, sampled)
}

// checkArchive waits until the nodes have released the logs of the run, reads the sample, and checks the links.
func (v *verifier) checkArchive(ctx context.Context, outcomes outcomeTable) error {
	var status struct {
		Archive apiArchive `json:"archive"`
	}
	releaseMs := v.endMs + v.timing.window + v.timing.getReopenGap()
	err := retryUntil(ctx, v.config.SealTimeout, func() error {
		err := v.client.getJSON(ctx, "/api/v1/status", &status)
		if err == nil && status.Archive.To.UnixMilli() < releaseMs {
			return fmt.Errorf("the archive ends at %s, expected %s", status.Archive.To, formatTime(releaseMs))
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(status.Archive.Missed) > 0 && !v.config.HasFaults {
		v.violations.addViolation(RuleArchive, "the archive has missed %v without a fault", status.Archive.Missed)
	}
	for index, trace := range v.archiveSample.traces {
		hint := []string{"", "time=" + formatTime(trace.arrivals.Min)}[index%2]
		isComplete := status.Archive.isComplete(trace.arrivals)
		if err := v.checkArchivedTrace(ctx, &trace, hint, isComplete); err != nil {
			v.violations.addViolation(RuleArchive, "trace %s: %v", v.getTraceID(trace.number), err)
		} else if isComplete {
			v.ledger.Totals.ArchivedTraces++
		}
	}
	v.checkArchivedLinks(ctx, &status.Archive, outcomes)
	return ctx.Err()
}

// checkArchivedTrace accepts a missing trace and missing late spans unless isComplete, but never a partial trace.
func (v *verifier) checkArchivedTrace(ctx context.Context, trace *sampledTrace, hint string, isComplete bool) error {
	queries, candidates := []string{hint}, [][]window{trace.windows}
	for index, certain := range trace.windows[:trace.certainCount] {
		if len(trace.windows) > 1 && trace.certainCount == len(trace.windows) && certain.opening.Min == certain.opening.Max {
			queries = append(queries, "window_start="+formatTime(certain.opening.Min))
			candidates = append(candidates, trace.windows[index:index+1])
		}
	}
	for index, query := range queries {
		read, isFound, err := v.readSpans(ctx, trace.number, "?recover=true&"+query)
		switch {
		case err != nil:
			return err
		case !isFound && isComplete && trace.windowCount.Min > 0:
			return fmt.Errorf("it is not found with %q, possible windows are %v", query, candidates[index])
		case isFound && !read.isAmong(candidates[index]):
			return fmt.Errorf("it has span set %b with %q, possible windows are %v", read.spans, query, candidates[index])
		}
	}
	late, _, err := v.readSpans(ctx, trace.number, "/late?"+hint)
	if err == nil && (late.spans&^trace.allowedLate != 0 || isComplete && trace.requiredLate&^late.spans != 0) {
		return fmt.Errorf("it has the late span set %b, expected %b to %b", late.spans, trace.requiredLate, trace.allowedLate)
	}
	return err
}

// readSpans reads the route of trace that ends in suffix, and compares the spans with the generated ones.
func (v *verifier) readSpans(
	ctx context.Context, trace loadgen.TraceNumber, suffix string,
) (read member, isFound bool, err error) {
	id := v.getTraceID(trace)
	var data []byte
	err = retryUntil(ctx, v.config.SealTimeout, func() error {
		err := v.client.readResponse(ctx, "/api/v1/traces/"+id.String()+suffix, func(body io.Reader) (err error) {
			data, err = io.ReadAll(body)
			return err
		})
		if isFound = err == nil; err != nil && strings.Contains(err.Error(), "HTTP status 404") {
			return nil
		}
		return err
	})
	if !isFound {
		return member{}, false, err
	}
	members, err := v.decodeTraces([]hexID{id}, data)
	if err != nil {
		return member{}, false, err
	}
	return members[0], true, nil
}
