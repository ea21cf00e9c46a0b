package verify

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"flowdedup/internal/testkit/loadgen"
)

const (
	// overflowName stands for the names of a service that have no series of their own.
	overflowName = "__overflow__"
	// seriesLifetime is the time without spans after which a series may expire.
	seriesLifetime = time.Hour
	// sumTolerance is the relative error of a sum of durations, which the cluster rounds.
	sumTolerance = 1e-3
)

// TrafficLedger has one shard's terms of the check of the traffic metrics.
type TrafficLedger struct {
	Before, After *TrafficScrape
	Expected      []*ExpectedSeries
	// MayHaveExpired is true if a series of the run may have expired before the second scrape.
	MayHaveExpired bool
	// HasOtherClients is Config.HasOtherClients. HasFlood is true if the requests also had spans of a flood.
	HasOtherClients, HasFlood bool
}

// beginTrafficCheck reads the counters before the load. It leaves v.traffic nil if they cannot be checked.
func (v *verifier) beginTrafficCheck(ctx context.Context) error {
	load := v.workload.GetConfig()
	if v.identities.FormatVersion < 6 || load.IsFloodOnly() {
		return nil
	}
	before, err := v.fetchTraffic(ctx, startTimeout, true)
	if before != nil {
		v.traffic = &trafficModel{series: map[TrafficLabels]*ExpectedSeries{}}
		v.ledger.Traffic = &TrafficLedger{
			Before: before, HasOtherClients: v.config.HasOtherClients, HasFlood: len(load.Flood) > 0,
		}
	}
	return err
}

// observeTraffic reads the counters after the sealing.
func (v *verifier) observeTraffic(ctx context.Context) (err error) {
	if v.traffic == nil || v.ledger.HasUnsealedBuckets {
		v.traffic, v.ledger.Traffic = nil, nil
		return nil
	}
	v.ledger.Traffic.After, err = v.fetchTraffic(ctx, v.config.SealTimeout, false)
	nowMs, _ := v.history.EstimateClusterTime()
	for startMs := range v.buckets {
		v.ledger.Traffic.MayHaveExpired = v.ledger.Traffic.MayHaveExpired || nowMs-startMs >= seriesLifetime.Milliseconds()
	}
	return err
}

// seriesTotal compares one series, or a sum of several, over all shards.
type seriesTotal struct{ before, after, minimum, extra TrafficCounts }

func (t *seriesTotal) addTotal(other *seriesTotal) {
	t.before.addCounts(&other.before)
	t.after.addCounts(&other.after)
	t.minimum.addCounts(&other.minimum)
	t.extra.addCounts(&other.extra)
}

func (c *TrafficCounts) addCounts(other *TrafficCounts) {
	for index, count := range other {
		c[index] += count
	}
}

// addBinSums sets the samples that equal the sum of the bins.
func (c *TrafficCounts) addBinSums() {
	for _, count := range c[:trafficBinCount] {
		c[callsIndex] += count
		c[histogramCountIndex] += count
	}
}

// findMismatch returns the index of a sample whose increase is not expected, or -1.
func (t *seriesTotal) findMismatch(hasMinimum, hasMaximum bool) (index int, expected Range) {
	for index := range t.after {
		expected = Range{t.minimum[index], t.minimum[index] + t.extra[index]}
		if index == microsecondsIndex {
			tolerance := int64(sumTolerance*float64(expected.Max)) + 2*(t.minimum[callsIndex]+t.extra[callsIndex]+1)
			expected = expected.addRange(Range{-tolerance, tolerance})
		}
		increase := t.after[index] - t.before[index]
		if hasMinimum && increase < expected.Min || hasMaximum && increase > expected.Max {
			return index, expected
		}
	}
	return -1, Range{}
}

type seriesTotals map[TrafficLabels]*seriesTotal

func (s seriesTotals) getTotal(labels TrafficLabels) *seriesTotal {
	if s[labels] == nil {
		s[labels] = &seriesTotal{}
	}
	return s[labels]
}

// trafficCheck is the state of checkTraffic.
type trafficCheck struct {
	violations *violationLog
	totals     seriesTotals
	// hasMinimum is false if counts of the run may have expired, and hasMaximum if another client has added some.
	hasMinimum, hasMaximum, hasFlood bool
}

