package usage

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// In each rateInterval, the first exactSampleSize bytes of stored traces are scanned. After that, one trace is
	// scanned for each sampleDistance bytes.
	exactSampleSize = 1 << 20
	sampleDistance  = 64 << 10
	// storeCompressionRatio is a low estimate.
	storeCompressionRatio = 2
	// saltMultiplier spreads a bucket's number over all bits.
	saltMultiplier = 0x9e3779b97f4a7c15
)

// storedSampler selects the stored traces to scan.
type storedSampler struct {
	scanner otlp.Scanner
	// labels belongs to Meter.mutex.
	labels *noveltyTable

	mutex        sync.Mutex
	fingerprints *noveltyTable
	// size counts the bytes since startedAt.
	size      int
	startedAt time.Time
}

// drawWeight returns the number of traces for which one of traceSize bytes stands, which is 0 for most.
func (s *storedSampler) drawWeight(traceSize int) float64 {
	if time.Since(s.startedAt) >= rateInterval {
		s.size, s.startedAt = s.size%sampleDistance, time.Now()
	}
	switch s.size += traceSize; {
	case s.size <= exactSampleSize:
		return 1
	case s.size/sampleDistance == (s.size-traceSize)/sampleDistance:
		return 0
	}
	return max(sampleDistance/float64(traceSize), 1)
}

// RecordStoredTrace attributes the spans of a window that opened at start. fingerprint is zero unless data is the first
// part of a representative. The trace belongs to the service with the most novel labels, which has made it a new flow,
// or else to the one with the most spans. For a recurring flow, a label is novel if it is the first in its bucket.
func (m *Meter) RecordStoredTrace(fingerprint model.Fingerprint, start model.Time, data []byte) {
	state, isRecord := m.view.GetState(), fingerprint != model.Fingerprint{}
	bucketNumber := uint64(state.Settings.GetBucket(start).From.Sub(0) / state.Settings.Bucket)
	m.stored.mutex.Lock()
	isRecurring := isRecord &&
		m.stored.fingerprints.addKey(binary.LittleEndian.Uint64(fingerprint[:]), bucketNumber) == recurring
	weight := m.stored.drawWeight(len(data))
	m.stored.mutex.Unlock()
	if weight == 0 {
		return
	}
	var batch summary.Batch
	rules := model.EpochRules{Current: state.Identity.GetRules(start)}
	if _, err := m.stored.scanner.Scan(data, rules, &batch); err != nil || batch.SpanCount == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.evictServices()
	measure := quota.StoredBytes
	if m.stored.labels.salt = 0; isRecurring {
		measure, m.stored.labels.salt = quota.RecurringBytes, (bucketNumber+1)*saltMultiplier
	}
	owner := slices.MaxFunc(m.measureBatch(nil, &batch, m.stored.labels), func(a, b offer) int {
		return cmp.Or(cmp.Compare(a.amounts[quota.NovelSpans], b.amounts[quota.NovelSpans]),
			cmp.Compare(a.amounts[quota.Spans], b.amounts[quota.Spans]))
	})
	if isRecord {
		owner.counts[0].RecordsStored += uint64(weight)
	}
	// A shape that a refusal has torn is no fault of its services.
	if isTorn := isRecord && owner.amounts[quota.NovelSpans] == 0 && state.MayBePartial(start); !isTorn {
		owner.usage[measure] += float64(int(weight * float64(len(data)/storeCompressionRatio+recordOverhead)))
	}
}
