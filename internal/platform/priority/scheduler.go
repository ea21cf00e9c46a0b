package priority

import "runtime/metrics"

// goScheduler implements Scheduler. It is not safe for concurrent use.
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

func (s *goScheduler) GetLoad() SchedulerLoad {
	metrics.Read(s.samples[:])
	processorCount, runningCount := s.samples[0].Value.Uint64(), s.samples[1].Value.Uint64()
	runnableCount, systemCallCount := s.samples[2].Value.Uint64(), s.samples[3].Value.Uint64()
	return SchedulerLoad{
		HasIdleProcessor: runningCount < processorCount,
		// A system call keeps its processor at first.
		HasBacklog: runnableCount > 0 && runnableCount+runningCount+systemCallCount > processorCount,
	}
}
