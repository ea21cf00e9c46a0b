package usage

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// After each report, the first exactSampleSize bytes of stored traces are scanned. After that, one trace is
	// scanned for each sampleDistance bytes, or samplesPerDoubling times while the size doubles, if that is less.
	exactSampleSize    = 256 << 10
	sampleDistance     = 256 << 10
	samplesPerDoubling = 128
	// calibrationTime is long enough to include the commits of the traces that were estimated in it.
	calibrationTime = 30 * time.Second
)

// storedSampler selects the stored traces to scan, and converts their estimated sizes to stored ones.
type storedSampler struct {
	scanner otlp.Scanner

	mutex        sync.Mutex
	fingerprints *noveltyTable
	// size is the sum of the estimates since the last report, and totalWritten the argument of that report.
	size         int
	totalWritten int64
	// recentEstimated and recentWritten are sums that decay over calibrationTime.
	recentEstimated, recentWritten float64
}

// drawWeight returns the number of traces for which one of traceSize bytes stands, which is 0 for most.
func (s *storedSampler) drawWeight(traceSize int) float64 {
	distance := max(sampleDistance, 1<<bits.Len(uint(s.size))/2/samplesPerDoubling)
	switch s.size += traceSize; {
	case s.size <= exactSampleSize:
		return 1
	case s.size/distance == (s.size-traceSize)/distance:
		return 0
	}
	return max(float64(distance)/float64(traceSize), 1)
}

// finishInterval returns the bytes that the store writes for an estimated byte, after compression and the sharing of
// resources. All services together are thus charged what the store has really written.
func (s *storedSampler) finishInterval(totalWritten int64, elapsed time.Duration) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	decay := math.Exp(-elapsed.Seconds() / calibrationTime.Seconds())
	s.recentEstimated = s.recentEstimated*decay + float64(s.size)
	s.recentWritten = s.recentWritten*decay + float64(totalWritten-s.totalWritten)
	s.size, s.totalWritten = 0, totalWritten
	return s.recentWritten / max(s.recentEstimated, 1)
}

// RecordStoredTrace attributes the spans of a window that opened at start. fingerprint is zero unless they are of
// a representative. The trace belongs to the service with the most novel labels, which has made it a new flow, or else
// to the one with the most spans. For a recurring flow, a label is novel if it is the first in its bucket.
func (m *Meter) RecordStoredTrace(
	fingerprint model.Fingerprint, start model.Time, dataSize int, getData func() []byte, isFirstPart, mayBePartial bool,
) {
	state, isRecord, size := m.view.GetState(), fingerprint != model.Fingerprint{}, dataSize+recordOverhead
	bucketNumber := uint64(start.Sub(0) / state.Settings.Bucket)
	m.stored.mutex.Lock()
	isRecurring := isRecord &&
		m.stored.fingerprints.addKey(binary.LittleEndian.Uint64(fingerprint[:]), bucketNumber) == recurring
	weight := m.stored.drawWeight(size)
	m.stored.mutex.Unlock()
	if weight == 0 {
		return
	}
	var batch summary.Batch
	rules := model.EpochRules{Current: state.Identity.GetRules(start)}
	if _, err := m.stored.scanner.Scan(getData(), rules, &batch); err != nil || batch.SpanCount == 0 {
		return
	}
	// Each salt selects a set of keys of its own.
	var labelSalt uint64
	if isRecurring {
		labelSalt = (bucketNumber + 1) * hashMultiplier
	}
	measured := m.measureBatch(&batch, m.storedLabels, labelSalt)
	defer measurements.Put(measured)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	measured.addLabels(m.storedLabels)
	owner := slices.MaxFunc(measured.offers, func(a, b offer) int {
		return cmp.Or(cmp.Compare(a.novelSpanCount, b.novelSpanCount), cmp.Compare(a.spanCount, b.spanCount))
	})
	m.markActive(owner.service)
	if isRecord && isFirstPart {
		owner.counts[0].RecordsStored += uint64(math.Round(weight))
	}
	// A torn shape is no fault of its services, so it counts like a recurring flow: only when the store is nearly full.
	mayBeTorn := mayBePartial && owner.novelSpanCount == 0
	if owner.usage[quota.StoredBytes] += weight * float64(size); !isRecurring && !mayBeTorn {
		owner.usage[quota.NewStoredBytes] += weight * float64(size)
	}
}

// RecordKeptBytes counts size bytes of a kept trace. They are charged to no service, so a keep rule causes no limit.
func (m *Meter) RecordKeptBytes(size int) {
	m.stored.mutex.Lock()
	defer m.stored.mutex.Unlock()
	m.stored.size += size + recordOverhead
}
