// Package usage measures what each service sends to one node and what the node stores for it. Package quota turns
// those measurements into limits.
package usage

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// rateInterval is the least time over which a report's rates are measured.
	rateInterval = time.Second
	// maxServiceCount bounds the services of a Meter. Beyond it, at least the less active half is forgotten.
	maxServiceCount = 16 << 10
	// Once a node has seen maxUsualNameCount service names, each further one is charged to its pattern until it recurs.
	maxUsualNameCount = maxServiceCount / 2
	// Once as many names have recurred too, a further one is charged to its pattern until it recurs after minNameAge.
	minNameAge = 10 * time.Second
)

// service is the state of one service on this node.
type service struct {
	name string
	// usage is the amount since Meter.measuredAt.
	usage quota.Usage
	// counts has the current and the previous count interval.
	counts        [2]Counts
	soleTrace     soleTrace
	countedTraces countedTraces
	// indexInRequest is the service's index in the result of measureBatch, if that entry names it.
	indexInRequest int
	// lookupCredit is the number of further spans whose labels are all looked up. isAheadOfPace makes it unbounded.
	lookupCredit  int
	isAheadOfPace bool
	// hasRecurred is true once two different requests have had the name, subject to minNameAge.
	hasRecurred bool
	// firstSeenAt is zero if the name was known before this entry was created.
	firstSeenAt time.Time
}

// getActivity includes usage, because the accepted spans of a pattern are in the counts of its names.
func (s *service) getActivity() uint64 { return s.sumCounts().getSum() + uint64(s.usage[quota.Spans]) }

// Meter is safe for concurrent use.
type Meter struct {
	view    metadata.View
	network *transport.Transport
	stored  storedSampler
	// hasChargedPattern is reset by needsRecurredNames.
	hasChargedPattern atomic.Bool

	mutex    sync.Mutex
	services map[summary.ServiceHash]*service
	offers   []offer
	// requestNumber counts the offered requests.
	requestNumber uint64
	// recurredNameCount is the number of distinct names that have recurred.
	recurredNameCount int
	nameFormats       nameFormatCounts
	// largeTraces finds the constant IDs of which none has most spans of its service, as when each host has its own.
	linkTargets, largeTraces frequentIDs

	offeredLabels, storedLabels *noveltyTable
	// unlisted stands for the services that were evicted or found no room. Its name is that of no limit.
	unlisted   service
	measuredAt time.Time
	// deliveries has the amounts since measuredAt.
	deliveries quota.Deliveries
	// report is immutable.
	report *quota.Report
	// countedAt is the start of the current count interval.
	countedAt model.Time
}

// NewMeter registers the peer methods of the Meter, unless network is nil. tableBudget bounds the bytes of its tables
// of labels and fingerprints.
func NewMeter(view metadata.View, network *transport.Transport, tableBudget int64) *Meter {
	m := &Meter{
		view: view, network: network, services: map[summary.ServiceHash]*service{},
		offeredLabels: newNoveltyTable(tableBudget / 3), storedLabels: newNoveltyTable(tableBudget / 3),
		measuredAt: time.Now(), report: &quota.Report{}, unlisted: service{name: "\xff", hasRecurred: true},
	}
	m.stored.fingerprints = newNoveltyTable(tableBudget / 3)
	if network != nil {
		countsMethod.Handle(network, m.handleCounts)
		recurredNamesMethod.Handle(network, m.handleRecurredNames)
	}
	return m
}

// getService requires mutex. Once one request has filled the table, its further services count as unlisted.
func (m *Meter) getService(described summary.Service) *service {
	known := m.services[described.Hash]
	if known == nil {
		name := quota.NormalizeName(described.Name)
		if len(m.services) >= 2*maxServiceCount && m.view.GetState().ServiceLimits[name] == nil {
			return &m.unlisted
		}
		known = &service{name: name, lookupCredit: 1}
		m.services[described.Hash] = known
	}
	return known
}

// evictServices requires mutex. It keeps the services that have a limit.
func (m *Meter) evictServices() {
	if len(m.services) <= maxServiceCount {
		return
	}
	activities := make([]uint64, 0, len(m.services))
	for _, known := range m.services {
		activities = append(activities, known.getActivity())
	}
	slices.Sort(activities)
	maxEvicted, limits := activities[len(activities)-maxServiceCount/2], m.view.GetState().ServiceLimits
	for hash, known := range m.services {
		if known.getActivity() <= maxEvicted && limits[known.name] == nil {
			m.unlisted.usage.Add(&known.usage, 1)
			delete(m.services, hash)
		}
	}
}

// GetReport returns the measurements of the last complete interval. The caller must not modify their maps.
// totalWritten is the stored size of all traces that RecordStoredTrace has had.
func (m *Meter) GetReport(totalWritten int64) quota.Report {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceCountInterval()
	elapsed := time.Since(m.measuredAt)
	if elapsed < rateInterval*9/10 { // Heartbeats are a second apart, with jitter.
		return *m.report
	}
	total := m.unlisted.usage
	for _, known := range m.services {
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
	for _, known := range m.services {
		if hasLargeShare(&known.usage, &total) || limits[known.name] != nil && known.usage != (quota.Usage{}) {
			report.Services[known.name] = addRates(cmp.Or(report.Services[known.name], new(quota.Usage)), known.usage)
		}
		known.usage, known.isAheadOfPace = quota.Usage{}, state.ServiceHistory.IsAheadOfPace(known.name)
	}
	report.EndTime, report.Deliveries, m.deliveries = m.view.GetTime(), m.deliveries, nil
	m.report, m.unlisted.usage, m.measuredAt = report, quota.Usage{}, time.Now()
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
