package assembly

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/assembly/fingerprint"
	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

const (
	testStreamCount  = 3
	testServiceCount = 3
)

// delivery is the spans and links of one trace and service in one request.
type delivery struct {
	id       model.TraceID
	arrival  model.Time
	position model.Position
	service  string
	spans    []summary.Span
	links    []model.TraceID
	// duration is that of each of spans.
	duration time.Duration
	matches  uint32
}

func (d *delivery) setDuration(duration time.Duration) {
	d.duration = duration
	for index := range d.spans {
		d.spans[index].TimeDigest = summary.NewTimeDigest(0, uint64(duration))
	}
}

// history is the whole input of a test, both as deliveries and as epoch indexes.
type history struct {
	settings model.Settings
	identity model.IdentityHistory
	// deliveries is ordered by arrival and stream once buildIndexes has run.
	deliveries []delivery
	indexes    map[model.Epoch]map[model.Partition][]stream.Slice
	services   map[summary.Service]bool
	// version6From is zero unless the cluster is upgraded during the history.
	version6From model.Time
}

func newTestSettings() model.Settings {
	return model.Settings{
		Window: 2 * time.Second, Lookback: 3 * time.Second, Bucket: 5 * time.Second, EpochLength: time.Second,
		ReportInterval: time.Second, PartitionCount: 4, ShardCount: 3,
		// Times that follow the origin by 17 seconds wrap around in 32 bits.
		Origin: model.Time(420 << 32).Add(-15 * time.Second).Truncate(5 * time.Second),
	}
}

func newHistory(settings model.Settings) *history {
	return &history{settings: settings, identity: model.IdentityHistory{{}}, services: map[summary.Service]bool{}}
}

func newTraceID(number int) model.TraceID {
	return model.TraceID{0: 1, 13: byte(number >> 16), 14: byte(number >> 8), 15: byte(number)}
}

func pickElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// generateHistory returns a minute of traces whose spans often arrive exactly at the end of a window
// or of the lookback, under settings whose durations are not multiples of each other.
func generateHistory(seed uint64) *history {
	const idCount, length, millisecond = 150, time.Minute, time.Millisecond
	random := rand.New(rand.NewPCG(seed, 0))
	settings := newTestSettings()
	settings.Window = pickElement(random, 90*millisecond, time.Second, 2350*millisecond)
	settings.Lookback = pickElement(random, 300*millisecond, 3*time.Second, 4321*millisecond)
	settings.EpochLength = pickElement(random, 250*millisecond, 333*millisecond, time.Second)
	settings.ReportInterval = pickElement(random, 400*millisecond, time.Second, 3*time.Second)
	h := newHistory(settings)
	for from := 10 * time.Second; from < length; from += 15 * time.Second {
		h.identity = append(h.identity, &model.IdentityRules{
			From: settings.Origin.Add(from), MaxSiblingCount: int(from / time.Second % 2),
			DurationThresholds: []time.Duration{from / 1000, from},
		})
	}
	gap := getTraceGap(settings)
	for number := range idCount {
		arrival := settings.Origin + model.Time(random.Int64N(length.Milliseconds()))
		arrival = arrival.Truncate(pickElement(random, millisecond, time.Second))
		duration := time.Duration(1) << random.IntN(40)
		for count := random.IntN(30); count >= 0 && arrival.Sub(settings.Origin) < length; count-- {
			added := delivery{id: newTraceID(number), arrival: arrival, spans: generateSpans(random)}
			added.position.Stream = model.StreamID(1 + random.IntN(testStreamCount))
			duration = pickElement(random, duration, duration, 1<<random.IntN(40))
			added.setDuration(duration)
			added.matches = uint32(convertToInt(random.IntN(8) == 0)) << random.IntN(32)
			added.service = fmt.Sprint("service-", random.IntN(testServiceCount))
			for range random.IntN(3) {
				added.links = append(added.links, newTraceID(pickElement(random, idCount, random.IntN(idCount))))
			}
			h.deliveries = append(h.deliveries, added)
			arrival = arrival.Add(pickElement(random, 0, 0, millisecond, settings.Window/3, settings.Window/2,
				settings.Window-millisecond, settings.Window, gap-millisecond, gap-millisecond, gap))
		}
	}
	if seed%2 == 1 {
		h.version6From = settings.Origin.Add(length / 2).Truncate(h.settings.EpochLength)
	}
	h.buildIndexes()
	return h
}

