package quota

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// Rates are averaged over recentTime, and a service's usual rates over baselineTime.
	recentTime   = 3 * time.Second
	baselineTime = time.Hour
	// warmUpTime is the time after a cluster's first span whose rates count as usual at once.
	warmUpTime = 10 * time.Second
	// maxFillAfterLimit leaves room in a bucket for the first flows of a repaired service, but not for another flood.
	maxFillAfterLimit = 0.95
	// maxSnapshotServices bounds Snapshot.Services.
	maxSnapshotServices = 16
)

// serviceHistory is what a Policy remembers of one service.
type serviceHistory struct {
	durableHistory
	// latest is the sample of the current step.
	latest, recent Usage
	causeSeenAt    model.Time
}

// durableHistory is the part that takes too long to measure again.
type durableHistory struct {
	_ struct{} `cbor:",toarray"`
	// Baseline has the usual rates of Spans and Bytes, without those that an automatic limit rejects.
	Baseline [Bytes + 1]float64
	// Levels has the level of each leakyBucket.
	Levels [bucketCount]float64
	// PendingBytes predicts the NewStoredBytes of the traces that are accepted but not stored yet.
	PendingBytes float64
	// ResetCount counts the limits whose end has lowered the store's levels, since those were last zero.
	ResetCount int
	// IsRejected is true if the last step has left an automatic limit.
	IsRejected bool
}

// updateAverages takes Policy.baselineWeight. In a new cluster, Baseline divided by that is the mean since the start,
// which would soon include a flood. After warmUpTime and while isFilling, it changes as slowly as in an old cluster.
func (h *serviceHistory) updateAverages(elapsed time.Duration, baselineWeight float64, isFilling, isRejected bool) {
	for measure, rate := range h.latest {
		h.recent[measure] += (rate - h.recent[measure]) * elapsed.Seconds() / recentTime.Seconds()
		if measure < len(h.Baseline) {
			if isRejected {
				rate = 0
			}
			if isFilling && baselineWeight > warmUpTime.Seconds()/baselineTime.Seconds() {
				usualRate := h.Baseline[measure] / baselineWeight
				rate = usualRate + (rate-usualRate)*baselineWeight
			}
			h.Baseline[measure] += (rate - h.Baseline[measure]) * elapsed.Seconds() / baselineTime.Seconds()
		}
	}
}

// updateLevels adds the latest sample. Of a rejected service, it adds only what is still being stored.
func (h *serviceHistory) updateLevels(buckets *bucketSet, window, elapsed time.Duration, isRejected bool) {
	// A prediction decays as the measured size replaces it, so its errors do not accumulate.
	if h.PendingBytes *= 1 - elapsed.Seconds()/(2*window+recentTime).Seconds(); !isRejected {
		h.PendingBytes += h.latest[NovelBytes] * elapsed.Seconds()
	}
	for index, bucket := range buckets {
		inflow := h.latest[bucket.measure]
		if bucket.measure == RepeatedSpans {
			inflow += h.latest[ResumedSpans] - h.latest[EndedSpans]
		}
		if isRejected && bucket.resource != StoreSpace {
			inflow = 0
		}
		h.Levels[index] = max(h.Levels[index]+(inflow-bucket.rate)*elapsed.Seconds(), 0)
	}
	if !h.exceedsStoreFill(buckets, 0) {
		h.ResetCount = 0
	}
}

// findOverflow returns the first bucket that is full and still filling, or nil.
func (h *serviceHistory) findOverflow(buckets *bucketSet) *leakyBucket {
	for index, bucket := range buckets {
		level, inflow := h.Levels[index], h.latest[bucket.measure]
		if index == newFlowsBucket && h.latest[NovelBytes] > bucket.rate {
			level, inflow = level+h.PendingBytes, h.latest[NovelBytes]
		}
		if bucket.size > 0 && level > bucket.size && inflow > bucket.rate {
			return &buckets[index]
		}
	}
	return nil
}

// exceedsStoreFill reports whether the level of a bucket of StoreSpace is above the part fill of a finite size.
func (h *serviceHistory) exceedsStoreFill(buckets *bucketSet, fill float64) bool {
	for index, bucket := range buckets {
		if bucket.resource == StoreSpace && !math.IsInf(bucket.size, 1) && h.Levels[index] > fill*bucket.size {
			return true
		}
	}
	return false
}

// resetLevels follows the end of a limit.
func (h *serviceHistory) resetLevels(buckets *bucketSet) {
	if h.PendingBytes = 0; h.exceedsStoreFill(buckets, maxFillAfterLimit) {
		h.ResetCount++
	}
	for index, bucket := range buckets {
		h.Levels[index] = min(h.Levels[index], maxFillAfterLimit*bucket.size)
	}
}

func (h *serviceHistory) hasLevels() bool { return slices.Max(h.Levels[:])+h.PendingBytes >= 1 }

// Snapshot is the history of the most important services, from which a new leader's Policy continues. It is immutable.
type Snapshot struct {
	_              struct{} `cbor:",toarray"`
	Time           model.Time
	BaselineWeight float64
	Total          durableHistory
	Services       map[string]durableHistory
}

// ListAheadOfPace returns the services whose new flows alone have exceeded the store's pace. s may be nil.
func (s *Snapshot) ListAheadOfPace() map[string]bool {
	if s == nil {
		return nil
	}
	names := map[string]bool{}
	for name, history := range s.Services {
		if history.Levels[newFlowsBucket] > 0 {
			names[name] = true
		}
	}
	return names
}

// takeSnapshot selects the services with the largest part of a bucket or of the cluster's baseline.
func (p *Policy) takeSnapshot(buckets *bucketSet) *Snapshot {
	shares := make(map[string]float64, len(p.services))
	for name, history := range p.services {
		share := 0.0
		for index, level := range history.Levels {
			share = max(share, level/(1+min(buckets[index].size, buckets[newFlowsBucket].size/incidentShare)))
		}
		for measure, rate := range history.Baseline {
			share = max(share, rate/(1+p.total.Baseline[measure]))
		}
		shares[name] = share
	}
	names := slices.SortedFunc(maps.Keys(shares), func(a, b string) int {
		return cmp.Or(cmp.Compare(shares[b], shares[a]), cmp.Compare(a, b))
	})
	snapshot := &Snapshot{
		Time: p.updatedAt, BaselineWeight: p.baselineWeight, Total: p.total.durableHistory,
		Services: map[string]durableHistory{},
	}
	for _, name := range names[:min(len(names), maxSnapshotServices)] {
		snapshot.Services[name] = p.services[name].durableHistory
	}
	return snapshot
}

// restoreSnapshot initializes p. snapshot may be nil.
func (p *Policy) restoreSnapshot(snapshot *Snapshot, now model.Time) {
	snapshot = cmp.Or(snapshot, &Snapshot{})
	p.updatedAt, p.baselineWeight, p.total.durableHistory = now, snapshot.BaselineWeight, snapshot.Total
	p.services = map[string]*serviceHistory{}
	for name, durable := range snapshot.Services {
		p.services[name] = &serviceHistory{durableHistory: durable, causeSeenAt: now}
	}
}
