package resources

import (
	"context"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
)

const (
	processorSampleInterval = 100 * time.Millisecond
	// sampleWeight is that of a sample in the moving average. Assembling one epoch is too short to add a processor.
	sampleWeight   = 0.25
	maxUtilization = 0.7
	// The gate holds scans back from a busy processor, so maxScanDelay shows a shortage that the utilization hides.
	// Its size is unknown, so all processors return at once.
	maxScanDelay = 30 * time.Millisecond
	// Below idleCores a process has few wake-ups to save, and keeps a second processor for the next query.
	idleCores = 0.05
)

// ScaleProcessors keeps GOMAXPROCS between 1 and its initial value, as low as the load
// allows, until ctx ends. The runtime wakes an idle processor's thread for each runnable goroutine,
// which on a virtual machine costs more than most of those goroutines do (journal/wake-ups.md).
// A query ends sooner than the samples would show it, so largeReads restores the initial value at once.
func ScaleProcessors(ctx context.Context, gate *priority.Gate, largeReads notify.Signal) {
	policy := processorPolicy{limit: runtime.GOMAXPROCS(0)}
	gate.SetProcessorCount(policy.limit)
	if policy.limit == 1 || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	policy.raiseCount(policy.limit)
	for {
		count, startTime, startCPUTime := policy.limit, time.Now(), readCPUTime()
		select {
		case <-ctx.Done():
			return
		case <-largeReads:
			policy.raiseCount(count)
		case <-time.After(processorSampleInterval):
			usedCores := float64(readCPUTime()-startCPUTime) / float64(time.Since(startTime))
			if gate.HasBackgroundWork() { // It also occupies a processor while it waits for the disk.
				usedCores = max(usedCores, 1)
			}
			// The gate keeps the utilization low by holding work back, so that work's wait counts as demand.
			usedCores += min(float64(gate.TakeBackgroundWait())/float64(time.Since(startTime)), 1)
			count = policy.addSample(usedCores, gate.GetScanDelay())
		}
		runtime.GOMAXPROCS(count)
		gate.SetProcessorCount(count)
	}
}

// processorPolicy doubles and halves the processor count, so that the mean utilization stays below maxUtilization.
type processorPolicy struct {
	count, limit int
	meanCores    float64
}

// raiseCount assumes the highest mean that count allows, so a lasting shortage doubles it with each sample.
func (p *processorPolicy) raiseCount(count int) {
	p.count = min(count, p.limit)
	p.meanCores = maxUtilization * float64(p.count)
}

// addSample returns the value for GOMAXPROCS.
func (p *processorPolicy) addSample(usedCores float64, scanDelay time.Duration) int {
	p.meanCores += sampleWeight * (usedCores - p.meanCores)
	switch half := (p.count + 1) / 2; {
	case scanDelay >= maxScanDelay:
		p.raiseCount(p.limit)
	case p.meanCores > maxUtilization*float64(p.count):
		p.raiseCount(2 * p.count)
	case p.meanCores < maxUtilization*float64(half):
		p.count = half
	}
	if p.meanCores < idleCores {
		return 2
	}
	return p.count
}

func readCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