func generateSpans(random *rand.Rand) []summary.Span {
	spans := make([]summary.Span, pickElement(random, 1, 1, 1, 2, 3, 1+299*convertToInt(random.IntN(30) == 0)))
	for index := range spans {
		span := &spans[index]
		span.ID, span.Label, span.PreviousLabel = 1+random.Uint64N(3), random.Uint64N(2), 2+random.Uint64N(2)
		span.ParentID = span.ID - 1
		statusCode := summary.ErrorStatus - min(random.IntN(10), 2)
		span.Class = summary.NewClass(int32(summary.ServerKind+span.Label%2), int32(statusCode))
	}
	return spans
}

// addRoot adds a delivery of one root span on stream 1.
func (h *history) addRoot(id model.TraceID, arrival model.Time, links ...model.TraceID) {
	h.deliveries = append(h.deliveries, delivery{
		id: id, arrival: arrival, position: model.Position{Stream: 1}, spans: []summary.Span{{ID: 1}}, links: links,
	})
}

// buildIndexes makes one request of the deliveries with equal arrival and stream, and encodes it.
func (h *history) buildIndexes() {
	slices.SortStableFunc(h.deliveries, func(a, b delivery) int {
		return cmp.Or(cmp.Compare(a.arrival, b.arrival), cmp.Compare(a.position.Stream, b.position.Stream))
	})
	h.indexes = map[model.Epoch]map[model.Partition][]stream.Slice{}
	var batch summary.Batch
	for index := range h.deliveries {
		d := &h.deliveries[index]
		epoch := h.settings.GetEpoch(d.arrival)
		arrivalOffset, rules := int(d.arrival-h.settings.GetEpochStart(epoch)), h.identity.GetEpochRules(h.settings, epoch)
		d.position.Epoch, d.position.Ordinal = epoch, uint32(arrivalOffset*(summary.MaxOrdinal/1000))
		d.links = slices.DeleteFunc(d.links, func(target model.TraceID) bool { return target == d.id })
		rules.IsVersion5 = d.arrival < h.version6From
		batch.Reset(rules)
		batch.SetService([]byte(d.service))
		for _, span := range d.spans {
			*batch.AddSpan(&d.id, uint64(d.duration)) = span
		}
		batch.AddMatches(d.matches)
		for _, target := range d.links {
			batch.AddLink(d.id, target)
		}
		batch.EndRun()
		h.services[batch.Services[0]] = true
		for _, run := range batch.IterateRuns() {
			run.SetRequest(d.position.Ordinal, arrivalOffset)
			h.addRun(d.position, run)
		}
	}
	for epoch, partitions := range h.indexes {
		for _, sources := range partitions {
			shareTemplates(sources, summary.GetLayout(h.identity.GetEpochRules(h.settings, epoch)))
		}
	}
}

func shareTemplates(sources []stream.Slice, layout summary.Layout) {
	for index, source := range sources {
		var writer summary.SectionWriter
		for _, run := range (summary.Section{Runs: source.Runs, Layout: layout}).IterateRuns() {
			writer.AppendRun(run)
		}
		sources[index].Runs = writer.Output
	}
}

func (h *history) addRun(position model.Position, run summary.Run) {
	if h.indexes[position.Epoch] == nil {
		h.indexes[position.Epoch] = map[model.Partition][]stream.Slice{}
	}
	partition := run.GetTraceID().GetPartition(h.settings.PartitionCount)
	sources := h.indexes[position.Epoch][partition]
	index, isFound := slices.BinarySearchFunc(sources, position.Stream,
		func(source stream.Slice, id model.StreamID) int { return cmp.Compare(source.Stream, id) })
	if !isFound {
		sources = slices.Insert(sources, index, stream.Slice{Stream: position.Stream})
	}
	sources[index].Runs = append(sources[index].Runs, run...)
	h.indexes[position.Epoch][partition] = sources
}

