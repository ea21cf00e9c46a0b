package verify

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/testkit/loadgen"
)

const (
	testWindow   = 2 * time.Second
	testBucket   = 5 * time.Second
	testLookback = 10 * time.Second
	// testClockOffset is the difference between the reference server's clock and the client's.
	testClockOffset = 37*time.Minute + 1234*time.Millisecond
)

func getTestTagKeys() []string { return []string{"otel.status_code", "rpc.grpc.status_code"} }

func (id hexID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

func (d duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// referenceTrace is one window of a trace ID.
type referenceTrace struct {
	id                   hexID
	opening, lastArrival time.Time
	spans, lateSpans     []resolvedSpan
	links                []hexID
	linkedMembers        []*referenceTrace // of the last read, since a group only grows
	fingerprint          hexID
	forest               *forest
	labels               *FlowLabels
	// duration is negative if the trace has none.
	duration time.Duration
}

// referenceRecord is a record before its members are encoded.
type referenceRecord struct {
	apiRecord
	members, repeats []*referenceTrace
}

// defect changes the behaviour of a referenceServer.
type defect struct {
	// mergesWindows puts every window of a trace ID into the traces of a record.
	mergesWindows bool
	// editRecords changes the records of each read.
	editRecords func(records []referenceRecord, isSealed bool) []referenceRecord
	// editSpan changes each returned span.
	editSpan func(resolvedSpan)
	// editTraffic changes the counts of each scrape.
	editTraffic func(*referenceTraffic)
	// editIdentity changes the settings that are applied, but not those that are reported.
	editIdentity func(*apiIdentity)
	// Fractions of the requests.
	lostFraction, savedRefusalFraction  float64
	lateCountError, lateErrorCountError int64
	windowError, sealDelay              time.Duration
	// delaysOnlyIncomplete limits sealDelay to the buckets that have an incomplete shape.
	delaysOnlyIncomplete bool
	// clockStep is added to the time by which buckets are listed and expire, once the first bucket has ended.
	clockStep time.Duration
	// failingHost fails every read of records.
	failingHost string
}

// referenceServer is a direct in-memory implementation of docs/guarantees.md, with injectable defects.
type referenceServer struct {
	defect
	// Fractions of the attempts that fail in ways that the guarantees allow.
	refusalFraction, unknownFraction float64
	identities                       identityHistory
	// extraLateCount is the number of late spans of extraLateService that arrive during the run.
	extraLateService string
	extraLateCount   int64

	mutex                     sync.Mutex
	random                    *rand.Rand
	traces                    []*referenceTrace
	windows                   map[hexID][]*referenceTrace
	sources                   map[hexID][]*referenceTrace // by the target of a link
	lateCount, lateErrorCount int64
}

func getClusterTime() time.Time { return time.Now().Add(testClockOffset).Truncate(time.Millisecond) }

func (s *referenceServer) Send(_ context.Context, _ int, body []byte) loadgen.Response {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
	if err != nil {
		return loadgen.Response{Outcome: loadgen.OutcomeRejected, Err: err}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.random.Float64() < s.savedRefusalFraction:
		s.saveRequest(traces)
		fallthrough
	case s.random.Float64() < s.refusalFraction:
		return loadgen.Response{Outcome: loadgen.OutcomeRefused, RetryDelay: time.Second, Err: errors.New("refused")}
	case s.random.Float64() < s.unknownFraction:
		s.saveUnknownRequest(traces)
		return loadgen.Response{Outcome: loadgen.OutcomeUnknown, Err: errors.New("connection reset")}
	case s.random.Float64() >= s.lostFraction:
		s.saveRequest(traces)
	}
	return loadgen.Response{Outcome: loadgen.OutcomeAcknowledged, ArrivalMs: getClusterTime().UnixMilli()}
}

// saveUnknownRequest saves traces now, never, or after a pause that may be long enough to open a second window.
func (s *referenceServer) saveUnknownRequest(traces ptrace.Traces) {
	switch s.random.IntN(3) {
	case 0:
		s.saveRequest(traces)
	case 1:
		time.AfterFunc(time.Duration(s.random.Int64N(int64(2*testLookback))), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.saveRequest(traces)
		})
	}
}

func (s *referenceServer) saveRequest(traces ptrace.Traces) {
	now := getClusterTime()
	for span := range iterateSpans(traces) {
		id := hexID(span.TraceID())
		if known := s.windows[id]; known == nil || now.Sub(known[len(known)-1].lastArrival) > testWindow+testLookback {
			opened := &referenceTrace{id: id, opening: now}
			s.windows[id], s.traces = append(known, opened), append(s.traces, opened)
		}
		trace := s.windows[id][len(s.windows[id])-1]
		trace.lastArrival = now
		if now.Sub(trace.opening) >= testWindow+s.windowError {
			s.lateCount++
			if span.Status().Code() == ptrace.StatusCodeError {
				s.lateErrorCount++
			}
			trace.lateSpans = append(trace.lateSpans, span)
		} else if !containsSpan(trace.spans, span) {
			trace.spans = append(trace.spans, span)
			for _, link := range span.Links().All() {
				target := hexID(link.TraceID())
				trace.links, s.sources[target] = append(trace.links, target), append(s.sources[target], trace)
			}
		}
	}
}

func containsSpan(spans []resolvedSpan, span resolvedSpan) bool {
	return slices.ContainsFunc(spans, func(other resolvedSpan) bool { return other.SpanID() == span.SpanID() })
}

func (s *referenceServer) isClosed(trace *referenceTrace) bool {
	return getClusterTime().Sub(trace.opening) >= testWindow+s.windowError
}

func (s *referenceServer) isSealed(start time.Time) bool {
	delay, isIncomplete := s.sealDelay, func(record referenceRecord) bool { return !record.IsComplete }
	if s.delaysOnlyIncomplete && !slices.ContainsFunc(s.listRecords(start), isIncomplete) {
		delay = 0
	}
	return getClusterTime().Sub(start) >= testBucket+testWindow+s.windowError+delay
}

// listLinkedWindows returns the windows of target that a link from source means.
func (s *referenceServer) listLinkedWindows(source *referenceTrace, target hexID) (linked []*referenceTrace) {
	for _, trace := range s.windows[target] {
		if !trace.opening.After(source.opening) {
			linked = linked[:0]
		}
		if trace.opening.Sub(source.opening) <= testLookback {
			linked = append(linked, trace)
		}
	}
	return linked
}

func (s *referenceServer) listMembers(representative *referenceTrace) []*referenceTrace {
	members := append([]*referenceTrace{representative}, representative.linkedMembers...)
	addMember := func(trace *referenceTrace) {
		if s.isClosed(trace) && !slices.Contains(members, trace) {
			members = append(members, trace)
		}
	}
	for index := 0; index < len(members); index++ { //nolint:intrange // The loop extends members.
		member := members[index]
		for _, target := range member.links {
			for _, linked := range s.listLinkedWindows(member, target) {
				addMember(linked)
			}
		}
		for _, source := range s.sources[member.id] {
			if slices.Contains(s.listLinkedWindows(source, member.id), member) {
				addMember(source)
			}
		}
	}
	representative.linkedMembers = slices.Clone(members[1:])
	return members
}

func (s *referenceServer) identifyTrace(trace *referenceTrace) {
	identity := s.identities.findIdentity(trace.opening.UnixMilli())
	if s.editIdentity != nil {
		s.editIdentity(&identity)
	}
	trace.forest, trace.duration = newForest(trace.spans), -1
	for _, span := range trace.forest.listTimedSpans() {
		trace.duration = max(trace.duration, time.Duration(span.EndTimestamp()-span.StartTimestamp()))
	}
	threshold := identity.findThreshold(trace.duration)
	form, labels := trace.forest.formatCanonicalForm(getTestTagKeys(), identity.MaxSiblingCount, threshold)
	trace.fingerprint, trace.labels = xxh3.HashString128(form).Bytes(), labels
}

func (r *referenceRecord) addDuration(trace *referenceTrace) {
	if seconds := trace.duration.Seconds(); seconds >= 0 {
		r.RootDuration.Bins = append(r.RootDuration.Bins, apiBin{0.99 * seconds, 1.01 * seconds, 1})
	}
}

func (s *referenceServer) listRecords(start time.Time) (records []referenceRecord) {
	for _, trace := range s.traces {
		if !trace.opening.Truncate(testBucket).Equal(start) || !s.isClosed(trace) {
			continue
		}
		if trace.fingerprint == (hexID{}) {
			s.identifyTrace(trace)
		}
		index := slices.IndexFunc(records, func(r referenceRecord) bool { return r.Fingerprint == trace.fingerprint })
		if index >= 0 {
			records[index].OccurrenceCount++
			records[index].addDuration(trace)
			records[index].repeats = append(records[index].repeats, trace)
			continue
		}
		records = append(records, referenceRecord{members: s.listMembers(trace), apiRecord: apiRecord{
			Bucket: start, Fingerprint: trace.fingerprint, IsComplete: trace.forest.isComplete(), TraceID: trace.id,
			WindowStart: trace.opening, StoredAt: trace.opening.Add(testWindow), OccurrenceCount: 1,
			HasExternalParent: trace.forest.hasExternalParent(),
		}})
		records[len(records)-1].addDuration(trace)
	}
	return records
}

func (s *referenceServer) encodeSpans(spans []resolvedSpan) ([]byte, error) {
	traces := ptrace.NewTraces()
	for _, span := range spans {
		if copied := appendSpan(traces, span); s.editSpan != nil {
			s.editSpan(copied)
		}
	}
	return new(ptrace.JSONMarshaler).MarshalTraces(traces)
}

func (s *referenceServer) encodeMembers(record *referenceRecord) (err error) {
	var spans []resolvedSpan
	for _, member := range record.members {
		record.UnresolvedLinks = append(record.UnresolvedLinks, member.links...)
		switch {
		case !slices.Contains(record.TraceIDs, member.id):
			record.TraceIDs, spans = append(record.TraceIDs, member.id), append(spans, member.spans...)
		case s.mergesWindows:
			spans = append(spans, member.spans...)
		default:
			further := apiWindow{TraceID: member.id, WindowStart: member.opening}
			if further.Traces, err = s.encodeSpans(member.spans); err != nil {
				return err
			}
			record.FurtherWindows = append(record.FurtherWindows, further)
		}
	}
	record.UnresolvedLinks = slices.DeleteFunc(record.UnresolvedLinks, func(id hexID) bool {
		return slices.Contains(record.TraceIDs, id)
	})
	record.Traces, err = s.encodeSpans(spans)
	return err
}

func (s *referenceServer) serveRecords(request *http.Request) ([]any, error) {
	start, err := time.Parse(time.RFC3339, request.PathValue("start"))
	if start.Before(s.getRetainedStart()) || request.Host == s.failingHost {
		return nil, errors.New("unreadable")
	}
	records := s.listRecords(start)
	s.judgeRecords(records)
	if s.editRecords != nil && len(records) > 0 {
		records = s.editRecords(records, s.isSealed(start))
	}
	var lines []any
	for _, record := range records {
		if !strings.HasPrefix(record.TraceID.String(), request.URL.Query().Get("trace_id_prefix")) {
			continue
		}
		err = errors.Join(err, s.encodeMembers(&record))
		lines = append(lines, record.apiRecord)
	}
	return lines, err
}

func (s *referenceServer) getSteppedTime() time.Time {
	if getClusterTime().Sub(s.traces[0].opening) < testBucket {
		return getClusterTime()
	}
	return getClusterTime().Add(s.clockStep)
}

func (s *referenceServer) getRetainedStart() time.Time {
	times := []time.Time{s.traces[0].opening, s.getSteppedTime().Add(-s.identities.Retention.Duration)}
	return slices.MaxFunc(times, time.Time.Compare).Truncate(testBucket)
}

func (s *referenceServer) serveLateSpans(*http.Request) ([]any, error) {
	var late []any
	if len(s.traces) > 0 {
		late = append(late, map[string]any{
			"bucket": s.traces[0].opening.Truncate(testBucket), "service": s.extraLateService, "count": s.extraLateCount,
		})
		if s.getRetainedStart().After(s.traces[0].opening) {
			late = nil
		}
	}
	return []any{map[string]any{"late": late}}, nil
}

func (s *referenceServer) serveBuckets(*http.Request) ([]any, error) {
	var buckets []apiBucket
	for start := s.getRetainedStart(); !start.After(s.getSteppedTime()); start = start.Add(testBucket) {
		state := "open"
		if s.isSealed(start) {
			state = "sealed"
		} else if getClusterTime().Sub(start) >= testBucket {
			state = "closing"
		}
		buckets = append(buckets, apiBucket{Start: start, State: state})
	}
	return []any{map[string]any{"buckets": buckets}}, nil
}

func (s *referenceServer) serveStatistics(*http.Request) ([]any, error) {
	const countBeforeRun = 1000
	count, errorCount := countBeforeRun+s.lateCount, countBeforeRun+s.lateErrorCount
	if len(s.traces) > 0 {
		count += s.lateCountError + s.extraLateCount
		errorCount += s.lateErrorCountError
	}
	return []any{map[string]any{"spans_late": count, "spans_late_with_error": errorCount}}, nil
}

func (s *referenceServer) serveSettings(*http.Request) ([]any, error) {
	return []any{map[string]any{
		"window": testWindow.String(), "bucket": testBucket.String(), "lookback": testLookback.String(),
		"tag_keys": getTestTagKeys(), "format_version": 6, "applied": s.identities.Applied,
		"retention": s.identities.Retention,
	}}, nil
}

func (s *referenceServer) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics/traffic", s.serveTraffic)
	for path, listLines := range map[string]func(*http.Request) ([]any, error){
		"config": s.serveSettings, "stats": s.serveStatistics, "buckets": s.serveBuckets,
		"buckets/{start}/representatives": s.serveRecords, "late": s.serveLateSpans,
	} {
		mux.HandleFunc("GET /api/v1/"+path, func(writer http.ResponseWriter, request *http.Request) {
			s.mutex.Lock()
			lines, err := listLines(request)
			s.mutex.Unlock()
			for _, line := range lines {
				err = errors.Join(err, json.NewEncoder(writer).Encode(line))
			}
			if err != nil {
				panic(http.ErrAbortHandler)
			}
		})
	}
	return mux
}

// appendSpan appends a copy of span, with its scope and its resource, to traces and returns it.
func appendSpan(traces ptrace.Traces, span resolvedSpan) resolvedSpan {
	resource := traces.ResourceSpans().AppendEmpty()
	span.resource.Resource().CopyTo(resource.Resource())
	resource.SetSchemaUrl(span.resource.SchemaUrl())
	scope := resource.ScopeSpans().AppendEmpty()
	span.scope.Scope().CopyTo(scope.Scope())
	scope.SetSchemaUrl(span.scope.SchemaUrl())
	copied := scope.Spans().AppendEmpty()
	span.CopyTo(copied)
	return resolvedSpan{Span: copied, resource: resource, scope: scope}
}
