package quota

import (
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
	// retestTime is the age at which a limit for logs or memory ends if they are no longer short. It bounds the harm of
	// a wrong Cause, and repeating the limit costs little, because those resources are freed within minutes.
	retestTime = 10 * time.Minute
	// minGrowthShare is the part of the cluster's growth that makes one service its cause.
	minGrowthShare = 1.0 / 3
	// maxTrackedServices bounds the services that a Policy remembers.
	maxTrackedServices = 4096
)

// Input is the state of the cluster at one step of a Policy.
type Input struct {
	Time      model.Time
	Settings  model.Settings
	Retention time.Duration
	// IsBehind is true while decisions lag by more than a transient does.
	IsBehind bool
	// Report is the sum over the live nodes.
	Report *Report
}

// Policy starts and ends automatic limits, and adapts fixed ones. A new one continues the limits that exist. Its zero
// value is ready.
type Policy struct {
	updatedAt model.Time
	services  map[string]*serviceHistory
	// total covers the services that have no active automatic limit.
	total       serviceHistory
	log, memory fillTrend
	// baselineWeight is the baseline that a constant rate of 1 would have by now.
	baselineWeight float64
}

// serviceHistory is what a Policy remembers of one service.
type serviceHistory struct {
	// latest is the sample of the current step.
	latest, recent, baseline Usage
	// levels has the level of each leakyBucket.
	levels      [bucketCount]float64
	causeSeenAt model.Time
}

// UpdateLimits runs one step, and changes the entries of limits.
func (p *Policy) UpdateLimits(input Input, limits map[string]*Limit) {
	elapsed := min(input.Time.Sub(p.updatedAt), recentTime)
	if p.services == nil {
		p.services, elapsed = map[string]*serviceHistory{}, 0
	}
	p.updatedAt = input.Time
	p.trackServices(input, limits)
	p.log.addSample(input.Report.LogFill, elapsed)
	p.memory.addSample(input.Report.MemoryFill, elapsed)
	p.total.addSample(elapsed, true)
	p.baselineWeight += (1 - p.baselineWeight) * elapsed.Seconds() / baselineTime.Seconds()
	buckets := getBuckets(input)
	for _, name := range slices.Sorted(maps.Keys(p.services)) {
		history, limit := p.services[name], limits[name]
		isRejected := limit != nil && limit.Mode == Automatic
		history.addSample(elapsed, !isRejected)
		history.updateLevels(&buckets, elapsed, isRejected)
		switch {
		case limit == nil:
			if started := p.findLimit(input, history, &buckets); started != nil && countAutomatic(limits) < MaxLimitCount {
				limits[name], history.causeSeenAt = started, input.Time
			}
		case limit.Mode == Fixed:
			limits[name] = adaptFixedLimit(limit, history.recent[Spans])
		case isRejected && p.hasEnded(input, limit, history, &buckets):
			delete(limits, name)
			// A limit for NewFlows ends without evidence of a repair. A reset in each cycle would exceed the pace.
			if limit.Cause != NewFlows {
				history.resetLevels(&buckets)
			}
		}
		if limit != nil && limit.Mode != Automatic {
			history.levels = [bucketCount]float64{}
		}
	}
}

// trackServices sets the latest sample of each history, and forgets the services that have left no trace in it.
func (p *Policy) trackServices(input Input, limits map[string]*Limit) {
	for name, history := range p.services {
		history.latest = Usage{}
		isCrowded := len(p.services) >= maxTrackedServices && slices.Max(history.levels[:]) == 0
		if limits[name] == nil && input.Report.Services[name] == nil && (isCrowded || history.isIdle()) {
			delete(p.services, name)
		}
	}
	for name := range limits {
		if p.services[name] == nil {
			p.services[name] = &serviceHistory{causeSeenAt: input.Time}
		}
	}
	p.total.latest = input.Report.Total
	for _, name := range slices.Sorted(maps.Keys(input.Report.Services)) {
		if p.services[name] == nil && len(p.services) < 2*maxTrackedServices {
			p.services[name] = &serviceHistory{}
		}
		rates := input.Report.Services[name]
		if history := p.services[name]; history != nil {
			history.latest = *rates
		}
		if limit := limits[name]; limit != nil {
			p.total.latest.Add(rates, limit.AdmittedShare-1)
		}
	}
}

func (h *serviceHistory) addSample(elapsed time.Duration, isUsual bool) {
	h.recent.updateAverage(&h.latest, elapsed, recentTime)
	if isUsual {
		h.baseline.updateAverage(&h.latest, elapsed, baselineTime)
	}
}

func (h *serviceHistory) isIdle() bool {
	return h.recent[Spans]+h.baseline[Spans] < 1 && slices.Max(h.levels[:]) == 0
}

