package usage

import (
	"math/rand/v2"
	"sync"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

// maxQueuedLabels is the number of labels that one hold of Meter.mutex looks up.
const maxQueuedLabels = 128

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

// measurement is what one batch adds to a Meter. Collecting it needs no lock, so that scans do not wait for each other.
type measurement struct {
	offers []offer
	// For each element of summary.Batch.Services, these have its state and its index in offers.
	services     []*service
	offerIndexes []int
	// links has the targets of outgoing links, and longRuns the runs of at least minVotingRunLength spans.
	links, longRuns []offeredID
	labels          []offeredLabel
}

type offeredID struct {
	offer     *offer
	id        model.TraceID
	spanCount int
}

// offeredLabel has the arguments of noveltyTable.addKey for one span.
type offeredLabel struct {
	offer           *offer
	traceID         model.TraceID
	key, occurrence uint64
}

var measurements = sync.Pool{New: func() any { return new(measurement) }}

// measureBatch must be called without mutex. The caller calls addLabels, and returns the result to measurements.
func (m *Meter) measureBatch(batch *summary.Batch, table *noveltyTable, labelSalt uint64) *measurement {
	s := measurements.Get().(*measurement)
	*s = measurement{s.offers[:0], s.services[:0], s.offerIndexes[:0], s.links[:0], s.longRuns[:0], s.labels[:0]}
	m.addOffers(s, batch.Services, table == m.offeredLabels)
	// Only a stored trace is whole, and so shows which ignored spans are part of its flow.
	var parentIDs map[uint64]bool
	if table == m.storedLabels {
		parentIDs = batch.ListParentIDs()
	}
	// batch.Services has an entry for each change of the service between runs. A link is encoded while the run of its
	// span is still open, so it belongs to the next run of spans.
	serviceIndex, assignedLinkCount := 0, 0
	for offset, run := range batch.IterateRuns() {
		if kind := run.GetKind(); kind != summary.Spans {
			if kind == summary.OutgoingLink {
				s.links = append(s.links, offeredID{id: run.GetLinkedTraceID()})
			}
			continue
		}
		for hash := batch.GetService(offset); batch.Services[serviceIndex].Hash != hash; {
			serviceIndex++
		}
		current := s.getOffer(serviceIndex)
		for ; assignedLinkCount < len(s.links); assignedLinkCount++ {
			s.links[assignedLinkCount].offer = current
		}
		s.addRun(current, run)
		if current.minNovelty != ignored {
			traceID := run.GetTraceID()
			for id, label := range batch.IterateLabels(offset, parentIDs) {
				m.queueLabel(s, table, offeredLabel{current, *traceID, label ^ labelSalt, foldTraceID(traceID) + id})
			}
		}
	}
	s.links = s.links[:assignedLinkCount]
	return s
}

// addOffers adds an offer for each distinct service.
func (m *Meter) addOffers(s *measurement, services []summary.Service, isRequest bool) {
	limits := m.view.GetState().ServiceLimits
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, described := range services {
		known := m.getService(described)
		prefetch.LoadValue(known)
		s.services = append(s.services, known)
	}
	for _, known := range s.services {
		if index := known.indexInRequest; index >= len(s.offers) || s.offers[index].service != known {
			added := offer{service: known, minNovelty: novel}
			switch {
			case !isRequest:
			case limits[known.name].IsActive():
				added.minNovelty = retried // The first attempt was rejected, and not stored.
			case known.lookupCredit == 0 && rand.N(lookupRatio) > 0 && !m.aheadOfPace[known.name]:
				added.minNovelty = ignored
			}
			known.indexInRequest, s.offers = len(s.offers), append(s.offers, added)
		}
		s.offerIndexes = append(s.offerIndexes, known.indexInRequest)
	}
}

// getOffer takes an index in summary.Batch.Services.
func (s *measurement) getOffer(serviceIndex int) *offer {
	return &s.offers[s.offerIndexes[serviceIndex]]
}

func (s *measurement) addRun(current *offer, run summary.Run) {
	spanCount := run.GetSpanCount()
	current.spanCount += spanCount
	current.majority.addRun(run.GetTraceID(), spanCount)
	if spanCount >= minVotingRunLength {
		s.longRuns = append(s.longRuns, offeredID{current, *run.GetTraceID(), spanCount})
	}
}

// queueLabel loads the label's set into the CPU's cache, for addLabels.
func (m *Meter) queueLabel(s *measurement, table *noveltyTable, label offeredLabel) {
	if len(s.labels) == maxQueuedLabels {
		m.mutex.Lock()
		s.addLabels(table)
		m.mutex.Unlock()
	}
	prefetch.LoadValue(table.getSet(label.key))
	s.labels = append(s.labels, label)
}

// addLabels counts the novel spans. It requires Meter.mutex.
func (s *measurement) addLabels(table *noveltyTable) {
	for index := range s.labels {
		label := &s.labels[index]
		if table.addKey(label.key, label.occurrence) < label.offer.minNovelty {
			continue
		}
		label.offer.novelSpanCount++
		if label.traceID != label.offer.novelTraceID {
			label.offer.novelTraceCount++
			label.offer.novelTraceID = label.traceID
		}
	}
	s.labels = s.labels[:0]
}

// setOfferSizes gives a single service also the bytes of resources without accepted spans.
func (s *measurement) setOfferSizes(requestSize int, batch *summary.Batch) {
	if len(s.offers) == 1 {
		s.offers[0].size = requestSize
		return
	}
	for index, size := range batch.ServiceSizes {
		s.getOffer(index).size += size
	}
}
