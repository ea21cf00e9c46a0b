package admission

import (
	"cmp"
	"math"
	"time"

	"flowdedup/internal/model"
)

// Period is the interval of cluster time in which an overloaded cluster admits requests once. Only the traces at the
// two ends of that burst are torn. A longer period would make the burst exceed minRefusalWait at three times capacity.
const Period = 5 * time.Second

const (
	// controlInterval is the time between changes of the share. The first change comes after one Period.
	controlInterval = 2 * Period
	// targetBacklog is the lag, beyond the normal one, that leaves the nodes work for the time between bursts.
	targetBacklog = 2 * Period
	// correctionTime is the time in which the admitted rate would remove a deviation from targetBacklog.
	correctionTime = time.Minute
	// averagedIntervalCount is the time constant of DutyCycle.throughput.
	averagedIntervalCount = 6
	// idleGrowthFactor raises DutyCycle.throughput after an interval in which it was evidently below the capacity.
	idleGrowthFactor = 1.05
	// After maxIdleIntervalCount such intervals in a row, the capacity is measured again by admitting every request.
	// A wrong estimate can therefore not keep a cluster refusing.
	maxIdleIntervalCount = 5
	// onsetFactor estimates the capacity from the rate of nodes that do little else than receive requests.
	onsetFactor = 0.8
	// saturationFactor shortens the bursts while nodes refuse parts of them, which tears traces, and have a backlog.
	saturationFactor = 0.85
	// minRateFactor bounds the admitted rate from below, relative to DutyCycle.throughput.
	minRateFactor = 0.5
	// Bursts cost refusals and torn traces, so a cluster that sustains maxShareWithoutBacklog may not need them.
	maxShareWithoutBacklog = 0.8
	maxShareGrowthFactor   = 1.5
	minShare               = 0.02
)

// IsAdmittedAt reports whether now is within the first admittedPercent of its Period.
func IsAdmittedAt(now model.Time, admittedPercent int) bool {
	return now.Sub(now.Truncate(Period)) < Period/100*time.Duration(admittedPercent)
}

// GetReadPause returns how long requests may be left unread after IsAdmittedAt was false for now. Pauses end before
// the next burst, which would otherwise include older requests of some clients but not of others.
func GetReadPause(now model.Time) time.Duration {
	const maxPause, margin = time.Second, 250 * time.Millisecond
	return min(max(now.Truncate(Period).Add(Period-margin).Sub(now), 0), maxPause)
}

// ClusterLoad is one observation of the whole cluster.
type ClusterLoad struct {
	Time model.Time
	// The requests that arrived before Cursor are finished. It is at or after NormalCursor in a cluster that keeps up.
	Cursor, NormalCursor model.Time
	// AdmittedCount and RefusedCount count requests from the previous observation.
	AdmittedCount, RefusedCount int64
	// AreNodesRefusing is true if the Controllers of most nodes refuse requests, and IsLagExcessive if the lag alone
	// causes refusal. Either starts a DutyCycle. A smaller lag does not, because it may be due to a failover.
	AreNodesRefusing, IsLagExcessive bool
}

// DutyCycle chooses the part of each Period in which the cluster admits requests. Its zero value is ready.
//
// It controls the number of unfinished requests, which responds to admission at once. The lag responds a window later,
// and a controller of the lag oscillates (journal/overload.md).
type DutyCycle struct {
	// share is zero while the controller is inactive.
	share float64
	// throughput is the recent mean of the admitted and the finished requests per second. Both cost about the same, so
	// this is the capacity of a busy cluster, however it divides its time between them.
	throughput float64
	// unfinished has the observations with admitted requests from Cursor on, and unfinishedCount their sum.
	unfinished        []ClusterLoad
	unfinishedCount   int64
	interval          intervalTotals
	idleIntervalCount int
	// wasLagExcessive means that throughput may describe a failure and not the capacity.
	wasLagExcessive bool
}

type intervalTotals struct {
	start                                      model.Time
	admittedCount, refusedCount, finishedCount int64
	// unfinishedSum adds up sampleCount values of DutyCycle.unfinishedCount.
	unfinishedSum, sampleCount int64
	// backlogCount counts the samples with a Cursor before NormalCursor.
	backlogCount int64
	// isOnset is true for the first interval of an overload, and isResumed for the first after ResumeAt.
	isOnset, isResumed bool
}

// ResumeAt continues, until the end of the first interval, with the result of another DutyCycle. It has no effect
// after UpdatePercent.
func (d *DutyCycle) ResumeAt(percent int) {
	if d.interval.start == 0 {
		d.share, d.interval.isResumed = float64(percent)/100, percent > 0
	}
}

