package quota

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// retestTime is the age at which a limit ends if its resource is no longer short. It bounds the harm of a wrong one.
	retestTime = 10 * time.Minute
	// minGrowthShare is the part of the cluster's growth that makes one service its cause.
	minGrowthShare = 1.0 / 3
	// maxTrackedServices bounds the services that a Policy remembers.
	maxTrackedServices = 4096
	// maxSpaceFill is the used part at which the logs or the memory count as full.
	maxSpaceFill = 0.9
	// usualRateFactor is the growth up to which a service gets no limit for LogSpace or AssemblyMemory.
	usualRateFactor = 2
)

// Input is the state of the cluster at one step of a Policy.
type Input struct {
	Time      model.Time
	Settings  model.Settings
	Retention time.Duration
	// Cursor is the window start before which everything is stored, and CompleteCursor that of the complete flows.
	Cursor, CompleteCursor model.Time
	// IsStoringBehind is true while storing, and not assembly, delays decisions by more than a transient does.
	IsStoringBehind bool
	// Snapshot is the last result of UpdateLimits on any leader, or nil.
	Snapshot *Snapshot
	// OwedBytes is the last result of GetOwedBytes on any leader.
	OwedBytes int64
	// Report is the sum over the live nodes.
	Report *Report
}

// Policy starts and ends automatic limits, and adapts fixed ones. Its zero value is ready.
type Policy struct {
	updatedAt model.Time
	services  map[string]*serviceHistory
	// total covers the services that have no active automatic limit.
	total serviceHistory
	// constantIDGroup is judged like one service, because many services can send one trace.
	constantIDGroup serviceHistory
	log, memory     fillTrend
	// fullestLog follows the highest LogFill of any node.
	fullestLog fillTrend
	logged     logHistory
	// logGrowth is the latest result of logged.predictGrowth.
	logGrowth float64
	// baselineWeight is the baseline that a constant rate of 1 since the cluster's first span would have by now.
	baselineWeight float64
	owed           owedEstimator
}

// UpdateLimits runs one step, and changes the entries of limits. It returns the next Input.Snapshot.
func (p *Policy) UpdateLimits(input Input, limits map[string]*Limit) *Snapshot {
	if p.services == nil {
		p.restoreSnapshot(input.Snapshot, input.Time)
		deleteVersion5Limits(limits)
	}
	elapsed, buckets := min(input.Time.Sub(p.updatedAt), recentTime), getBuckets(input)
	p.updatedAt = input.Time
	p.trackServices(input, limits)
	p.log.addSample(input.Report.LogFill, elapsed)
	p.fullestLog.addSample(max(input.Report.LogFill, input.Report.maxLogFill), elapsed)
	p.memory.addSample(input.Report.MemoryFill, elapsed)
	previousWeight := p.baselineWeight
	isFilling := p.log.isFullWithin(input.Settings.Window+input.Settings.Lookback) ||
		p.memory.isFullWithin(input.Settings.Window)
	p.total.updateAverages(elapsed, previousWeight, isFilling, false)
	if previousWeight > 0 || p.total.latest[Spans] > 0 {
		p.baselineWeight += (1 - previousWeight) * elapsed.Seconds() / baselineTime.Seconds()
	}
	p.updateLogGrowth(elapsed.Seconds(), (input.Settings.Window + input.Settings.Lookback).Seconds())
	names := slices.Sorted(maps.Keys(p.services))
	for _, name := range names {
		p.services[name].updateAverages(elapsed, previousWeight, isFilling, limits[name].isAutomatic())
	}
	p.constantIDGroup = p.sumConstantIDGroup(names)
	for _, name := range names {
		history, limit := p.services[name], limits[name]
		history.updateLevels(buckets, input.Settings.Window, elapsed, limit.isAutomatic())
		switch {
		case limit == nil && history.IsRejected: // An operator has lifted the limit.
			history.resetLevels(buckets)
		case limit == nil:
			if started := p.findLimit(input, name, buckets); started != nil && countAutomatic(limits) < MaxLimitCount {
				limits[name], history.causeSeenAt = started, input.Time
			}
		case limit.Mode != Automatic:
			if history.durableHistory = (durableHistory{Baseline: history.Baseline}); limit.Mode == Fixed {
				if elapsed == 0 { // This is a new leader's first step.
					history.recent = history.latest
				}
				limits[name] = adaptFixedLimit(limit, history.recent[Spans], input.Report.Deliveries[name], input.Time)
			}
		case p.hasEnded(input, limit, history, buckets):
			delete(limits, name)
			history.resetLevels(buckets)
		}
		history.IsRejected = limits[name].isAutomatic()
	}
	if input.Snapshot != nil && input.Time.Sub(input.Snapshot.Time) < recentTime {
		return input.Snapshot
	}
	return p.takeSnapshot(buckets)
}

