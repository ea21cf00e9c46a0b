package resources

import "time"

const (
	// A process changes to one processor after entrySampleCount samples whose mean use is between these core counts.
	// An idle process has few wake-ups to save, and keeps more processors for the next query.
	entrySampleCount = 5
	minEntryCores    = 0.05
	maxEntryCores    = 0.6
	// It changes back after exitSampleCount consecutive samples above saturatedCores or with background work, which is
	// longer than assembling one epoch takes, or once a request has waited for maxScanDelay.
	exitSampleCount = 3
	saturatedCores  = 0.8
	maxScanDelay    = 30 * time.Millisecond
)

// singleProcessorPolicy decides when GOMAXPROCS is 1, at which a runnable goroutine wakes no thread
// (journal/scheduling.md).
type singleProcessorPolicy struct {
	isSingle        bool
	busySampleCount int
	// sampleCount and coreSum cover the samples since the last decision.
	sampleCount int
	coreSum     float64
}

func (p *singleProcessorPolicy) addSample(
	usedCores float64, scanDelay time.Duration, hasBackgroundWork bool,
) (isSingle bool) {
	if p.busySampleCount++; usedCores <= saturatedCores && !hasBackgroundWork {
		p.busySampleCount = 0
	}
	p.sampleCount, p.coreSum = p.sampleCount+1, p.coreSum+usedCores
	switch {
	case p.busySampleCount >= exitSampleCount || scanDelay >= maxScanDelay:
		p.isSingle = false
	case p.sampleCount == entrySampleCount:
		meanCores := p.coreSum / entrySampleCount
		p.isSingle = meanCores > minEntryCores && (p.isSingle || meanCores < maxEntryCores)
	default:
		return p.isSingle
	}
	p.sampleCount, p.coreSum = 0, 0
	return p.isSingle
}