// UpdatePercent returns the argument for IsAdmittedAt. It must be called several times per Period.
func (d *DutyCycle) UpdatePercent(load ClusterLoad) int {
	if d.interval.start == 0 {
		d.interval.start = load.Time
	} else {
		d.recordLoad(load)
	}
	switch elapsed := load.Time.Sub(d.interval.start); {
	case d.share == 0 && (load.AreNodesRefusing || load.IsLagExcessive):
		d.share, d.interval = 1, intervalTotals{start: load.Time, isOnset: true}
		d.wasLagExcessive = load.IsLagExcessive
	case elapsed >= controlInterval || d.interval.isOnset && elapsed >= Period:
		if d.interval.isResumed {
			d.extrapolateHistory(load)
		} else {
			d.updateShare(load)
		}
		d.interval = intervalTotals{start: load.Time}
	}
	return int(math.Round(100 * cmp.Or(d.share, 1)))
}

func (d *DutyCycle) recordLoad(load ClusterLoad) {
	if load.AdmittedCount != 0 {
		d.unfinished = append(d.unfinished, load)
	}
	var finishedCount int64
	for ; len(d.unfinished) > 0 && d.unfinished[0].Time <= load.Cursor; d.unfinished = d.unfinished[1:] {
		finishedCount += d.unfinished[0].AdmittedCount
	}
	d.unfinishedCount += load.AdmittedCount - finishedCount
	totals := &d.interval
	totals.admittedCount += load.AdmittedCount
	totals.refusedCount += load.RefusedCount
	totals.finishedCount += finishedCount
	totals.unfinishedSum, totals.sampleCount = totals.unfinishedSum+d.unfinishedCount, totals.sampleCount+1
	if load.Cursor < load.NormalCursor {
		totals.backlogCount++
	}
}

// extrapolateHistory assumes that requests were admitted at the rate of the first interval before it too.
func (d *DutyCycle) extrapolateHistory(load ClusterLoad) {
	d.throughput = float64(d.interval.admittedCount) / load.Time.Sub(d.interval.start).Seconds()
	var history []ClusterLoad
	for at := max(load.Cursor, load.NormalCursor.Add(-correctionTime)); at < d.interval.start; at = at.Add(time.Second) {
		history = append(history, ClusterLoad{Time: at, AdmittedCount: int64(d.throughput)})
		d.unfinishedCount += int64(d.throughput)
	}
	d.unfinished = append(history, d.unfinished...)
}

// updateShare ends an interval.
func (d *DutyCycle) updateShare(load ClusterLoad) {
	totals, seconds := &d.interval, load.Time.Sub(d.interval.start).Seconds()
	admittedRate, hasBacklog := float64(totals.admittedCount)/seconds, 2*totals.backlogCount > totals.sampleCount
	if d.share == 0 || hasBacklog {
		throughput := (admittedRate + float64(totals.finishedCount)/seconds) / 2
		d.throughput += (throughput - d.throughput) / averagedIntervalCount
	}
	if d.idleIntervalCount++; hasBacklog || load.AreNodesRefusing || totals.isOnset {
		d.idleIntervalCount = 0
	}
	d.wasLagExcessive = d.wasLagExcessive || load.IsLagExcessive
	// Nodes that fail one after the other can briefly count as a refusing majority, and leave a backlog.
	wasTransient := totals.isOnset && !load.AreNodesRefusing && !d.wasLagExcessive
	hasEnded := wasTransient || !hasBacklog && (totals.refusedCount == 0 || d.wasLagExcessive) ||
		d.idleIntervalCount > maxIdleIntervalCount
	if d.share == 0 || admittedRate <= 0 || hasEnded {
		d.share, d.wasLagExcessive = 0, false
		return
	}
	if totals.isOnset {
		d.throughput = max(d.throughput, onsetFactor*admittedRate)
	} else if d.idleIntervalCount > 0 {
		d.throughput *= idleGrowthFactor
	}
	nextRate := d.getCorrectedRate(load.Time.Sub(load.NormalCursor))
	if !hasBacklog {
		nextRate = max(nextRate, d.throughput)
	}
	maxShare := 1.0
	if hasBacklog && load.AreNodesRefusing {
		maxShare = d.share * saturationFactor
	}
	d.share = max(min(d.getShare(nextRate*seconds), maxShare), minShare)
	if !hasBacklog && d.share > maxShareWithoutBacklog {
		d.share = 1
	}
}

// getShare returns the share that would have admitted requestCount requests in the last interval.
func (d *DutyCycle) getShare(requestCount float64) float64 {
	totals := &d.interval
	share := requestCount / float64(totals.admittedCount+totals.refusedCount)
	if totals.isOnset {
		return share
	}
	// That is too low if clients retry more often between bursts, or if a node's memory cannot hold a burst.
	return max(share, d.share*min(requestCount/float64(totals.admittedCount), maxShareGrowthFactor))
}

// getCorrectedRate returns the admitted rate that moves the unfinished requests toward their target.
func (d *DutyCycle) getCorrectedRate(normalDelay time.Duration) float64 {
	targetCount := d.throughput * (normalDelay + targetBacklog).Seconds()
	excessCount := float64(d.interval.unfinishedSum)/float64(d.interval.sampleCount) - targetCount
	return max(d.throughput-excessCount/correctionTime.Seconds(), minRateFactor*d.throughput)
}
