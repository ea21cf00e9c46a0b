package control

import (
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// The rate of finishing is the highest mean over finishInterval within MaxExcessLag, so that a stall does not hide it.
	finishInterval = 15 * time.Second
	// Below both of these rates, of one node and of the cluster, a lag is not caused by the number of spans.
	minSpanRate        = 10_000
	minClusterSpanRate = 100 * minSpanRate
)

// pacer derives State.MaxSpanRate from the work that the cluster owes: the spans that it has acknowledged but not
// decided. That grows with each acknowledgement, whereas the lag shows them only a window later.
type pacer struct {
	// history has a sample for each control step since the cursor, and for at least MaxExcessLag.
	history []pacingSample
	// counts has the last Counters.SpansAccepted of each process.
	counts map[model.Process]uint64
}

type pacingSample struct {
	time model.Time
	// accepted counts the spans since the leader started, and finished those of them before State.CompleteCursor.
	accepted, finished float64
	// busiest sums the spans of the node with the most in each step.
	busiest float64
}

// findSample returns the last sample at or before moment, or the first one.
func (p *pacer) findSample(moment model.Time) pacingSample {
	index, _ := slices.BinarySearchFunc(p.history, moment+1, func(sample pacingSample, target model.Time) int {
		return int(sample.time - target)
	})
	return p.history[max(index-1, 0)]
}

func (p *pacer) addSample(current *state.State, nodes observedNodes) {
	sample, counts, maxIncrease := pacingSample{}, make(map[model.Process]uint64, len(nodes)), 0.0
	if len(p.history) > 0 {
		sample = p.history[len(p.history)-1]
	}
	for _, node := range nodes {
		count := node.status.Counters.SpansAccepted
		if previous, isKnown := p.counts[node.process]; isKnown && count > previous {
			sample.accepted, maxIncrease = sample.accepted+float64(count-previous), max(maxIncrease, float64(count-previous))
		}
		if node.hasReported {
			counts[node.process] = count
		}
	}
	sample.time, sample.busiest = current.Time, sample.busiest+maxIncrease
	p.history, p.counts = append(p.history, sample), counts
	p.history[len(p.history)-1].finished = p.findSample(current.CompleteCursor).accepted
	// A higher lag gives the lowest rate in any case.
	for oldest := current.Time.Add(-current.Settings.Window - 2*state.MaxExcessLag); p.history[0].time < oldest; {
		p.history = p.history[1:]
	}
}

// getMaxSpanRate returns the limit for each node, or 0 for none.
func (p *pacer) getMaxSpanRate(current *state.State) float64 {
	if current.GetAdmissionLag() <= state.TransientLag {
		return 0
	}
	finishRate, owed := p.estimateBacklog(current)
	if finishRate == 0 {
		return current.MaxSpanRate
	}
	targetAge := current.Settings.Window + state.GetNormalLag(current) + current.GetTargetLag()
	clusterRate := 2*finishRate - owed/targetAge.Seconds()
	latest, earlier := p.history[len(p.history)-1], p.findSample(current.Time.Add(-finishInterval))
	busiestShare := max((latest.busiest-earlier.busiest)/max(latest.accepted-earlier.accepted, 1),
		1/float64(len(current.Members)))
	minRate := min(minSpanRate, minClusterSpanRate/float64(len(current.Members)))
	return max(max(clusterRate, finishRate/2)*busiestShare, minRate)
}

// estimateBacklog returns the spans that the pipeline finishes in a second, or 0 without any evidence, and those that
// it owes. A pipeline that has finished little under this leader has had no spans before, or is stalled. Neither shows
// its capacity, so it is taken to have kept up with the accepted spans until its cursor stopped.
func (p *pacer) estimateBacklog(current *state.State) (finishRate, owed float64) {
	const maxOwedMultiple = 8
	latest, start := p.history[len(p.history)-1], p.history[0].time
	owed = latest.accepted - latest.finished
	recentlyFinished := latest.finished - p.findSample(current.Time.Add(-state.MaxExcessLag)).finished
	switch {
	case current.CompleteCursor.Add(-finishInterval) >= start && owed <= maxOwedMultiple*recentlyFinished:
		return p.getHighestRate(current, func(sample pacingSample) float64 { return sample.finished }), owed
	case current.Time.Add(-finishInterval) <= start:
		return 0, 0
	}
	acceptRate := p.getHighestRate(current, func(sample pacingSample) float64 { return sample.accepted })
	return acceptRate, acceptRate * current.Time.Sub(current.CompleteCursor).Seconds()
}

// getHighestRate returns the highest mean increase of getCount over finishInterval, within MaxExcessLag.
func (p *pacer) getHighestRate(current *state.State, getCount func(pacingSample) float64) (rate float64) {
	for _, sample := range p.history {
		if current.Time.Sub(sample.time) <= state.MaxExcessLag {
			earlier := p.findSample(sample.time.Add(-finishInterval))
			rate = max(rate, (getCount(sample)-getCount(earlier))/finishInterval.Seconds())
		}
	}
	return rate
}
