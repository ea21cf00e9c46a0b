package usage

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// recordOverhead is the stored size of a record apart from its spans.
	recordOverhead = 480
	// A lookup of a label misses the CPU's cache. A service's labels are therefore looked up in one request of
	// lookupRatio, and each novel one causes lookupRatio further lookups. No count is extrapolated, so none is too high.
	lookupRatio = 16
)

// offer is the part of one service, or of the shared quota, in one request.
type offer struct {
	*service
	// minNovelty is the least novelty of a span that counts as novel.
	minNovelty novelty

	spanCount, novelSpanCount, novelTraceCount, hubLinkCount int
	repeatedRuns                                             []repeatedRun
	// novelTraceID is that of the last run with a novel span.
	novelTraceID model.TraceID
	majority     majorityTrace
	// size is in bytes.
	size       int
	isRejected bool
}

// Rejection lists the services whose spans a request must not save.
type Rejection struct {
	// Services is indexed by quota.NormalizeName.
	Services map[string]bool
	// LimitNames has the key of each limit, and Reasons a sentence for each service or the shared quota.
	LimitNames, Reasons []string
	// TraceIDs has the trace of each run of rejected spans.
	TraceIDs  []model.TraceID
	HasOthers bool
}

// RecordRequest measures a request of requestSize bytes without compression, whose scan has filled batch.
func (m *Meter) RecordRequest(requestSize int, batch *summary.Batch) (rejection Rejection) {
	limits := m.view.GetState().ServiceLimits
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestNumber++
	offers := m.measureBatch(batch, m.offeredLabels)
	m.setOfferSizes(requestSize, batch)
	for index := range offers {
		offered := &offers[index]
		offered.chargeService()
		limitName := m.chargeRepeatedSpans(offered, limits)
		limit := limits[limitName]
		if limit.IsActive() && !admission.IsInShare(m.view.GetTime(), limit.AdmittedShare) {
			offered.isRejected = true
			rejection.addLimit(offered.name, limitName, limit)
			continue
		}
		rejection.HasOthers = true
		offered.counts[0].SpansAccepted += uint64(offered.spanCount)
		if limit.HasFixedRate() {
			m.deliveries.Add(limitName, quota.Delivery{SpanCount: offered.spanCount, FirstArrival: m.view.GetTime()})
		}
	}
	if len(rejection.LimitNames) > 0 {
		m.recordRejectedSpans(batch, &rejection)
	}
	return rejection
}

func (r *Rejection) addLimit(serviceName, limitName string, limit *quota.Limit) {
	if !slices.Contains(r.LimitNames, limitName) {
		r.LimitNames = append(r.LimitNames, limitName)
	}
	r.Reasons = append(r.Reasons, fmt.Sprintf("service %q is limited: %s", serviceName, limit.GetReason()))
}

// recordRejectedSpans counts the rejected offers, and adds their services and traces to rejection. It requires mutex.
func (m *Meter) recordRejectedSpans(batch *summary.Batch, rejection *Rejection) {
	isRetry := m.offeredLabels.addKey(xxh3.Hash(batch.Runs), 0) != novel
	for index := range m.offers {
		if offered := &m.offers[index]; offered.isRejected {
			offered.counts[0].SpansRefused += uint64(offered.spanCount)
			if isRetry {
				offered.usage[quota.RetriedSpans] += float64(offered.spanCount)
			}
		}
	}
	rejection.Services = map[string]bool{}
	isRejected := map[summary.ServiceHash]bool{}
	for _, described := range batch.Services {
		if offered := m.findOffer(m.getService(described)); offered != nil && offered.isRejected {
			rejection.Services[quota.NormalizeName(described.Name)], isRejected[described.Hash] = true, true
		}
	}
	for offset, run := range batch.IterateRuns() {
		if run.GetKind() == summary.Spans && isRejected[batch.GetService(offset)] {
			rejection.TraceIDs = append(rejection.TraceIDs, *run.GetTraceID())
		}
	}
}

// setOfferSizes requires mutex. A single service also gets the bytes of resources without accepted spans.
func (m *Meter) setOfferSizes(requestSize int, batch *summary.Batch) {
	if len(m.offers) == 1 {
		m.offers[0].size = requestSize
		return
	}
	for index, described := range batch.Services {
		m.findOffer(m.getService(described)).size += batch.ServiceSizes[index]
	}
}