// newTrafficCheck takes the scrapes that cover all shards' runs.
func newTrafficCheck(ledgers []*Ledger, countedTraces int64) *trafficCheck {
	c := &trafficCheck{totals: seriesTotals{}, hasMinimum: true, hasMaximum: true}
	before, after := ledgers[0].Traffic.Before, ledgers[0].Traffic.After
	for _, ledger := range ledgers {
		own := ledger.Traffic
		if own.Before.TraceCount < before.TraceCount {
			before = own.Before
		}
		if own.After.TraceCount > after.TraceCount {
			after = own.After
		}
		c.hasMinimum, c.hasMaximum = c.hasMinimum && !own.MayHaveExpired, c.hasMaximum && !own.HasOtherClients
		c.hasFlood = c.hasFlood || own.HasFlood
		for _, expected := range own.Expected {
			added := seriesTotal{minimum: expected.Min, extra: expected.Extra}
			added.minimum.addBinSums()
			added.extra.addBinSums()
			c.totals.getTotal(expected.Labels).addTotal(&added)
		}
	}
	c.hasMaximum = c.hasMaximum && (after.TraceCount-before.TraceCount <= countedTraces || c.hasFlood)
	for _, series := range after.Series {
		c.totals.getTotal(series.Labels).after = series.Counts
	}
	for _, series := range before.Series {
		// A series from before the run may have expired since, and started again from zero.
		total := c.totals.getTotal(series.Labels)
		if index, _ := total.findMismatch(true, true); index >= 0 {
			total.before = series.Counts
		}
	}
	maps.DeleteFunc(c.totals, func(labels TrafficLabels, total *seriesTotal) bool {
		isFlood := c.hasFlood && strings.HasPrefix(labels.Service, loadgen.FloodService)
		return isFlood || total.after == TrafficCounts{} && total.minimum == TrafficCounts{}
	})
	return c
}

// checkTraffic checks each series, the sums of each service, and those of the cluster. An overflow series takes counts
// from the first kind, and one of mergedServices also from the second.
func (r *Report) checkTraffic(ledgers []*Ledger, violations *violationLog) {
	if slices.ContainsFunc(ledgers, func(ledger *Ledger) bool { return ledger.Traffic == nil }) {
		return
	}
	c := newTrafficCheck(ledgers, r.CountedTraces)
	c.violations, r.TrafficSeries = violations, len(c.totals)
	hasOverflow, services, cluster := map[string]bool{}, seriesTotals{}, seriesTotals{}
	for labels, total := range c.totals {
		if labels.Name == overflowName && total.after != total.before {
			hasOverflow[labels.Service] = true
			r.OverflowCount += total.after[callsIndex] - total.before[callsIndex]
		}
		labels.Name = "*"
		services.getTotal(labels).addTotal(total)
		labels.Service = "*"
		cluster.getTotal(labels).addTotal(total)
	}
	for labels, total := range c.totals {
		if labels.Name != overflowName && labels.Service != mergedServices {
			c.checkTotal(labels, total, !hasOverflow[labels.Service] && !hasOverflow[mergedServices], true)
		}
	}
	for labels, total := range services {
		if labels.Service != mergedServices {
			c.checkTotal(labels, total, !hasOverflow[mergedServices], true)
		}
	}
	for labels, total := range cluster {
		c.checkTotal(labels, total, true, !c.hasFlood)
	}
}

func (c *trafficCheck) checkTotal(labels TrafficLabels, total *seriesTotal, hasMinimum, hasMaximum bool) {
	index, expected := total.findMismatch(c.hasMinimum && hasMinimum, c.hasMaximum && hasMaximum)
	if index < 0 {
		return
	}
	name := "bin " + strconv.Itoa(index)
	if index >= trafficBinCount {
		name = [...]string{"the counter", "the histogram's count", "the failed calls", "the sum in µs"}[index-callsIndex]
	}
	c.violations.addViolation(RuleTraffic, "%s of %s grew by %d, expected %s",
		name, labels, total.after[index]-total.before[index], expected)
}