// getEnd returns the end of the interval of the last delivery.
func (h *history) getEnd() model.Time {
	return h.settings.GetInterval(h.deliveries[len(h.deliveries)-1].arrival).To
}

// intervalTotals is the sum of all reports for one interval, without sample trace IDs.
type intervalTotals struct {
	Claims    map[model.Fingerprint]model.Claim
	Late      map[string]model.LateCount
	Matches   map[model.TraceKey]uint32
	Traffic   map[traffic.Key]trafficTotal
	SpanCount uint64
}

// totals maps the start of each interval with content to that content.
type totals map[model.Time]*intervalTotals

func (t totals) addReport(report *model.Report) {
	total := cmp.Or(t[report.Range.From],
		&intervalTotals{
			Claims: map[model.Fingerprint]model.Claim{}, Late: map[string]model.LateCount{},
			Matches: map[model.TraceKey]uint32{}, Traffic: map[traffic.Key]trafficTotal{},
		})
	t[report.Range.From] = total
	total.SpanCount += report.SpanCount
	for _, claim := range report.Claims {
		sum, isKnown := total.Claims[claim.Fingerprint]
		order := cmp.Or(convertToInt(sum.HasExternalParent)-convertToInt(claim.HasExternalParent),
			cmp.Compare(claim.Trace.Start, sum.Trace.Start), claim.Trace.ID.Compare(sum.Trace.ID))
		if !isKnown || order < 0 {
			sum.Trace, sum.IsComplete, sum.HasExternalParent = claim.Trace, claim.IsComplete, claim.HasExternalParent
		}
		sum.TraceCount += claim.TraceCount
		sum.ErrorCount += claim.ErrorCount
		sum.RootErrorCount += claim.RootErrorCount
		sum.Durations.Merge(claim.Durations)
		total.Claims[claim.Fingerprint] = sum
	}
	total.addTraffic(report.Traffic.Counts)
	for _, match := range report.Matches {
		total.Matches[match.Trace] += match.Mask
	}
	for _, late := range report.Late {
		sum := total.Late[late.Service]
		sum.SpanCount, sum.MaxLateness = sum.SpanCount+late.SpanCount, max(sum.MaxLateness, late.MaxLateness)
		sum.ErrorCount += late.ErrorCount
		sum.Lateness.Merge(late.Lateness)
		total.Late[late.Service] = sum
	}
}

// expectation is the result of applying the definitions of windows and late spans to a history,
// without hashing, expiry or batching.
type expectation struct {
	totals        totals
	windows       map[model.TraceID][]Window
	incomingLinks map[model.TraceID][]IncomingLink
	// lateTraces holds the trace ID and the start of the interval of each late span.
	lateTraces map[model.TraceKey]bool
	// hasLateSpans is indexed by window.
	hasLateSpans   map[model.TraceKey]bool
	lateDeliveries map[model.TraceID][]delivery
}

