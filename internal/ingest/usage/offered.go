package usage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/otlp"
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

// offer is the part of one service in one request.
type offer struct {
	*service
	// account is service, or the pattern of its name if that is one of a flood of unique names.
	account *service
	// minNovelty is the least novelty of a span that counts as novel.
	minNovelty novelty

	spanCount, novelSpanCount, novelTraceCount, hubLinkCount int
	repeatedRuns                                             []repeatedRun
	// novelTraceID is that of the last run with a novel span.
	novelTraceID model.TraceID
	majority     majorityTrace
}

// Rejection lists the services whose spans a request must not save.
type Rejection struct {
	// Services is indexed by quota.NormalizeName.
	Services map[string]bool
	// LimitNames has the key of each limit, and Reasons a sentence for it.
	LimitNames, Reasons []string
	// TraceIDs has the trace of each run of rejected spans.
	TraceIDs  []model.TraceID
	HasOthers bool
	// HasBacklog is true if one of the limits has the cause quota.Backlog.
	HasBacklog bool
}

func (r *Rejection) addService(offered *offer, limit *quota.Limit) {
	if r.Services == nil {
		r.Services = map[string]bool{}
	}
	if name := offered.account.name; !r.Services[name] {
		r.Services[name], r.LimitNames = true, append(r.LimitNames, name)
		r.Reasons = append(r.Reasons, fmt.Sprintf("service %q is limited: %s", name, limit.GetReason()))
	}
	r.Services[offered.name], r.HasBacklog = true, r.HasBacklog || limit.IsForBacklog()
}