// findLimit returns the limit that a service needs, or nil.
func (p *Policy) findLimit(input Input, history *serviceHistory, buckets *bucketSet) *Limit {
	startLimit := func(resource Resource, causes ...Cause) *Limit {
		cause := findCause(&history.recent, causes...)
		return &Limit{
			Mode: Automatic, Since: input.Time, Resource: resource, Cause: cause,
			Threshold: cause.getSignal(&history.recent) / 2,
		}
	}
	switch bucket := history.findOverflow(buckets); {
	case bucket != nil:
		return startLimit(bucket.resource, bucket.causes...)
	case p.isShort(input, LogSpace) && p.isOffender(history, Bytes, LargeSpans):
		return startLimit(LogSpace, LargeSpans, SpanRate)
	case p.isShort(input, AssemblyMemory) && p.isOffender(history, Spans, ConstantTraceID):
		return startLimit(AssemblyMemory, ConstantTraceID, SpanRate)
	}
	return nil
}

// isShort reports whether the logs or the open traces are about to fill their space. It looks ahead by half of the
// time for which they hold a span.
func (p *Policy) isShort(input Input, resource Resource) bool {
	if resource == LogSpace {
		return p.log.isShort((input.Settings.Window + input.Settings.Lookback) / 2)
	}
	return p.memory.isShort(input.Settings.Window / 2)
}

// isOffender reports whether a service stands out in the growth of measure. If many services grow together, or there is
// no other service, a limit would protect nobody.
func (p *Policy) isOffender(history *serviceHistory, measure Measure, defect Cause) bool {
	// The baselines start at zero. Unless the service shows the defect, what it has sent since then is usual.
	minShare, baselineScale := 0.1, 1.0
	if findCause(&history.recent, defect, SpanRate) == SpanRate {
		minShare, baselineScale = minGrowthShare, 1/p.baselineWeight
	}
	usual := history.baseline[measure] * baselineScale
	growth, totalGrowth := history.recent[measure]-usual, p.total.recent[measure]-p.total.baseline[measure]*baselineScale
	// The sums differ by rounding errors.
	hasOthers := p.total.baseline[Spans]-history.baseline[Spans] > history.baseline[Spans]*1e-6
	return hasOthers && growth > max(usual, minShare*p.total.recent[measure], minGrowthShare*totalGrowth)
}

// hasEnded reports whether the cause of an automatic limit has been absent for longer than clients wait between
// retries.
func (p *Policy) hasEnded(input Input, limit *Limit, history *serviceHistory, buckets *bucketSet) bool {
	switch signal := limit.Cause.getSignal(&history.latest); {
	case limit.Cause == NewFlows:
		// Only storing shows this cause, so the limit lasts until the store's pace has caught up.
		for index := firstStoredBucket; index < bucketCount; index++ {
			if history.levels[index] > buckets[index].size {
				history.causeSeenAt = input.Time
			}
		}
	case signal > 0 && signal >= limit.Threshold:
		history.causeSeenAt = input.Time
	}
	isRetested := limit.Resource == LogSpace || limit.Resource == AssemblyMemory
	return input.Time.Sub(history.causeSeenAt) > max(input.Settings.Window*3/2, 2*recentTime) ||
		isRetested && input.Time.Sub(limit.Since) > retestTime && !p.isShort(input, limit.Resource)
}

// adaptFixedLimit returns limit itself unless its share of offeredRate is off by a tenth.
func adaptFixedLimit(limit *Limit, offeredRate float64) *Limit {
	share := 1.0
	if limit.SpansPerSecond == 0 {
		share = 0
	} else if offeredRate > limit.SpansPerSecond {
		share = limit.SpansPerSecond / offeredRate
	}
	if (share == 1) == (limit.AdmittedShare == 1) && math.Abs(share-limit.AdmittedShare) <= share/10 {
		return limit
	}
	adapted := *limit
	adapted.AdmittedShare = share
	return &adapted
}

func countAutomatic(limits map[string]*Limit) (count int) {
	for _, limit := range limits {
		if limit.Mode == Automatic {
			count++
		}
	}
	return count
}

// fillTrend extrapolates the used part of a space.
type fillTrend struct {
	// slope is per second.
	fill, slope float64
}

func (t *fillTrend) addSample(fill float64, elapsed time.Duration) {
	if elapsed > 0 {
		t.slope += (fill - t.fill - t.slope*elapsed.Seconds()) / recentTime.Seconds()
	}
	t.fill = fill
}

// isShort ignores a burst that has used little of the space.
func (t *fillTrend) isShort(lookahead time.Duration) bool {
	const minFill, maxFill = 0.25, 0.9
	return t.fill > minFill && t.fill+max(t.slope, 0)*lookahead.Seconds() > maxFill
}
