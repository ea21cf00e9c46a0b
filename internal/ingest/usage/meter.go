// Package usage measures what each service sends to one node and what the node stores for it. Package quota turns
// those measurements into limits.
package usage

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// rateInterval is the least time over which a report's rates are measured.
	rateInterval = time.Second
	// maxServiceCount bounds the service names of a Meter. Further ones share the quota quota.SharedQuotaName.
	maxServiceCount = 1 << 16
	// nameExpiry is the idle time after which a name leaves room for another. It is long, because each name that a flood
	// of unique ones gets into the table evades the limits.
	nameExpiry = 24 * time.Hour
)

// service is the state of one service on this node.
type service struct {
	// The fields that measureBatch uses share a cache line.
	name string
	// indexInRequest is the service's index in measurement.offers, if that entry names it.
	indexInRequest int
	// lookupCredit is the number of further spans whose labels are all looked up.
	lookupCredit int
	// isActive is true while the service is in Meter.activeServices.
	isActive bool

	// usage is the amount since Meter.measuredAt.
	usage     quota.Usage
	soleTrace soleTrace
	// counts has the current and the previous count interval.
	counts        [2]Counts
	countedTraces countedTraces
	// activeAt is the end of the last count interval in which the service had spans, or the time of its first span.
	activeAt model.Time
}

// Meter is safe for concurrent use.
type Meter struct {
	view    state.View
	network *transport.Transport
	stored  storedSampler

	mutex    sync.Mutex
	services map[summary.ServiceHash]*service
	// activeServices has those with usage or with counted traces, so that a report need not visit the others.
	activeServices []*service
	// aheadOfPace has the names for which all labels are looked up.
	aheadOfPace map[string]bool
	// requestNumber counts the offered requests.
	requestNumber uint64
	// largeTraces finds the constant IDs of which none has most spans of its service, as when each host has its own.
	linkTargets, largeTraces frequentIDs

	offeredLabels, storedLabels *noveltyTable
	measuredAt                  time.Time
	// constantTraces and deliveries have the amounts since measuredAt. The keys of the first are quota.FormatTraceName.
	constantTraces map[string]*quota.Usage
	deliveries     quota.Deliveries
	// report is immutable.
	report *quota.Report
	// countedAt is the start of the current count interval.
	countedAt model.Time
}

// NewMeter registers the peer methods of the Meter, unless network is nil. tableBudget bounds the bytes of its tables
// of labels and fingerprints.
func NewMeter(view state.View, network *transport.Transport, tableBudget int64) *Meter {
	m := &Meter{
		view: view, network: network, services: map[summary.ServiceHash]*service{},
		offeredLabels: newNoveltyTable(tableBudget / 3), storedLabels: newNoveltyTable(tableBudget / 3),
		measuredAt: time.Now(), report: &quota.Report{}, constantTraces: map[string]*quota.Usage{},
	}
	m.stored.fingerprints = newNoveltyTable(tableBudget / 3)
	if network != nil {
		countsMethod.Handle(network, m.handleCounts)
	}
	return m
}

// getService requires mutex. It returns the shared quota for a new name if the table is full, unless the name has a
// limit.
func (m *Meter) getService(described summary.Service) *service {
	if known := m.services[described.Hash]; known != nil {
		return known
	}
	name, limits := quota.NormalizeName(described.Name), m.view.GetState().ServiceLimits
	if len(m.services) >= maxServiceCount && name != quota.SharedQuotaName && limits[name] == nil {
		return m.getService(summary.NewService(quota.SharedQuotaName))
	}
	added := &service{name: name, lookupCredit: 1, activeAt: m.view.GetTime()}
	m.services[described.Hash] = added
	return added
}

// markActive requires mutex, and accompanies each change of known.usage.
func (m *Meter) markActive(known *service) {
	if !known.isActive {
		known.isActive, m.activeServices = true, append(m.activeServices, known)
	}
}

// GetReport returns the measurements of the last complete interval. The caller must not modify their maps.
// totalWritten is the stored size of all traces that RecordStoredTrace has had.
func (m *Meter) GetReport(totalWritten int64) quota.Report {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceCountInterval()
	now := time.Now()
	elapsed := now.Sub(m.measuredAt)
	if elapsed < rateInterval*9/10 { // Heartbeats are a second apart, with jitter.
		return *m.report
	}
	var total quota.Usage
	for _, known := range m.activeServices {
		known.countedTraces.endIdleTraces(now)
		known.usage[quota.EndedSpans], known.usage[quota.ResumedSpans] = known.countedTraces.takeCorrections()
		total.Add(&known.usage, 1)
	}
	state := m.view.GetState()
	report, limits := &quota.Report{Services: map[string]*quota.Usage{}}, state.ServiceLimits
	storedRatio := m.stored.finishInterval(totalWritten, elapsed)
	addRates := func(rates *quota.Usage, amounts quota.Usage) *quota.Usage {
		amounts[quota.StoredBytes] *= storedRatio
		amounts[quota.NewStoredBytes] *= storedRatio
		rates.Add(&amounts, 1/elapsed.Seconds())
		return rates
	}
	addRates(&report.Total, total)
	for _, known := range m.activeServices {
		if hasLargeShare(&known.usage, &total) || limits[known.name] != nil && known.usage != (quota.Usage{}) {
			report.Services[known.name] = addRates(cmp.Or(report.Services[known.name], new(quota.Usage)), known.usage)
		}
		known.usage, known.isActive = quota.Usage{}, len(known.countedTraces.traces) > 0
	}
	m.activeServices = slices.DeleteFunc(m.activeServices, func(known *service) bool { return !known.isActive })
	m.aheadOfPace = state.ServiceHistory.ListAheadOfPace()
	for name, amounts := range m.constantTraces {
		if amounts.HasRepeatedSpanShare(&total) || limits[name] != nil {
			report.Services[name] = addRates(new(quota.Usage), *amounts)
		}
	}
	clear(m.constantTraces)
	report.EndTime, report.Deliveries, m.deliveries = m.view.GetTime(), m.deliveries, nil
	m.report, m.measuredAt = report, now
	return *report
}

func hasLargeShare(usage, total *quota.Usage) bool {
	for measure, amount := range usage {
		if amount*quota.ReportedShareDivisor > total[measure] {
			return true
		}
	}
	return usage.HasRepeatedSpanShare(total)
}