// RecordRequest measures an uncompressed request, whose scan has filled batch.
func (m *Meter) RecordRequest(request []byte, batch *summary.Batch) (rejection Rejection) {
	state := m.view.GetState()
	limits, now := state.ServiceLimits, m.view.GetTime()
	parts, firstDelay := measureServices(request, batch, now), measureFirstDelay(request, now)
	meanSpanSize := float64(len(request)) / float64(batch.SpanCount)
	var delays map[string]DelayRange
	if len(limits) > 0 && slices.ContainsFunc(batch.Services, func(described summary.Service) bool {
		return limits[quota.NormalizeName(described.Name)].HasFixedRate()
	}) {
		delays = MeasureDelays(request, now)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestNumber++
	offers, requestNovelty := m.measureBatch(batch, m.offeredLabels), ignored
	isRetry := func() bool {
		if requestNovelty == ignored {
			requestNovelty = m.offeredLabels.addKey(xxh3.Hash(batch.Runs), 0)
		}
		return requestNovelty != novel
	}
	for index := range offers {
		offered := &offers[index]
		part := requestPart{meanSpanSize * float64(offered.spanCount), firstDelay}
		if parts != nil {
			part = parts[offered.name]
		}
		limit, spanCount := limits[offered.account.name], float64(offered.spanCount)
		isRejected := limit.AppliesToDelay(part.delay) && !admission.IsInShare(m.view.GetTime(), limit.AdmittedShare)
		isCharged := !isRejected || !limit.IsForBacklog()
		if isCharged {
			offered.chargeAccount(part.size, part.delay)
			m.chargeRepeatedSpans(offered)
		}
		if isRejected {
			rejection.addService(offered, limit)
			offered.account.counts[0].SpansRefused += uint64(offered.spanCount)
			if isCharged && isRetry() {
				offered.account.usage[quota.RetriedSpans] += spanCount
			}
		} else {
			if rejection.HasOthers = true; limit.HasFixedRate() {
				m.deliveries.Add(offered.account.name, quota.Delivery{
					SpanCount: offered.spanCount, FirstArrival: m.view.GetTime(),
					MaxDelay: delays[offered.name].Max, Delays: delays[offered.name].Histogram,
				})
			}
			offered.counts[0].SpansAccepted += uint64(offered.spanCount)
		}
	}
	if len(rejection.Services) > 0 {
		rejection.TraceIDs = listTraceIDs(batch, rejection.Services)
	}
	return rejection
}

// listTraceIDs returns the trace of each run of batch that has spans of one of services.
func listTraceIDs(batch *summary.Batch, services map[string]bool) (ids []model.TraceID) {
	isSelected := map[summary.ServiceHash]bool{}
	for _, service := range batch.Services {
		isSelected[service.Hash] = services[quota.NormalizeName(service.Name)]
	}
	for offset, run := range batch.IterateRuns() {
		if run.GetKind() == summary.Spans && isSelected[batch.GetService(offset)] {
			ids = append(ids, *run.GetTraceID())
		}
	}
	return ids
}

// requestPart has the bytes of one service in a request, and the delay of its first span.
type requestPart struct {
	size  float64
	delay time.Duration
}

// measureServices returns the part of each service, or nil if there is only one.
func measureServices(request []byte, batch *summary.Batch, now model.Time) (parts map[string]requestPart) {
	if len(batch.Services) > 1 {
		parts = map[string]requestPart{}
		otlp.VisitResources(request, func(serviceName, field []byte) {
			name := quota.NormalizeName(string(serviceName))
			part, isKnown := parts[name]
			if part.size += float64(len(field)); !isKnown {
				part.delay = measureFirstDelay(field, now)
			}
			parts[name] = part
		})
	}
	return parts
}

// measureBatch returns an offer for each service of batch. It requires mutex, which also protects the result.
func (m *Meter) measureBatch(batch *summary.Batch, labels *noveltyTable) []offer {
	m.evictServices()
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
			current = m.getOffer(remaining[0], run.GetTraceID(), labels)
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

// getOffer returns the element of m.offers for a service, and appends it for the service's first run.
func (m *Meter) getOffer(described summary.Service, traceID *model.TraceID, labels *noveltyTable) *offer {
	known := m.getService(described)
	if index := known.indexInRequest; index < len(m.offers) && m.offers[index].service == known {
		return &m.offers[index]
	}
	known.indexInRequest = len(m.offers)
	m.offers = append(m.offers, offer{service: known, account: known, minNovelty: novel})
	added, isOffered := &m.offers[known.indexInRequest], labels == m.offeredLabels
	limits := m.view.GetState().ServiceLimits
	if !known.hasRecurred {
		nameNovelty := labels.addServiceName(described.Hash, foldTraceID(traceID))
		nameNovelty = m.updateRecurrence(known, nameNovelty, isOffered)
		if nameNovelty != recurring && labels.novelNameCount > maxUsualNameCount && limits[known.name] == nil {
			pattern := m.getService(summary.NewService(quota.GetNamePattern(known.name)))
			isCharged := nameNovelty == novel
			if limits[pattern.name].IsActive() {
				isCharged = !isOffered || m.nameFormats.hasFloodFormat(known.name)
			}
			if isCharged {
				added.account = pattern
				m.hasChargedPattern.Store(true)
			}
		}
	}
	switch {
	case !isOffered:
	case limits[added.account.name].IsActive():
		added.minNovelty = retried // The first attempt was rejected, and not stored.
	case !added.account.isAheadOfPace && added.account.lookupCredit == 0 && rand.N(lookupRatio) > 0:
		added.minNovelty = ignored
	}
	return added
}

// updateRecurrence sets known.hasRecurred. It returns nameNovelty, or novel if the name has yet to recur after
// minNameAge.
func (m *Meter) updateRecurrence(known *service, nameNovelty novelty, isOffered bool) novelty {
	if isOffered && nameNovelty == novel {
		known.firstSeenAt = time.Now()
		m.nameFormats.addName(known.name)
	}
	isNew := !known.firstSeenAt.IsZero()
	if isNew && m.recurredNameCount > maxUsualNameCount && (!isOffered || time.Since(known.firstSeenAt) < minNameAge) {
		return novel
	}
	if known.hasRecurred = nameNovelty == recurring && isOffered; known.hasRecurred && isNew {
		m.recurredNameCount++
	}
	return nameNovelty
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

// chargeAccount adds the offer, which has size bytes, to its account.
func (o *offer) chargeAccount(size float64, delay time.Duration) {
	account, spanCount := o.account, float64(o.spanCount)
	account.usage[quota.Spans] += spanCount
	account.usage[quota.Bytes] += size
	account.usage[quota.DelaySeconds] += spanCount * delay.Seconds()
	account.usage[quota.HubLinks] += float64(o.hubLinkCount)
	account.lookupCredit = max(min(account.lookupCredit, lookupRatio*lookupRatio)-o.spanCount, 0) +
		o.novelSpanCount*lookupRatio
	if o.novelSpanCount > 0 {
		account.usage[quota.NovelSpans] += float64(o.novelSpanCount)
		account.usage[quota.NovelTraces] += float64(o.novelTraceCount)
		account.usage[quota.NovelBytes] += size*float64(o.novelSpanCount)/spanCount +
			float64(o.novelTraceCount*recordOverhead)
	}
}

// chargeRepeatedSpans adds the quota.RepeatedSpans of o to its account. It requires mutex.
func (m *Meter) chargeRepeatedSpans(o *offer) {
	account, chargedCount := o.account, 0
	chargeRun := func(run repeatedRun) {
		chargedCount += run.spanCount
		account.usage[quota.RepeatedSpans] += float64(run.spanCount)
		account.countedTraces.addRun(run, m.requestNumber)
	}
	for _, run := range o.repeatedRuns {
		chargeRun(run)
	}
	id, count := o.majority.id, o.majority.spanCount
	if 2*count > o.spanCount && account.soleTrace.addRequest(id, count, m.requestNumber) && count > chargedCount {
		run := repeatedRun{id, account.soleTrace.firstRequest, count - chargedCount}
		if entry := m.largeTraces.getEntry(&id); entry.id == id {
			run.firstRequest = min(run.firstRequest, entry.firstRequest)
		}
		chargeRun(run)
	}
}