func (h *history) computeExpectation() *expectation {
	expected := &expectation{
		totals: totals{}, windows: map[model.TraceID][]Window{}, hasLateSpans: map[model.TraceKey]bool{},
		incomingLinks: map[model.TraceID][]IncomingLink{}, lateTraces: map[model.TraceKey]bool{},
		lateDeliveries: map[model.TraceID][]delivery{},
	}
	var traces []*[]delivery
	latestTraces, lastArrivals := map[model.TraceID]*[]delivery{}, map[model.TraceID]model.Time{}
	for _, d := range h.deliveries {
		if d.arrival.Sub(lastArrivals[d.id]) >= h.settings.Window+h.settings.Lookback {
			latestTraces[d.id] = new([]delivery)
			traces = append(traces, latestTraces[d.id])
		}
		lastArrivals[d.id] = d.arrival
		for _, target := range d.links {
			link := IncomingLink{Source: d.id, Arrival: d.arrival}
			expected.incomingLinks[target] = append(expected.incomingLinks[target], link)
		}
		report := &model.Report{Range: h.settings.GetInterval(d.arrival), SpanCount: uint64(len(d.spans))}
		if trace := latestTraces[d.id]; len(*trace) == 0 || d.arrival.Sub((*trace)[0].arrival) < h.settings.Window {
			*trace = append(*trace, d)
		} else {
			lateness := min(d.arrival.Sub((*trace)[0].arrival)-h.settings.Window, h.settings.Lookback)
			report.Late = []model.LateCount{{Service: d.service, SpanCount: report.SpanCount, MaxLateness: lateness}}
			report.Late[0].Lateness.Add(model.GetBinIndex(lateness), report.SpanCount)
			for _, span := range d.spans {
				report.Late[0].ErrorCount += uint64(convertToInt(span.HasError()))
			}
			expected.lateDeliveries[d.id] = append(expected.lateDeliveries[d.id], d)
			expected.hasLateSpans[model.TraceKey{ID: d.id, Start: (*trace)[0].arrival}] = true
			expected.lateTraces[model.TraceKey{ID: d.id, Start: report.Range.From}] = true
		}
		expected.totals.addReport(report)
		if len(report.Late) > 0 && d.arrival >= h.version6From {
			expected.totals[report.Range.From].expectLateSpans(d)
		}
	}
	for _, trace := range traces {
		expected.addTrace(h, *trace)
	}
	return expected
}

func (e *expectation) addTrace(h *history, trace []delivery) {
	key := model.TraceKey{ID: trace[0].id, Start: trace[0].arrival}
	window, claim := Window{Start: key.Start}, model.Claim{Trace: key, TraceCount: 1}
	var spans []summary.Span
	match := model.Match{Trace: key}
	for _, d := range trace {
		if d.arrival >= h.version6From {
			match.Mask |= d.matches
		}
		if !slices.Contains(window.Positions, d.position) {
			window.Positions = append(window.Positions, d.position)
		}
		window.LinkTargets = append(window.LinkTargets, d.links...)
		for _, span := range d.spans {
			if h.identity.GetRules(key.Start) != h.identity.GetEpochRules(h.settings, d.position.Epoch).Current {
				span.Label = span.PreviousLabel
			}
			if span.HasError() {
				claim.ErrorCount = 1
			}
			span.Duration, span.Service = model.EncodeSpanDuration(d.duration), summary.NewService(d.service).Hash
			spans = append(spans, span)
		}
	}
	shape := new(fingerprint.Hasher).Compute(spans, h.identity.GetRules(key.Start))
	window.DurationBand = shape.DurationBand
	if window.HasExternalParent = shape.HasExternalParent; shape.Duration != model.NoDuration {
		claim.Durations.Add(shape.Duration.GetBinIndex(), 1)
	}
	claim.Fingerprint, claim.IsComplete = shape.Fingerprint, shape.IsComplete
	claim.HasExternalParent = shape.HasExternalParent
	window.Fingerprint, window.IsComplete, window.SpanCount = shape.Fingerprint, shape.IsComplete, shape.SpanCount
	window.LinkTargets = slices.Compact(slices.SortedFunc(slices.Values(window.LinkTargets), model.TraceID.Compare))
	e.windows[key.ID] = append(e.windows[key.ID], window)
	claim.RootErrorCount = uint64(convertToInt(shape.HasRootError && key.Start >= h.version6From))
	report := &model.Report{Range: h.settings.GetInterval(key.Start), Claims: []model.Claim{claim}}
	if match.Mask != 0 {
		report.Matches = []model.Match{match}
	}
	e.totals.addReport(report)
	if key.Start >= h.version6From {
		e.totals[report.Range.From].expectTrace(h, spans)
	}
}
