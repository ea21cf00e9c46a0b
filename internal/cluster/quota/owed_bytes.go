package quota

import (
	"cmp"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// The pending spans are compared with earlier ranges of 1/extrapolationFactor of their size. A shorter range follows
	// a backlog of torn traces sooner, but overestimates the flows at a bucket's start by up to this factor.
	extrapolationFactor = 3
	// novelTraceFactor converts NovelBytes, which has only a trace's novel spans, to the size of whole traces.
	novelTraceFactor = 4
	// storeOverheadFactor converts written bytes to disk space, with the Raft log and the indexes.
	storeOverheadFactor = 1.5
	// maxOwedSamples bounds the samples of one horizon.
	maxOwedSamples = 1024
)

// owedSample has cumulative sizes in bytes. accepted and novel cover the spans that arrived before time, and decided
// those before the cursor of that moment.
type owedSample struct {
	time                             model.Time
	accepted, novel, decided, stored float64
}

// owedEstimator predicts what the store needs for the spans after the cursor (journal/owed-store-space.md).
type owedEstimator struct {
	// samples is in ascending order of every field.
	samples []owedSample
	// inheritedBytes is the previous leader's estimate for the spans before startTime.
	inheritedBytes float64
	startTime      model.Time
}

// GetOwedBytes returns the estimated disk space of one replica of the records that the acknowledged spans will add.
// It follows UpdateLimits with the same input.
func (p *Policy) GetOwedBytes(input Input) int64 {
	horizon := input.Settings.Bucket + input.Settings.Window + input.Settings.Lookback
	if p.owed.samples == nil {
		p.owed.startHistory(input, horizon, p.total.Baseline[Bytes]/cmp.Or(p.baselineWeight, 1))
	}
	p.owed.addSample(input, horizon, &p.total.latest)
	return int64(p.owed.estimateBytes(input.Cursor, input.CompleteCursor))
}

// startHistory assumes usualRate bytes a second before this leader, so that a failover does not resemble a burst.
func (e *owedEstimator) startHistory(input Input, horizon time.Duration, usualRate float64) {
	decided, cursor := usualRate*horizon.Seconds(), min(input.Cursor, input.Time)
	e.inheritedBytes, e.startTime = float64(input.OwedBytes), input.Time
	e.samples = []owedSample{
		{time: cursor.Add(-horizon)},
		{time: cursor, accepted: decided, decided: decided},
		{time: input.Time, accepted: decided + usualRate*input.Time.Sub(cursor).Seconds(), decided: decided},
	}
}

func (e *owedEstimator) addSample(input Input, horizon time.Duration, rates *Usage) {
	lastIndex := len(e.samples) - 1
	sample := e.samples[lastIndex]
	seconds := min(input.Time.Sub(sample.time), recentTime).Seconds()
	sample.time = input.Time
	sample.accepted += max(rates[Bytes], 0) * seconds
	sample.novel += max(rates[NovelBytes], 0) * seconds
	// total.latest omits a limited service, whose earlier spans are still being stored.
	sample.stored += input.Report.Total[StoredBytes] * seconds
	sample.decided = max(sample.decided, e.samples[e.findIndex(input.Cursor)].accepted)
	resolution := max(horizon, input.Time.Sub(input.Cursor)) / maxOwedSamples
	if lastIndex > 2 && e.samples[lastIndex].time.Sub(e.samples[lastIndex-1].time) < resolution {
		e.samples = e.samples[:lastIndex]
	}
	e.samples = append(e.samples, sample)
	e.samples = e.samples[e.findIndex(input.Cursor.Add(-horizon)):]
}

// findIndex returns the index of the last sample at or before moment, or 0.
func (e *owedEstimator) findIndex(moment model.Time) int {
	index, _ := slices.BinarySearchFunc(e.samples, moment+1, func(sample owedSample, target model.Time) int {
		return cmp.Compare(sample.time, target)
	})
	return max(index-1, 0)
}

// estimateBytes sums three terms: what the most expensive decided spans have needed, the flows that are known to be
// new, and every byte that is too far beyond those before completeCursor for a comparison.
func (e *owedEstimator) estimateBytes(cursor, completeCursor model.Time) float64 {
	latest := e.samples[len(e.samples)-1]
	pending := latest.accepted - latest.decided
	recurring := extrapolationFactor * e.findStoredPeak(pending/extrapolationFactor)
	novel := novelTraceFactor * (latest.novel - e.samples[e.findIndex(cursor)].novel)
	complete := e.samples[e.findIndex(completeCursor)].accepted
	unknown := max(latest.accepted-complete-extrapolationFactor*(complete-e.samples[0].accepted), 0)
	owed := storeOverheadFactor * (recurring + novel + unknown)
	if cursor < e.startTime {
		return max(owed, e.inheritedBytes)
	}
	return owed
}

// findStoredPeak returns the most bytes that were stored while the cursor passed size accepted bytes. The cursor
// advances in steps, so a longer range counts in proportion.
func (e *owedEstimator) findStoredPeak(size float64) (peak float64) {
	from := 0
	for _, sample := range e.samples {
		for sample.decided-e.samples[from+1].decided >= size && e.samples[from+1].decided < sample.decided {
			from++
		}
		first := e.samples[from]
		peak = max(peak, (sample.stored-first.stored)*min(size/max(sample.decided-first.decided, 1), 1))
	}
	return peak
}
