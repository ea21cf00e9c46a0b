package resources

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
)

const (
	processorSampleInterval = 100 * time.Millisecond
	// The processor count doubles if the processors are busier than maxUtilization, or if more than
	// maxSlowShare of the runnable goroutines waited for slowScheduleSeconds.
	maxUtilization      = 0.7
	maxSlowShare        = 0.25
	slowScheduleSeconds = 0.002
	// It halves after quietSampleCount samples in which half of the processors would have been enough.
	quietSampleCount = 5
)

// ScaleProcessors keeps GOMAXPROCS between 1 and its initial value, as low as the load
// allows, until ctx ends. The runtime wakes an idle processor's thread for each runnable goroutine,
// which on a virtual machine costs more than most of those goroutines do (journal/wake-ups.md).
// A query ends sooner than the samples would show it, so largeReads restores the initial value at once.
func ScaleProcessors(ctx context.Context, gate *priority.Gate, largeReads notify.Signal) {
	limit := runtime.GOMAXPROCS(0)
	gate.SetProcessorCount(limit)
	if limit == 1 || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	count, quietSamples, previous := limit, 0, readSchedulerTotals()
	var singleProcessor singleProcessorPolicy
	for {
		select {
		case <-ctx.Done():
			return
		case <-largeReads:
			setProcessorCount(gate, limit)
			count, quietSamples, previous, singleProcessor = limit, 0, readSchedulerTotals(), singleProcessorPolicy{}
			continue
		case <-time.After(processorSampleInterval):
		}
		current := readSchedulerTotals()
		usedCores := float64(current.cpuTime-previous.cpuTime) / float64(current.time.Sub(previous.time))
		utilization := usedCores / float64(count)
		// The runtime samples few waits, so a single slow one is no evidence.
		isSlow := current.slowWaits-previous.slowWaits > max(maxSlowShare*(current.waits-previous.waits), 1)
		previous = current
		switch quietSamples++; {
		// The gate holds scans back from a busy processor, so their queue shows a shortage that the utilization hides.
		case isSlow || utilization > maxUtilization || gate.GetScanDelay() >= maxScanDelay:
			count, quietSamples = min(2*count, limit), 0
		case 2*utilization > maxUtilization:
			quietSamples = 0
		case quietSamples == quietSampleCount:
			count, quietSamples = max(count/2, minProcessorCount), 0
		}
		if singleProcessor.addSample(usedCores, gate.GetScanDelay(), gate.HasBackgroundWork()) {
			setProcessorCount(gate, 1)
		} else {
			setProcessorCount(gate, count)
		}
	}
}

func setProcessorCount(gate *priority.Gate, count int) {
	runtime.GOMAXPROCS(count)
	gate.SetProcessorCount(count)
}

type schedulerTotals struct {
	time             time.Time
	cpuTime          time.Duration
	waits, slowWaits float64
}

func readSchedulerTotals() schedulerTotals {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	totals := schedulerTotals{time: time.Now(), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	for index, count := range histogram.Counts {
		totals.waits += float64(count)
		if histogram.Buckets[index] >= slowScheduleSeconds {
			totals.slowWaits += float64(count)
		}
	}
	return totals
}
