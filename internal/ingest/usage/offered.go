package usage

import (
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// recordOverhead is the stored size of a record apart from its spans.
	recordOverhead = 480
	// Up to maxProratedSpanSize bytes a span, the bytes of a request are divided among its services by span count.
	maxProratedSpanSize = 2 << 10
)

// offer is the part of one service in one request.
type offer struct {
	*service
	amounts quota.Usage
	// traceID is that of the last run, and novelTraceID that of the last run with a novel span.
	traceID, novelTraceID model.TraceID
	hasSeveralTraces      bool
	// minNovelty is retried for a limited service, whose retries have not been stored.
	minNovelty novelty
}

// Rejection is a service whose spans a request must not save.
type Rejection struct {
	Service string
	Limit   *quota.Limit
}

// RecordRequest measures an uncompressed request, whose scan has filled batch. It returns the services whose limits
// reject their spans, and whether the request has others.
func (m *Meter) RecordRequest(request []byte, batch *summary.Batch) (rejections []Rejection, hasOthers bool) {
	limits, sizes := m.view.GetState().ServiceLimits, measureLargeServices(request, batch)
	m.labels.prefetchLabels(batch)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.evictServices()
	m.offers = m.measureBatch(m.offers[:0], batch, m.labels)
	for index := range m.offers {
		offered := &m.offers[index]
		spanCount := offered.amounts[quota.Spans]
		if offered.amounts[quota.Bytes] = sizes[offered.name]; sizes == nil {
			offered.amounts[quota.Bytes] = float64(len(request) * int(spanCount) / batch.SpanCount)
		}
		offered.finishMeasures()
		if limit := limits[offered.name]; limit.IsActive() && !admission.IsInShare(m.view.GetTime(), limit.AdmittedShare) {
			rejections = append(rejections, Rejection{offered.name, limit})
			offered.counts[0].SpansRefused += uint64(spanCount)
		} else {
			hasOthers = true
			offered.counts[0].SpansAccepted += uint64(spanCount)
		}
	}
	return rejections, hasOthers
}

// measureLargeServices returns the bytes of each service, or nil if span counts are a good enough guide.
func measureLargeServices(request []byte, batch *summary.Batch) (sizes map[string]float64) {
	if len(batch.Services) > 1 && len(request) > batch.SpanCount*maxProratedSpanSize {
		sizes = map[string]float64{}
		otlp.VisitResources(request, func(serviceName, field []byte) {
			sizes[quota.NormalizeName(string(serviceName))] += float64(len(field))
		})
	}
	return sizes
}

// measureBatch appends an offer for each service of batch. It requires mutex.
func (m *Meter) measureBatch(offers []offer, batch *summary.Batch, labels *noveltyTable) []offer {
	var current *offer
	limits := m.view.GetState().ServiceLimits
	// batch.Services has an entry for each change of the service between runs.
	remaining, currentHash := batch.Services, summary.ServiceHash(0)
	// A link is encoded while the run of its span is still open, so it belongs to the next run of spans.
	linksStart := 0
	for offset, run := range batch.IterateRuns() {
		if run.GetKind() != summary.Spans {
			continue
		}
		if hash := batch.GetService(offset); current == nil || hash != currentHash {
			for remaining[0].Hash != hash {
				remaining = remaining[1:]
			}
			known := m.getService(remaining[0])
			if known.indexInRequest >= len(offers) || offers[known.indexInRequest].service != known {
				known.indexInRequest, offers = len(offers), append(offers, offer{service: known, minNovelty: novel})
				if limits[known.name].IsActive() {
					offers[known.indexInRequest].minNovelty = retried
				}
			}
			current, currentHash = &offers[known.indexInRequest], hash
		}
		if linksStart < offset {
			current.addLinks(summary.Section{Runs: batch.Runs[linksStart:offset]}, &m.targets)
		}
		current.addRun(batch, offset, labels)
		linksStart = offset + len(run)
	}
	return offers
}

func (o *offer) addLinks(links summary.Section, targets *linkTargets) {
	for _, link := range links.IterateRuns() {
		if link.GetKind() == summary.OutgoingLink && targets.addLink(link.GetLinkedTraceID()) {
			o.amounts[quota.HubLinks]++
		}
	}
}

func (o *offer) addRun(batch *summary.Batch, offset int, labels *noveltyTable) {
	run := summary.Run(batch.Runs[offset:])
	traceID := run.GetTraceID()
	o.hasSeveralTraces = o.hasSeveralTraces || o.amounts[quota.Spans] > 0 && *traceID != o.traceID
	o.traceID = *traceID
	o.amounts[quota.Spans] += float64(run.GetSpanCount())
	salt := foldTraceID(traceID)
	for id, label := range batch.IterateLabels(offset) {
		if labels.addKey(label, salt+id) >= o.minNovelty {
			if o.amounts[quota.NovelSpans]++; *traceID != o.novelTraceID {
				o.amounts[quota.NovelTraces]++
				o.novelTraceID = *traceID
			}
		}
	}
}

// finishMeasures derives the remaining amounts, and adds all to the service.
func (o *offer) finishMeasures() {
	amounts := &o.amounts
	novelShare := amounts[quota.NovelSpans] / amounts[quota.Spans]
	amounts[quota.NovelBytes] = float64(int(amounts[quota.Bytes]*novelShare)) + amounts[quota.NovelTraces]*recordOverhead
	if !o.hasSeveralTraces && o.soleTrace.addRequest(o.traceID, int(amounts[quota.Spans])) {
		amounts[quota.RepeatedSpans] = amounts[quota.Spans]
	}
	o.usage.Add(amounts, 1)
}