// measureBatch returns an offer for each service of batch. It requires mutex, which also protects the result.
func (m *Meter) measureBatch(batch *summary.Batch, labels *noveltyTable) []offer {
	m.offers = m.offers[:0]
	// Only a stored trace is whole, and so shows which ignored spans are part of its flow.
	var parentIDs map[uint64]bool
	if labels == m.storedLabels {
		parentIDs = batch.ListParentIDs()
	}
	var current *offer
	// batch.Services has an entry for each change of the service between runs.
	remaining := batch.Services
	// A link is encoded while the run of its span is still open, so it belongs to the next run of spans.
	hubLinkCount := 0
	for offset, run := range batch.IterateRuns() {
		if kind := run.GetKind(); kind != summary.Spans {
			if kind == summary.OutgoingLink && labels == m.offeredLabels &&
				m.linkTargets.addAmount(run.GetLinkedTraceID(), 1, m.requestNumber) > maxUsualLinkCount {
				hubLinkCount++
			}
			continue
		}
		if hash := batch.GetService(offset); current == nil || hash != remaining[0].Hash {
			remaining = remaining[slices.IndexFunc(remaining, func(next summary.Service) bool { return next.Hash == hash }):]
			current = m.getOffer(remaining[0], labels)
		}
		current.spanCount += run.GetSpanCount()
		current.hubLinkCount, hubLinkCount = current.hubLinkCount+hubLinkCount, 0
		current.majority.addRun(run.GetTraceID(), run.GetSpanCount())
		if count := run.GetSpanCount(); count >= minVotingRunLength && labels == m.offeredLabels &&
			m.largeTraces.addAmount(*run.GetTraceID(), count, m.requestNumber) > maxUsualTraceSpans {
			entry := m.largeTraces.getEntry(run.GetTraceID())
			current.repeatedRuns = append(current.repeatedRuns, repeatedRun{entry.id, entry.firstRequest, count})
		}
		if current.minNovelty != ignored {
			current.addLabels(batch, offset, labels, parentIDs)
		}
	}
	return m.offers
}

// findOffer returns the element of m.offers for known, or nil.
func (m *Meter) findOffer(known *service) *offer {
	if index := known.indexInRequest; index < len(m.offers) && m.offers[index].service == known {
		return &m.offers[index]
	}
	return nil
}

// getOffer returns the element of m.offers for a service, and appends it for the service's first run.
func (m *Meter) getOffer(described summary.Service, labels *noveltyTable) *offer {
	known := m.getService(described)
	if offered := m.findOffer(known); offered != nil {
		return offered
	}
	known.indexInRequest = len(m.offers)
	m.offers = append(m.offers, offer{service: known, minNovelty: novel})
	added := &m.offers[known.indexInRequest]
	switch {
	case labels != m.offeredLabels:
	case m.view.GetState().ServiceLimits[known.name].IsActive():
		added.minNovelty = retried // The first attempt was rejected, and not stored.
	case !known.isAheadOfPace && known.lookupCredit == 0 && rand.N(lookupRatio) > 0:
		added.minNovelty = ignored
	}
	return added
}

func (o *offer) addLabels(batch *summary.Batch, offset int, labels *noveltyTable, parentIDs map[uint64]bool) {
	traceID := summary.Run(batch.Runs[offset:]).GetTraceID()
	salt := foldTraceID(traceID)
	for id, label := range batch.IterateLabels(offset, parentIDs) {
		if labels.addKey(label^labels.salt, salt+id) >= o.minNovelty {
			if o.novelSpanCount++; *traceID != o.novelTraceID {
				o.novelTraceCount++
				o.novelTraceID = *traceID
			}
		}
	}
}

func (o *offer) chargeService() {
	spanCount, size := float64(o.spanCount), float64(o.size)
	o.usage[quota.Spans] += spanCount
	o.usage[quota.Bytes] += size
	o.usage[quota.HubLinks] += float64(o.hubLinkCount)
	o.lookupCredit = max(min(o.lookupCredit, lookupRatio*lookupRatio)-o.spanCount, 0) + o.novelSpanCount*lookupRatio
	if o.novelSpanCount > 0 {
		o.usage[quota.NovelSpans] += float64(o.novelSpanCount)
		o.usage[quota.NovelTraces] += float64(o.novelTraceCount)
		o.usage[quota.NovelBytes] += size*float64(o.novelSpanCount)/spanCount + float64(o.novelTraceCount*recordOverhead)
	}
}

// chargeRepeatedSpans adds the quota.RepeatedSpans of o to its service. It returns the key of the limit that decides
// on o: that of its constant trace ID if it has one and the service has no limit. It requires mutex.
func (m *Meter) chargeRepeatedSpans(o *offer, limits map[string]*quota.Limit) (limitName string) {
	chargedCount := 0
	chargeRun := func(run repeatedRun) {
		chargedCount += run.spanCount
		o.usage[quota.RepeatedSpans] += float64(run.spanCount)
		o.countedTraces.addRun(run, m.requestNumber)
	}
	for _, run := range o.repeatedRuns {
		chargeRun(run)
	}
	id, count := o.majority.id, o.majority.spanCount
	if 2*count <= o.spanCount || !o.soleTrace.addRequest(id, count, m.requestNumber) {
		return o.name
	}
	if count > chargedCount {
		run := repeatedRun{id, o.soleTrace.firstRequest, count - chargedCount}
		if entry := m.largeTraces.getEntry(&id); entry.id == id {
			run.firstRequest = min(run.firstRequest, entry.firstRequest)
		}
		chargeRun(run)
	}
	if limits[o.name] != nil {
		return o.name
	}
	return m.chargeConstantTrace(o)
}

// chargeConstantTrace adds the majority of o to its trace, which any number of services can send. It returns the name
// of the trace, and requires mutex.
func (m *Meter) chargeConstantTrace(o *offer) (name string) {
	name, spanCount := quota.FormatTraceName(o.majority.id), float64(o.majority.spanCount)
	if m.constantTraces[name] == nil {
		m.constantTraces[name] = new(quota.Usage)
	}
	m.constantTraces[name].Add(&quota.Usage{
		quota.Spans: 1, quota.RepeatedSpans: 1, quota.Bytes: float64(o.size) / float64(o.spanCount),
	}, spanCount)
	return name
}