// trackServices sets the latest sample of each history, and deletes the histories of idle services.
func (p *Policy) trackServices(input Input, limits map[string]*Limit) {
	isCrowded := len(p.services) >= maxTrackedServices
	for name, history := range p.services {
		history.latest = Usage{}
		isIdle := isCrowded || history.recent[Spans]+history.Baseline[Spans] < 1
		if isIdle && !history.hasLevels() && limits[name] == nil && input.Report.Services[name] == nil {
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

// offenseTable is constant. It lists the measure in which a service with cause must stand out to be limited.
var offenseTable = []struct {
	resource Resource
	cause    Cause
	measure  Measure
}{
	{LogSpace, LargeSpans, Bytes},
	{LogSpace, ConstantTraceID, Spans},
	{LogSpace, HubOfLinks, Spans},
	{LogSpace, SpanRate, Bytes},
	{AssemblyMemory, ConstantTraceID, Spans},
	{AssemblyMemory, HubOfLinks, Spans},
	{AssemblyMemory, SpanRate, Spans},
}

// findLimit returns the limit that a service needs, or nil.
func (p *Policy) findLimit(input Input, name string, buckets *bucketSet) *Limit {
	history := p.services[name]
	startLimit := func(resource Resource, causes ...Cause) *Limit {
		cause := findCause(&history.recent, causes...)
		if name == SharedQuotaName && cause == UniqueNames {
			cause = UniqueServiceNames
		}
		return &Limit{
			Mode: Automatic, Since: input.Time, Resource: resource, Cause: cause,
			Threshold: cause.getSignal(&history.recent) / 2,
			BurstFill: max(p.fullestLog.slope, 0) * 2 * recentTime.Seconds(),
		}
	}
	if bucket := history.findOverflow(buckets); bucket != nil {
		return startLimit(bucket.resource, bucket.causes...)
	}
	for _, offense := range offenseTable {
		if !p.isShort(input, offense.resource) || offense.resource == LogSpace && !p.areLogsAboutToFill() {
			continue
		}
		isInGroup := offense.cause == ConstantTraceID && p.isInConstantIDGroup(history)
		if p.isOffender(input, history, offense.measure, offense.cause) ||
			isInGroup && p.isOffender(input, &p.constantIDGroup, offense.measure, offense.cause) {
			return startLimit(offense.resource, offense.cause)
		}
	}
	return nil
}

// isShort reports whether storing lags, or the logs or the open traces are on course to fill their space. It looks
// ahead by half of the time for which they hold a span.
func (p *Policy) isShort(input Input, resource Resource) bool {
	switch resource {
	case LogSpace:
		return p.log.isShort((input.Settings.Window + input.Settings.Lookback) / 2)
	case AssemblyMemory:
		return p.memory.isShort(input.Settings.Window / 2)
	default:
		return input.IsStoringBehind
	}
}

// areLogsAboutToFill reports whether some node would fill its logs if the current traffic lasted for the time that a
// limit needs to apply, and the usual traffic followed. A burst that fits is thus never limited. Memory has no such
// condition, because assembly sees a span only seconds after its arrival.
func (p *Policy) areLogsAboutToFill() bool {
	trend := p.fullestLog
	trend.fill *= p.logGrowth
	return trend.isFullWithin(recentTime)
}

// isOffender reports whether a service shows cause, and has grown twice as much as the others in measure. If many
// services grow together, or there is no other service, a limit would protect nobody.
func (p *Policy) isOffender(input Input, history *serviceHistory, measure Measure, cause Cause) bool {
	rate, baseline := history.recent[measure], history.Baseline[measure]
	otherRate, otherBaseline := p.total.recent[measure]-rate, p.total.Baseline[measure]-baseline
	// The sums differ by rounding errors.
	if otherBaseline <= baseline*1e-6 || findCause(&history.recent, cause, SpanRate) != cause {
		return false
	}
	// The baselines start at zero. What a service has sent since then is usual, unless it has a defect and the growth
	// of the others does not explain the shortage.
	minShare, scale, otherFactor := 0.1, 1.0, otherRate*p.baselineWeight/otherBaseline
	if cause == SpanRate {
		minShare = minGrowthShare
	}
	haveOthersGrown := otherFactor > 2 && otherRate-otherBaseline/p.baselineWeight > minShare*(rate+otherRate)
	if cause == SpanRate || haveOthersGrown && p.predictLogFill(input, history) < 1 {
		scale = 1 / p.baselineWeight
	}
	growth, otherGrowth := rate-baseline*scale, otherRate-otherBaseline*scale
	return rate > usualRateFactor*baseline*scale*max(1, otherFactor) &&
		growth > max(minShare*(rate+otherRate), minGrowthShare*(growth+otherGrowth))
}

// predictLogFill returns the part of the log space that the baseline of history needs once the logs hold a window and
// a lookback. It is an underestimate if the total rate has grown.
func (p *Policy) predictLogFill(input Input, history *serviceHistory) float64 {
	share := min(1, history.Baseline[Bytes]/p.baselineWeight/max(p.total.recent[Bytes], 1))
	return share * p.log.fill * max(1, (input.Settings.Window+input.Settings.Lookback).Seconds()/p.getAgeSeconds())
}

// getAgeSeconds returns the time since the cluster's first span.
func (p *Policy) getAgeSeconds() float64 {
	return -math.Log1p(-p.baselineWeight) * baselineTime.Seconds()
}

// isInConstantIDGroup reports whether a service has doubled its span rate with a constant trace ID, and has a
// significant part of all RepeatedSpans.
func (p *Policy) isInConstantIDGroup(history *serviceHistory) bool {
	return !history.IsRejected && history.recent[Spans] > 2*history.Baseline[Spans] &&
		findCause(&history.recent, ConstantTraceID, SpanRate) == ConstantTraceID &&
		history.recent.HasRepeatedSpanShare(&p.total.recent)
}

// sumConstantIDGroup returns the recent rates and the baseline of the services for which isInConstantIDGroup is true.
func (p *Policy) sumConstantIDGroup(names []string) (sum serviceHistory) {
	for _, name := range names {
		if history := p.services[name]; p.isInConstantIDGroup(history) && !strings.HasPrefix(name, traceNamePrefix) {
			sum.recent.Add(&history.recent, 1)
			for measure, rate := range history.Baseline {
				sum.Baseline[measure] += rate
			}
		}
	}
	return sum
}

// hasEnded reports whether the cause of an automatic limit has been absent for longer than clients wait between
// retries. Each reset doubles that time, so a flood that pauses gets only a few.
func (p *Policy) hasEnded(input Input, limit *Limit, history *serviceHistory, buckets *bucketSet) bool {
	quietSeconds := max(input.Settings.Window*3/2, 2*recentTime).Seconds()
	// Only storing shows NewFlows, so that cause lasts until the store's pace has caught up.
	hasCause := history.exceedsStoreFill(buckets, maxFillAfterLimit)
	if limit.Cause != NewFlows {
		signal := limit.Cause.getSignal(&history.latest)
		hasCause, quietSeconds = signal > 0 && signal >= limit.Threshold, math.Ldexp(quietSeconds, history.ResetCount)
	}
	if hasCause {
		history.causeSeenAt = input.Time
	}
	if input.Cursor.Sub(limit.Since) < recentTime {
		return false // The flood's accepted traces would be charged after the reset, and start another limit.
	}
	return input.Time.Sub(history.causeSeenAt).Seconds() > quietSeconds && !p.needsLogSpace(input, limit, history) ||
		input.Time.Sub(limit.Since) > retestTime && p.canRetest(input, limit, history, buckets)
}

// needsLogSpace reports whether limit must wait until the logs have room for another burst, or have released the last
// one. Only spans without the cause show that clients hold none back.
func (p *Policy) needsLogSpace(input Input, limit *Limit, history *serviceHistory) bool {
	mayBurst := limit.Cause == SpanRate || history.latest[Spans] == 0
	return mayBurst && p.fullestLog.fill+limit.BurstFill >= maxSpaceFill &&
		input.Cursor.Sub(limit.Since) < input.Settings.Window+input.Settings.Lookback
}

// canRetest reports whether the resource of limit has room to accept the service again.
func (p *Policy) canRetest(input Input, limit *Limit, history *serviceHistory, buckets *bucketSet) bool {
	if limit.Resource == StoreSpace {
		// A retest of NewFlows stores a window of the flood for the whole retention, so there is only one.
		return !history.exceedsStoreFill(buckets, 0) || limit.Cause == NewFlows && history.ResetCount == 0
	}
	return !p.isShort(input, limit.Resource) && !slices.ContainsFunc(buckets[:], func(bucket leakyBucket) bool {
		return bucket.resource == limit.Resource && history.recent[bucket.measure] > bucket.rate
	})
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
	const minFill = 0.25
	return t.fill > minFill && t.isFullWithin(lookahead)
}

func (t *fillTrend) isFullWithin(lookahead time.Duration) bool {
	return t.fill+max(t.slope, 0)*lookahead.Seconds() > maxSpaceFill
}
