package priority

import "runtime/metrics"

// goScheduler implements scheduler. It is not safe for concurrent use.
type goScheduler struct {
	pollWaiter
	samples [4]metrics.Sample
}

func newGoScheduler() *goScheduler {
	return &goScheduler{pollWaiter: newPollWaiter(), samples: [...]metrics.Sample{
		{Name: "/sched/gomaxprocs:threads"},
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/sched/goroutines/not-in-go:goroutines"},
	}}
}

func (s *goScheduler) getLoad() schedulerLoad {
	metrics.Read(s.samples[:])
	processorCount, runningCount := s.samples[0].Value.Uint64(), s.samples[1].Value.Uint64()
	runnableCount, systemCallCount := s.samples[2].Value.Uint64(), s.samples[3].Value.Uint64()
	return schedulerLoad{
		hasIdleProcessor: runningCount < processorCount,
		// A system call keeps its processor at first.
		hasBacklog: runnableCount > 0 && runnableCount+runningCount+systemCallCount > processorCount,
	}
}
