package usage

import (
	"fmt"
	"slices"
	"time"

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
	measured := m.measureBatch(batch, m.offeredLabels, 0)
	defer measurements.Put(measured)
	measured.setOfferSizes(requestSize, batch)
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestNumber++
	measured.addLabels(m.offeredLabels)
	m.addRepeatedIDs(measured)
	for index := range measured.offers {
		offered := &measured.offers[index]
		if offered.spanCount == 0 {
			continue
		}
		m.markActive(offered.service)
		offered.chargeService()
		limitName := m.chargeRepeatedSpans(offered, limits, now)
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
		m.recordRejectedSpans(measured, batch, &rejection)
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
func (m *Meter) recordRejectedSpans(measured *measurement, batch *summary.Batch, rejection *Rejection) {
	isRetry := m.offeredLabels.addKey(xxh3.Hash(batch.Runs), 0) != novel
	for index := range measured.offers {
		if offered := &measured.offers[index]; offered.isRejected {
			offered.counts[0].SpansRefused += uint64(offered.spanCount)
			if isRetry {
				offered.usage[quota.RetriedSpans] += float64(offered.spanCount)
			}
		}
	}
	rejection.Services = map[string]bool{}
	isRejected := map[summary.ServiceHash]bool{}
	for index, described := range batch.Services {
		if measured.getOffer(index).isRejected {
			rejection.Services[quota.NormalizeName(described.Name)], isRejected[described.Hash] = true, true
		}
	}
	for offset, run := range batch.IterateRuns() {
		if run.GetKind() == summary.Spans && isRejected[batch.GetService(offset)] {
			rejection.TraceIDs = append(rejection.TraceIDs, *run.GetTraceID())
		}
	}
}

// addRepeatedIDs requires mutex.
func (m *Meter) addRepeatedIDs(measured *measurement) {
	for _, link := range measured.links {
		if m.linkTargets.addAmount(link.id, 1, m.requestNumber) > maxUsualLinkCount {
			link.offer.hubLinkCount++
		}
	}
	for _, run := range measured.longRuns {
		if m.largeTraces.addAmount(run.id, run.spanCount, m.requestNumber) > maxUsualTraceSpans {
			firstRequest := m.largeTraces.getEntry(&run.id).firstRequest
			run.offer.repeatedRuns = append(run.offer.repeatedRuns, repeatedRun{run.id, firstRequest, run.spanCount})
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
func (m *Meter) chargeRepeatedSpans(o *offer, limits map[string]*quota.Limit, now time.Time) (limitName string) {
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
	if 2*count <= o.spanCount || !o.soleTrace.addRequest(id, count, m.requestNumber, now) {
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
